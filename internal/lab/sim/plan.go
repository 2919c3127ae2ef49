package sim

import (
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

const ms = time.Millisecond

// plan is what stays the same throughout a run. Most of it switches something
// off, because a run with a little of everything rarely has enough of anything.
type plan struct {
	nodes, tenants int
	clients        int // of each instance
	keys           int
	// transactional sends clients through package txn, not straight to package db.
	transactional bool
	// pipelined has most of those transactions hand hot keys on before they commit.
	pipelined bool
	// counting has those transactions advance a counter, whose writes can be predicted.
	counting bool
	// blobs and large are the shares of values that have a blob, and that are large
	// enough for the log to spill.
	blobs, large float64
	disks        bool
	clocks       clocks
	// sharing gives every process a shared log, and adds the faults of sharing.go.
	sharing bool
	// quick gives the cluster log stores, and adds the faults of quicklog.go.
	quick bool
	// replicas adds standbys, and has clients read from them.
	replicas bool

	faults   int
	faultGap time.Duration // the longest
}

func drawPlan(d dice) plan {
	return plan{
		nodes:         2 + d.IntN(3),
		tenants:       oneOf(d, 1, 1, 1, 2),
		clients:       2 + d.IntN(oneOf(d, 6, 6, 6, 6, 30)),
		keys:          oneOf(d, 4, 16, 64, 256),
		transactional: d.chance(0.5),
		blobs:         oneOf(d, 0, 0.02, 0.2),
		large:         oneOf(d, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0.02),
		disks:         d.chance(0.1),
		faults:        4 + d.IntN(12),
		faultGap:      oneOf(d, time.Second, 4*time.Second, 8*time.Second),
		clocks:        oneOf(d, unchecked, unchecked, checked, checked, right),
		pipelined:     d.chance(0.4),
	}
}

// drawOptions is called for each takeover, so a successor seldom has the window,
// lease or page size of the writer that it replaces.
func drawOptions(d dice) db.Options {
	return db.Options{
		Lease:           oneOf(d, 300*ms, time.Second, 2*time.Second, 6*time.Second),
		Window:          oneOf[base.Slot](d, 1, 2, 3, 8, 32),
		Pace:            oneOf(d, wal.DefaultPace, wal.Pace{Base: 100, Max: 100, CommitsPerSegment: 1}),
		MergeEvery:      oneOf(d, 200*ms, 2*time.Second, 10*time.Second),
		CheckpointBytes: oneOf[int64](d, 4<<10, 64<<10, 8<<20),
		CheckpointEvery: oneOf(d, 500*ms, 3*time.Second, time.Minute),
		HeatEvery:       oneOf(d, time.Second, time.Minute),
		Sizes: checkpoint.Sizes{
			Shape:        btree.Shape{LeafBytes: oneOf(d, 256, 1024, 0), InteriorBytes: oneOf(d, 256, 0)},
			PackBytes:    oneOf(d, 2<<10, 0),
			ReleasePages: oneOf(d, 2, 0),
		},
	}
}

// drawWeather returns a store with about half of its kinds of fault, some of
// them far more common than in life.
func drawWeather(d dice) simstore.Faults {
	f := simstore.Typical()
	f.Latency = oneOf(d, f.Latency, f.Latency, simstore.Between(ms, 20*ms), simstore.Between(ms, 600*ms))
	f.LateBy = oneOf(d, f.LateBy, simstore.Between(0, 2*time.Second))
	f.ConnectionBandwidth = oneOf(d, f.ConnectionBandwidth, 2e6)
	f.PrefixWrites = oneOf(d, f.PrefixWrites, f.PrefixWrites, 20)
	for _, share := range []*float64{&f.Slow, &f.Throttled, &f.Failed, &f.Conflicts, &f.LostReplies, &f.Late} {
		*share = oneOf(d, 0, 0, 0, 0.02, 0.02, 0.2)
	}
	// Twelve bad bodies in a row are taken for a corrupt object, and rightly so.
	f.Truncated, f.Corrupted = oneOf(d, 0, 0.05), oneOf(d, 0, 0.05)
	for _, stale := range []*simstore.Delay{&f.StaleListings, &f.StaleOverwrites, &f.Cached404s} {
		*stale = simstore.Between(0, oneOf(d, 0, 2*time.Second, 15*time.Second))
	}
	return f
}
