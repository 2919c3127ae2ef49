package server_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

func config(bucket objstore.Bucket, listen, password string) server.Config {
	return server.Config{
		Bucket: bucket, Listen: listen, HTTP: "127.0.0.1:0", RootPassword: password,
		MemoryBytes: 256 << 20, MaxConnections: 10, Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	}
}

func start(ctx context.Context, t *testing.T, bucket objstore.Bucket, listen, password string) (*server.Process, error) {
	return startWith(ctx, t, config(bucket, listen, password))
}

func startWith(ctx context.Context, t *testing.T, cfg server.Config) (*server.Process, error) {
	p, err := server.Start(ctx, cfg)
	if err == nil {
		t.Cleanup(p.Close)
	}
	return p, err
}

func exec(p *server.Process, login, queries string) error {
	pool, err := sql.Open("mysql", fmt.Sprintf("%s@tcp(127.0.0.1:%d)/?multiStatements=true", login, p.MySQLAddr.(*net.TCPAddr).Port))
	if err != nil {
		return err
	}
	defer pool.Close()
	_, err = pool.Exec(queries)
	return err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSecondNodeWaitsForTheFirst(t *testing.T) {
	bucket := simstore.NewMemory()
	first, err := start(t.Context(), t, bucket, "127.0.0.1:0", "secret")
	must(t, err)
	must(t, exec(first, "root:secret", "create database d; create table d.t (id int); create user u; grant select on d.* to u"))

	impatient, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := start(impatient, t, bucket, "127.0.0.1:0", ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a second node did not wait: %v", err)
	}
	must(t, exec(first, "root:secret", "create database e"))
	first.Close()

	second, err := start(t.Context(), t, bucket, "127.0.0.1:0", "only for a new store")
	must(t, err)
	must(t, exec(second, "root:secret", "use e"))
	must(t, exec(second, "u", "select * from d.t"))
	if exec(second, "root", "select 1") == nil {
		t.Error("root got in without its password")
	}
}

func TestASpareIsTheServingNodesWitness(t *testing.T) {
	t.Parallel()
	bucket := simstore.NewMemory()
	first, err := start(t.Context(), t, bucket, "127.0.0.1:0", "")
	must(t, err)
	hasWitnesses := func(count string) func() bool {
		return func() bool {
			_, metrics := get(t, site(first)+"/metrics", "root:")
			return strings.Contains(metrics, "\nvarve_witnesses "+count+"\n")
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go server.Start(ctx, config(bucket, "127.0.0.1:0", ""))
	eventually(t, "the spare as a witness", hasWitnesses("1"))
	must(t, exec(first, "root", "create database d; create table d.t (id int); insert into d.t values (1); select * from d.t"))
	stop()
	eventually(t, "no witness", hasWitnesses("0"))
}

// A driver that has several hosts tries the next only when this one fails, and may wait for a greeting for ever.
func TestASpareHangsUpOnClients(t *testing.T) {
	t.Parallel()
	bucket := simstore.NewMemory()
	first, err := start(t.Context(), t, bucket, "127.0.0.1:0", "")
	must(t, err)
	address, err := localcluster.FreeAddress()
	must(t, err)
	var spare *server.Process
	started := make(chan error, 1)
	go func() {
		var err error
		spare, err = start(t.Context(), t, bucket, address, "")
		started <- err
	}()
	conn, err := net.Dial("tcp", address)
	for ; err != nil && len(started) == 0; conn, err = net.Dial("tcp", address) {
		time.Sleep(20 * time.Millisecond)
	}
	must(t, err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(time.Minute))
	// A greeting would do too: on a stalled machine, the spare may have taken over.
	if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the spare kept a client waiting")
	}
	first.Close()
	must(t, <-started)
	must(t, exec(spare, "root", "create database d"))
}

func TestANodeThatStartsInAnOutageOutlastsIt(t *testing.T) {
	t.Parallel()
	store := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(store.Close)
	store.SetOutage("node", simstore.Refuse)
	cfg := config(store.Bucket("node"), "127.0.0.1:0", "")
	cfg.Logger = slog.New(slog.NewTextHandler(watcher(func(line string) {
		if strings.Contains(line, "cannot start yet") {
			store.SetOutage("node", simstore.NoOutage)
		}
	}), nil))
	p, err := startWith(t.Context(), t, cfg)
	must(t, err)
	must(t, exec(p, "root", "create database d"))
}

func TestANodeThatWasReplacedStandsByAgain(t *testing.T) {
	t.Parallel()
	store := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(store.Close)
	first, err := start(t.Context(), t, store.Bucket("first"), "127.0.0.1:0", "")
	must(t, err)
	awaitReadiness := func(want int) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
			response, err := http.Get("http://" + first.HTTPAddr.String() + "/readyz")
			must(t, err)
			response.Body.Close()
			if response.StatusCode == want {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("/readyz stays at %d", response.StatusCode)
			}
		}
	}
	store.SetOutage("first", simstore.Refuse)
	second, err := start(t.Context(), t, store.Bucket("second"), "127.0.0.1:0", "")
	must(t, err)
	store.SetOutage("first", simstore.NoOutage)
	for range 2 { // it learns that it was replaced, and then by whom
		if exec(first, "root", "create database d") == nil {
			t.Fatal("both nodes serve")
		}
	}
	awaitReadiness(http.StatusServiceUnavailable)
	second.Close()
	awaitReadiness(http.StatusOK)
	must(t, exec(first, "root", "create database d"))
}

type watcher func(line string)

func (w watcher) Write(p []byte) (int, error) {
	w(string(p))
	return len(p), nil
}

func TestNoRootPasswordMeansLoopbackOnly(t *testing.T) {
	bucket := simstore.NewMemory()
	refused := func() {
		t.Helper()
		if _, err := start(t.Context(), t, bucket, ":0", ""); err == nil || !strings.Contains(err.Error(), "refusing to listen") {
			t.Fatalf("got %v", err)
		}
	}
	refused()
	local, err := start(t.Context(), t, bucket, "127.0.0.1:0", "")
	must(t, err)
	local.Close()
	refused()
	local, err = start(t.Context(), t, bucket, "127.0.0.1:0", "")
	must(t, err)
	must(t, exec(local, "root", "alter user root identified by 'secret'"))
	local.Close()
	public, err := start(t.Context(), t, bucket, ":0", "")
	must(t, err)
	must(t, exec(public, "root:secret", "select 1"))
}
