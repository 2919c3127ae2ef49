package server

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/varvedb/varve/internal/engine/cache"
)

// MinMemoryBytes is the least that a node can be given.
const MinMemoryBytes = 256 << 20

// memoryShares divides --memory between the things that would grow without a bound.
type memoryShares struct {
	pages, readAhead, memtables, uploads, packets, replay, work, statistics int64
}

// divideMemory hands out three quarters, not all of which is full at once. Old
// snapshots keep half as much again as the memtables, a packet is copied a few
// times on its way to a row, and the garbage collector needs room to work in.
func divideMemory(cfg Config) (memoryShares, error) {
	bytes := cfg.MemoryBytes
	if bytes < MinMemoryBytes {
		return memoryShares{}, fmt.Errorf("--memory must be at least %s", humanize.IBytes(MinMemoryBytes))
	}
	if cfg.CacheDir != "" { // the disk cache's buffers, and its index when it is full
		bytes -= min(192<<20+cfg.CacheBytes/450, bytes/2)
	}
	percent := bytes / 100
	shares := memoryShares{pages: 30 * percent, memtables: 12 * percent, uploads: 6 * percent, packets: 3 * percent, replay: 3 * percent, work: 20 * percent}
	shares.statistics = 2 * percent // if every shape were as large as one can be
	// A small node scans more slowly, as a scan at full speed would take half its memory.
	shares.readAhead = max(shares.pages/4, min(cache.FullReadAheadBytes, cfg.MemoryBytes/8))
	return shares, nil
}

// spareForPackets returns what each of a node's two budgets for packets may borrow. An image holds its packet
// for two trips to the store, so that budget is what bounds the rate of uploads. See journal/large-values.md.
func spareForPackets(memoryBytes int64) func() int64 {
	return func() int64 {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		metrics.Read(samples)
		return packetLoan(memoryBytes, int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()))
	}
}

// packetLoan never lends the last fifth of memory, nor the last gigabyte, since others may be about to fill their shares.
func packetLoan(memoryBytes, liveBytes int64) int64 {
	const budgets, copies = 2, 4 // of a packet that holds a statement as text
	return max(memoryBytes-max(memoryBytes/5, 1<<30)-liveBytes, 0) / (budgets * copies)
}

// TuneRuntime fits the garbage collector to --memory, unless GOMEMLIMIT or GOGC
// has. Statements make much garbage and keep little, so while there is room the
// heap may grow well past what is live; the limit takes over as caches fill.
func TuneRuntime(memoryBytes int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		askForHugePages(int(memoryBytes / 2))
		debug.SetMemoryLimit(memoryBytes / 10 * 9)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}

// watchMemory calls shed whenever a collection leaves the process nearly at its
// limit. The shares should prevent that, but they rest on estimates. Well before then it
// calls thin, with how far the process is above three quarters of --memory.
func watchMemory(ctx context.Context, thin func(excessBytes int64), shed func()) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	ticker := time.NewTicker(50 * time.Millisecond)
	defer ticker.Stop()
	for thinned, settled := uint64(0), uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		live, limit, cycle := samples[0].Value.Uint64()+samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
		used, _ := memoryInUse() // a crowd's stacks and scattered objects can pass the limit with less that is live
		if excess := max(int64(live)-int64(limit/6*5), int64(used/19*18)-int64(limit)); excess > 0 && cycle >= thinned {
			thin(excess)
			thinned = cycle + 2
		}
		if live > limit/20*19 && cycle >= settled {
			shed()
			settled = cycle + 2 // the one under way may still count what has been shed
		}
	}
}

// shedder is the part of a session.Engine that frees memory.
type shedder interface {
	ShedHolders() bool
	DropCaches() bool
	Shed()
}

// shed fails no statement on a guess while commits have the memory, as after the takeover of a larger node's. Only a checkpoint frees that.
func shed(engine shedder, overdrawn bool) {
	if !engine.ShedHolders() && !engine.DropCaches() && !overdrawn {
		engine.Shed()
	}
}

// memoryInUse returns what the process has from the kernel, and the collector's limit on that.
func memoryInUse() (used, limit uint64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"},
	}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64(), samples[2].Value.Uint64()
}

// stackIsRunningAway reports whether the stacks are far larger than the number of goroutines
// explains. Go ends the process when one would pass a gigabyte, however large --memory is.
func stackIsRunningAway() bool {
	const runawayBytes, generousBytesEach = 128 << 20, 128 << 10
	samples := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/sched/goroutines:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() > runawayBytes+generousBytesEach*samples[1].Value.Uint64()
}
