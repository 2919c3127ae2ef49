//go:build slow

package main

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
	"github.com/varvedb/varve/internal/tool/movein"
)

// pausedAt returns the address of a proxy that passes on nothing more, on any connection, once a client has sent some text.
func pausedAt(t *testing.T, target, text string) string {
	var paused atomic.Bool
	pass := func(to, from net.Conn) {
		defer to.Close()
		for data := make([]byte, 64<<10); ; {
			n, err := from.Read(data)
			if bytes.Contains(data[:n], []byte(text)) {
				paused.Store(true)
			}
			if paused.Load() {
				<-t.Context().Done()
			}
			to.Write(data[:n])
			if err != nil || paused.Load() {
				return
			}
		}
	}
	listener := rpctest.Listener(t)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", target); err == nil {
				go pass(far, near)
				go pass(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

// awaited is a command's standard error, which interrupts the command once it has said something.
type awaited struct {
	text string
	stop context.CancelFunc
	mu   sync.Mutex
	said strings.Builder
}

func (a *awaited) Write(p []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if bytes.Contains(p, []byte(a.text)) {
		a.stop()
	}
	return a.said.Write(p)
}

func TestSlowNoCommandWaitsForEverOnWhatHasFallenSilent(t *testing.T) {
	node, err := server.Start(t.Context(), server.Config{
		Bucket: simstore.NewMemory(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", RootPassword: "secret",
		MemoryBytes: server.MinMemoryBytes, MaxConnections: 500, Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { node.Close() })
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("max-keys") != "1" {
			io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		}
		io.WriteString(w, "<ListBucketResult><Contents><Key>dump.sql</Key><Size>99</Size></Contents></ListBucketResult>")
	}))
	t.Cleanup(store.Close)
	t.Setenv(rootPasswordVariable, "secret")
	t.Setenv("AWS_ENDPOINT_URL", store.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	dump := t.TempDir() + "/dump.sql"
	if err := os.WriteFile(dump, []byte("CREATE TABLE ferns (id INT PRIMARY KEY);\n"), 0o666); err != nil {
		t.Fatal(err)
	}

	type silence struct{ line, from, says string }
	cases := []silence{
		{"import shop " + dump, "ferns", "resuming after"},
		{"import shop --from mysql://root@NODE/mysql", "VARIABLES", "invalid connection"},
		{"cutover shop", "varve.", "invalid connection"},
		{"import shop s3://bucket/dump.sql", "never", "the store has stopped answering"},
		{"check shop --store s3://bucket", "never", "the store has stopped answering"},
		{"inspect shop --store s3://bucket", "never", "the store has stopped answering"},
		{"doctor --store s3://bucket", "never", "ran out of time"},
	}
	for line := range strings.SplitSeq("status,top,move d --to n,drain n,remove-node n,suspensions,feed d on,pace d 9,hot-rows d locked,"+
		"replicas d 1,upgrade,history,log d,restore d --to 2027-01-04T09:30:00Z --as e,branch d --as e,undrop d,rename d e,"+
		"retain d 1h,backup d --to s3://b,backup --all --to s3://b,recover d --from s3://b --as e,recover --all --from s3://b", ",") {
		cases = append(cases, silence{line, "varve.", "lost the connection"})
	}
	t.Setenv(movein.PasswordVariable, "secret")
	var commands sync.WaitGroup
	for _, c := range cases {
		address := pausedAt(t, node.MySQLAddr.String(), c.from)
		args := strings.Fields(strings.ReplaceAll(c.line, "NODE", address))
		if !strings.Contains(c.line, "--store") {
			args = append(args, "--server", address)
		}
		ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
		root, stderr := newRootCommand(), &awaited{text: c.says, stop: stop}
		root.SetArgs(args)
		root.SetOut(io.Discard)
		root.SetErr(stderr)
		commands.Go(func() {
			defer stop()
			if status := run(ctx, root); status == 0 || status == exitUsage || !strings.Contains(stderr.said.String(), c.says) {
				t.Errorf("varve %s: status %d: %s", c.line, status, &stderr.said)
			}
		})
	}
	commands.Wait()
}
