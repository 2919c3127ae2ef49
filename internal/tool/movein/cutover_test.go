package movein

import (
	"context"
	"database/sql"
	"errors"
	"log/slog"
	"testing"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	node "github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/sql/inbound"
)

// The node stands in for the source too. The tests in test/movein_test.go have real ones.
func TestACutoverNeedsAReadOnlySource(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	p, err := node.Start(t.Context(), node.Config{
		Bucket: simstore.NewMemory(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", MemoryBytes: 256 << 20, MaxConnections: 100,
		Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	})
	must(err)
	defer p.Close()
	address := p.MySQLAddr.String()
	connect := func(map[string]string) (*sql.DB, error) { return sql.Open("mysql", "root@tcp("+address+")/") }
	importer, err := openTarget(connect, "shop", "import")
	must(err)
	defer importer.close()
	_, err = importer.claim(t.Context(), inbound.Source{URL: "mysql://root@" + address + "/shop", Follows: true})
	must(err)
	expect := func(want error) {
		t.Helper()
		m := New(Config{Connect: connect, Database: "shop"})
		defer m.Close()
		if _, err := m.Cutover(t.Context()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	expect(ErrNotFollowing)
	must(importer.run(t.Context(), &inbound.Step{Verb: inbound.Apply, To: inbound.Position{File: "log.1"}}, forRows))
	expect(ErrSourceWritable)
	must(importer.run(t.Context(), &inbound.Step{Verb: inbound.Note}, forRows)) // it is still the importer

	unanswered := &Move{target: importer, source: &source{}, progress: Progress{Opening: true}}
	must(importer.run(t.Context(), &inbound.Step{Verb: inbound.Open, From: inbound.Position{File: "log.1"}}, forRows))
	if err := unanswered.giveUp(t.Context(), context.Canceled); !errors.Is(err, ErrMayOpen) {
		t.Errorf("a cutover that was interrupted in its last step has said %v", err)
	}
}
