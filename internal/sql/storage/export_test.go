package storage

import (
	"github.com/varvedb/varve/internal/txn/job"
)

// SortEveryJob has all but the smallest builds sort and write pages, in many small steps, in
// the databases that are opened until it is undone.
func SortEveryJob() (undo func()) {
	saved := defaultTuning
	defaultTuning.sortedRows = 0
	defaultTuning.limits = job.Limits{BatchRows: 200, RunBytes: 32 << 10, BlockBytes: 8 << 10, FanIn: 2, IngestBytes: 64 << 10}
	return func() { defaultTuning = saved }
}

// LimitEarlyChunks sets how much of an import may wait for an earlier chunk, in the databases that are opened until it is undone.
func LimitEarlyChunks(bytes int64) (undo func()) {
	saved := defaultTuning
	defaultTuning.limits.EarlyBytes = bytes
	return func() { defaultTuning = saved }
}

// LimitJobOutput sets after how many bytes of entries a batch is cut short, in the databases that are opened until it is undone.
func LimitJobOutput(bytes int64) (undo func()) {
	saved := defaultTuning
	defaultTuning.limits.OutputBytes = bytes
	return func() { defaultTuning = saved }
}
