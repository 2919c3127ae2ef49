package fernleaf

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/server"
)

// small returns a short run against a node in this process, and a way to meddle with it.
func small(t *testing.T) (Config, *sql.DB) {
	p, err := server.Start(t.Context(), server.Config{
		Bucket: simstore.NewMemory(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0",
		MemoryBytes: 256 << 20, MaxConnections: 200, Options: dbtest.Unpaced(), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	db, err := sql.Open("mysql", fmt.Sprintf("root@tcp(%v)/?multiStatements=true", p.MySQLAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })

	cfg := Default(Sales)
	cfg.Servers, cfg.MetricsAddrs = []string{p.MySQLAddr.String()}, []string{p.HTTPAddr.String()}
	cfg.Photos, cfg.Accounts, cfg.Connections, cfg.Rate, cfg.ReadRate = 200, 20, 8, 300, 100
	cfg.ImageMin, cfg.ImageMax = 1000, 200_000
	cfg.Warmup, cfg.Duration, cfg.Drain = 0, 200*time.Millisecond, time.Hour
	return cfg, db
}

func TestWorkloads(t *testing.T) {
	for _, c := range []struct {
		change func(*Config)
		want   string // in the report
	}{
		{func(*Config) {}, "sales  "},
		{func(c *Config) { c.Text, c.ImageShare = true, 0.3 }, "with image"},
		{func(c *Config) { c.ArchiveRows, c.ColdShare, c.Databases = 50, 0.3, 3 }, "with cold read"},
		{func(c *Config) { c.Workload, c.Rate = HotRow, 0 }, "books balance"},
		{func(c *Config) { c.Workload = ReadCounter }, "books balance"},
		{func(c *Config) { c.Workload, c.ImageShare = Mix, 0.1 }, "transactions  "},
		{func(c *Config) { c.Workload, c.Text, c.Databases, c.Distance = Mix, true, 2, time.Millisecond }, "distance"},
		{func(c *Config) { c.Workload, c.SessionSetup = OneRow, []string{"SET time_zone = '+01:00'"} }, "books balance"},
		{func(c *Config) { c.Workload, c.FloodRate = FloodedRow, 100 }, "flooded row"},
		{func(c *Config) { c.Workload, c.Sale, c.ImageShare = Mix, OneCall, 0.1 }, "cooler sales"},
		{func(c *Config) { c.Workload, c.Sale, c.Text = OneRow, OneCall, true }, "edits  "},
		{func(c *Config) { c.Workload, c.Sale, c.ImageShare, c.Tries = Mix, OnePacket, 0.1, 3 }, "turned away"},
		{func(c *Config) { c.Workload, c.PlainReads = Mix, 1 }, "plain readers"},
		{func(c *Config) { c.Workload, c.Batches = Mix, 0.9 }, "batches  "},
		{func(c *Config) { c.Workload, c.OtherWriters, c.HotRows = OneRow, 0.9, "pipelined" }, "other writers"},
		{func(c *Config) { c.Workload = Stock }, "books balance"},
		{func(c *Config) { c.Workload = PointReads }, "point reads"},
		{func(c *Config) { c.Workload, c.ArchiveRows = Scans, 2001 }, "table scan"},
	} {
		cfg, db := small(t)
		c.change(&cfg)
		report, err := Run(t.Context(), cfg)
		if err != nil {
			t.Fatalf("%s, for %q: %v", cfg.Workload, c.want, err)
		}
		var text strings.Builder
		report.Print(&text)
		if !strings.Contains(text.String(), c.want) {
			t.Errorf("no %q in:\n%s", c.want, &text)
		}
		if _, err := db.Exec("USE fernleaf_0_0"); err == nil {
			t.Errorf("%s left its database", cfg.Workload)
		}
	}
}

func TestAuditFindsEveryKindOfCorruption(t *testing.T) {
	for _, corruption := range []string{
		"UPDATE photos SET sold = sold + 1 WHERE id = 7",
		"UPDATE photos SET caption = '' WHERE id = 200",
		"DELETE FROM photos WHERE id = 200",
		"UPDATE accounts SET balance = balance - 1 WHERE id = 1",
		"DELETE FROM licences WHERE id = 1",
		"UPDATE licences SET buyer = buyer + 1 WHERE id = 1",
		"INSERT INTO licences VALUES (1000000, 1, 1, 1, NOW())",
		"DELETE FROM images WHERE licence = 1",
		"UPDATE images SET image = 'x' WHERE licence = 1",
	} {
		cfg, db := small(t)
		cfg.ImageShare, cfg.ImageMax, cfg.Duration = 1, cfg.ImageMin, 10*time.Millisecond
		cfg.OnPhase = func(phase string) {
			if phase == Auditing {
				if _, err := db.Exec("USE fernleaf_0_0; " + corruption); err != nil {
					t.Error(err)
				}
			}
		}
		if _, err := Run(t.Context(), cfg); !errors.Is(err, ErrWrongAnswer) {
			t.Errorf("after %s: %v", corruption, err)
		}
	}
}

func TestAuditOfTheMixFindsEveryKindOfCorruption(t *testing.T) {
	for _, corruption := range []string{
		"UPDATE orders SET edition = edition + 1 LIMIT 1",
		"UPDATE orders SET buyer = buyer + 1 LIMIT 1",
		"DELETE FROM orders LIMIT 1",
		"UPDATE customers SET spent = spent + 1 WHERE id = 3",
		"UPDATE customers SET address = '' WHERE id = 3",
		"INSERT INTO revisions VALUES (1000000, 20, 1)",
		"DELETE FROM revisions LIMIT 1",
		"UPDATE photos SET likes = likes + 1 WHERE id = 7",
		"INSERT INTO visits VALUES (1, 0) ON DUPLICATE KEY UPDATE customer = 0",
	} {
		cfg, db := small(t)
		if strings.Contains(corruption, "likes") || strings.Contains(corruption, "visits") {
			cfg.OtherWriters = 0.5
		}
		cfg.Workload, cfg.Rate, cfg.Duration = Mix, 5000, 10*time.Millisecond
		cfg.OnPhase = func(phase string) {
			if phase == Auditing {
				if _, err := db.Exec("USE fernleaf_0_0; " + corruption); err != nil {
					t.Error(err)
				}
			}
		}
		if _, err := Run(t.Context(), cfg); !errors.Is(err, ErrWrongAnswer) {
			t.Errorf("after %s: %v", corruption, err)
		}
	}
}

func TestUnknownOutcomesAreResolved(t *testing.T) {
	for _, workload := range []Workload{Sales, Mix} {
		t.Run(string(workload), func(t *testing.T) { testUnknownOutcomes(t, workload) })
	}
}

func testUnknownOutcomes(t *testing.T, workload Workload) {
	cfg, _ := small(t)
	cfg.Workload = workload
	cfg.Servers[0], cfg.ReadRate, cfg.Connections = cutAtCommits(t, cfg.Servers[0]), 0, 2
	report, err := Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	if report.Audited < 10 {
		t.Errorf("only %d sales, so not every kind of cut was tried", report.Audited)
	}
}

// cutAtCommits returns the address of a proxy that passes one COMMIT in four on
// but loses its reply, and loses another altogether.
func cutAtCommits(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	var commits atomic.Int64
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		defer server.Close()
		go io.Copy(client, server)
		for buffer := make([]byte, 1<<16); err == nil; {
			var n int
			if n, err = client.Read(buffer); strings.HasSuffix(string(buffer[:n]), "COMMIT") {
				switch commits.Add(1) % 4 {
				case 0:
					return
				case 1:
					client.Close()
				}
			}
			server.Write(buffer[:n])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return listener.Addr().String()
}
