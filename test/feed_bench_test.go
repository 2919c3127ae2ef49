package test

import (
	"context"
	"database/sql"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/lab/bench/fernleaf"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

var (
	feedRate   = flag.Float64("feed-rate", 5000, "sales a second in BenchmarkFeed")
	feedImages = flag.Float64("feed-images", 0, "the share of those that have an image")
)

// BenchmarkFeed runs the main job on one node with the feed off, on, and on with two readers.
// Then it times a reader that begins at the start, in the archives. journal/feed.md has its results.
func BenchmarkFeed(b *testing.B) {
	b.Run("off", func(b *testing.B) { timeFeed(b, "off", 0) })
	b.Run("unread", func(b *testing.B) { timeFeed(b, "on", 0) })
	b.Run("followed", func(b *testing.B) { timeFeed(b, "on", 2) })
}

func timeFeed(b *testing.B, setting string, readers int) {
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	rig, err := localcluster.Start(ctx, *measured, b.TempDir())
	must(b, err)
	defer rig.Kill()
	node, err := rig.StartNode(ctx, "node", "--memory", "4GiB")
	must(b, err)
	cfg := fernleaf.Default(fernleaf.Sales)
	cfg.Servers, cfg.Seed, cfg.Keep, cfg.Rate, cfg.ImageShare = []string{node.MySQL}, uint64(rand.Uint32()), true, *feedRate, *feedImages
	cfg.Duration, cfg.Interval = 20*time.Second, time.Second
	root, database := clustertest.Connect(b, node.MySQL, ""), fmt.Sprintf("fernleaf_%d_0", cfg.Seed)

	var heard sync.Map // by a commit's time, when a reader had it
	answered := map[int64]time.Time{}
	var prober sync.WaitGroup
	var ticks, commits int64
	var cpuBefore, cpu time.Duration
	cfg.OnTick = func(tick fernleaf.Tick) {
		ticks++
		switch warm := int64(cfg.Warmup.Seconds()); {
		case ticks == 1:
			_, err := root.Exec(fmt.Sprintf("GRANT REPLICATION SLAVE ON %s.* TO root; CALL varve.set_feed('%[1]s', '%s'); CREATE TABLE %[1]s.probe (n INT)", database, setting))
			must(b, err)
			for range readers {
				go readFeed(ctx, node.MySQL, 0, func(at int64) { heard.Store(at, time.Now()) })
			}
			for range 4 {
				prober.Go(func() { probeFeed(ctx, root, database, answered) })
			}
		case ticks == warm:
			cpuBefore = cpuOf(b, node.PID())
		case ticks > warm && ticks < warm+int64(cfg.Duration.Seconds()):
			commits, cpu = commits+tick.Commits, cpuOf(b, node.PID())-cpuBefore
		}
	}
	report, err := fernleaf.Run(ctx, cfg)
	must(b, err)
	stop()
	prober.Wait()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(report.Traffic.Plain.P99, "p99-ms")
	b.ReportMetric(float64(cpu.Microseconds())/float64(commits), "CPU-µs/commit")
	if readers > 0 {
		var lags load.Waits
		for at, returned := range answered {
			if when, ok := heard.Load(at); ok {
				lags.Record(max(when.(time.Time).Sub(returned), time.Microsecond))
			}
		}
		lag := lags.Take()
		b.ReportMetric(lag.P99.Seconds()*1000, "lag-p99-ms")
		b.ReportMetric(float64(int64(len(answered))-lag.Count), "probes-unheard")
	}
	if setting == "on" {
		began, read := time.Now(), 0
		must(b, readFeed(b.Context(), node.MySQL, 1, func(int64) { read++ }))
		b.ReportMetric(float64(read)/time.Since(began).Seconds(), "caught-up/s")
	}
}

var probing sync.Mutex

// probeFeed notes when each of its commits returned, by that commit's time.
func probeFeed(ctx context.Context, pool *sql.DB, database string, answered map[int64]time.Time) {
	for ctx.Err() == nil {
		var at int64
		if pool.QueryRowContext(ctx, "INSERT INTO "+database+".probe VALUES (1); SELECT CAST(UNIX_TIMESTAMP(LAST_COMMIT_TIME()) * 1000000 AS SIGNED)").Scan(&at) == nil {
			probing.Lock()
			answered[at] = time.Now()
			probing.Unlock()
		}
	}
}

// readFeed reads from the start, and reports the time of each commit when all of that has come.
func readFeed(ctx context.Context, address string, flags uint16, heard func(at int64)) error {
	at := netip.MustParseAddrPort(address)
	conn, err := mysql.Connect(ctx, &mysql.ConnParams{Host: at.Addr().String(), Port: int(at.Port()), Uname: "root"})
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err = conn.ExecuteFetch("SET @source_binlog_checksum = 'CRC32'", 0, false); err == nil {
		err = conn.WriteComBinlogDump(1, "", 4, flags)
	}
	const gtid, xid, typeAt, timeAt = 33, 16, 5, 62
	for dated, packet := int64(0), []byte(nil); err == nil; {
		if packet, err = conn.ReadPacket(ctx); err != nil || packet[0] == mysql.EOFPacket {
			break
		} else if packet[0] == mysql.ErrPacket {
			return mysql.ParseErrorPacket(packet)
		} else if packet[typeAt] == gtid {
			dated = int64(binary.LittleEndian.Uint64(packet[timeAt:]))
		} else if packet[typeAt] == xid {
			heard(dated)
		}
	}
	return err
}

// cpuOf needs Linux.
func cpuOf(b *testing.B, pid int) (used time.Duration) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	must(b, err)
	for _, field := range strings.Fields(string(stat))[13:15] {
		ticks, _ := strconv.Atoi(field)
		used += time.Duration(ticks) * 10 * time.Millisecond
	}
	return used
}
