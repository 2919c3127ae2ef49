package main

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// flaky loses one COMMIT in four on its way there, and the reply to another.
type flaky struct {
	net.Conn
	commits *atomic.Int64
}

func (c flaky) Write(packet []byte) (int, error) {
	if bytes.HasSuffix(packet, []byte("\x03COMMIT")) {
		switch c.commits.Add(1) % 4 {
		case 1:
			c.Conn.Write(packet)
			c.Conn.Read(make([]byte, 64))
			fallthrough
		case 2:
			return len(packet), c.Close()
		}
	}
	return c.Conn.Write(packet)
}

func TestEachSaleCountsOnceThoughCommitsAreLost(t *testing.T) {
	node := clustertest.StartNode(t, clustertest.Start(t), "node")
	var commits atomic.Int64
	dial, cfg := dialAny([]string{clustertest.FreeAddress(t), node.MySQL}), mysql.NewConfig()
	cfg.User, cfg.Logger = "root", &mysql.NopLogger{}
	cfg.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return flaky{conn, &commits}, err
	}
	var out strings.Builder
	if err := run(t.Context(), cfg, &out); err != nil {
		t.Fatal(err)
	}
	const want = `after 20 sales: an image of 2097152 bytes, sold 20 times, with 20 licences on file
after a bad DELETE and one more sale: an image of 2097152 bytes, sold 21 times, with 1 licences on file
after the restore: an image of 2097152 bytes, sold 21 times, with 21 licences on file
`
	if _, got, _ := strings.Cut(out.String(), "\n"); got != want || commits.Load() < 30 {
		t.Errorf("after %d tries to commit:\n%s", commits.Load(), got)
	}
}
