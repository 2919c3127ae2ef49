// Package job fills empty key ranges with entries that are derived from the rows of another
// range, while transactions go on writing those rows. It is the engine's half of an index
// build, a table's rewrite and a bulk import, and knows nothing of SQL.
//
//  1. Hold a checkpoint, the baseline, in the manifest.
//  2. Scan it, and write the entries as sorted runs. Runs are blobs, so no local disk is needed.
//  3. Merge runs until few are left (an external merge sort).
//  4. Merge those into leaves, which checkpoints graft into the tree.
//  5. Catch up with the rows that the log shows to have changed since the baseline.
//
// The caller then stops the writers for a moment, calls Drain, and makes an ordinary commit that
// tells readers of the new ranges. A small job does steps 2 to 4 by ordinary commits instead,
// which takes far fewer trips to the store, and cannot be resumed. An import has no rows to read
// or to catch up with: a Feed takes the place of steps 1 and 2.
//
// Invariants:
//   - All progress is in ordinary commits under the job's scratch prefix, and names runs only by
//     blob references. So the ledger accounts for it, and any prefix of the log can be resumed from.
//   - Grafted pages are their own record of progress: a checkpoint takes all of a batch or none.
//   - Nothing else writes the targets or the scratch keys until the caller's commit.
//   - No two entries have one key. A Duplicate is reported only if two rows that would give
//     it existed at the same commit.
package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/txn"
)

// Entry is a key and a value for one of a job's targets.
type Entry struct {
	kv.Write
	// Unique says that another row's entry could have the same key.
	Unique bool
	// Origin is the caller's note of where the entry came from, for a Duplicate to report.
	Origin uint64
}

// bytes estimates the entry's memory.
func (e Entry) bytes() int64 { return int64(64 + len(e.Key) + len(e.Value)) }

// Batch is some rows for a Mapper.
type Batch struct {
	Rows []kv.Write
	// Before is how many of the baseline's rows precede them. It is zero for rows that have changed since.
	Before  int64
	Uploads *Uploads

	isFull func(row int) bool
}

// IsFull reports whether a Mapper should return before it maps a row. It is given the rest of the rows later.
func (b Batch) IsFull(row int) bool { return b.isFull != nil && b.isFull(row) }

// mapSome maps the first rows of a batch, until their entries take OutputBytes, and returns how many rows that was.
// A row's entries can be thousands of times its size, if it is given a wide column or many indexes.
func (j *Job) mapSome(ctx context.Context, b Batch, emit func(row int, e Entry)) (mapped int, _ error) {
	mapped = len(b.Rows)
	var bytes int64
	b.isFull = func(row int) bool {
		if bytes >= j.Limits.OutputBytes {
			mapped = min(mapped, row)
		}
		return row >= mapped
	}
	err := j.Map(ctx, b, func(row int, e Entry) {
		bytes += e.bytes()
		emit(row, e)
	})
	return mapped, err
}

// after returns what is left of a batch when some rows have been mapped. That has Uploads of its own.
func (b Batch) after(mapped int) Batch {
	return Batch{Rows: b.Rows[mapped:], Before: b.Before + int64(mapped), Uploads: &Uploads{job: b.Uploads.job}}
}

// Mapper calls emit with the entries of each row, and the row's index. An error fails the job.
// The same row must always give the same keys. Its values may differ.
type Mapper func(ctx context.Context, b Batch, emit func(row int, e Entry)) error

// Spec describes a job. A job that is resumed must be given the same one, apart from its Limits.
type Spec struct {
	ID      uint64    // unique within the database, for ever
	Source  []byte    // the prefix of the rows, or nil if the entries come by a Feed
	Targets []kv.Span // that nothing has ever written
	Scratch []byte    // the prefix of the job's own keys, for the caller to clear afterwards
	Map     Mapper
	// Serial has Map called from one goroutine at a time, and with the baseline's rows in order.
	Serial bool
	// Sorted has the job sort and write pages, and be resumable.
	// The caller must db.ReleaseBaseline(ID) in the end, whatever the outcome.
	Sorted bool
	// MemoryBytes is about how much a job that does not sort may use. One that sorts is told by the node.
	MemoryBytes int64
	Limits      Limits
}

// Limits bound a job's steps. Zero fields take the defaults, for which see journal/long-jobs.md.
type Limits struct {
	Workers     int   // cores that compute, apart from one that reads and one that merges
	BatchRows   int   // for one call of Map, or one transaction
	OutputBytes int64 // of entries, after which a call of Map is cut short
	RunBytes    int64 // of entries that are sorted in memory
	EarlyBytes  int64 // of a feed's chunks that wait for an earlier one
	BlockBytes  int   // of a run, that are stored as one blob
	Blocks      int   // that are being read or written at once; 32 of a megabyte are 200 MB/s on a slow store
	BlockRows   int   // blocks whose rows are committed, or listed, at once
	FanIn       int   // runs that are merged at once
	IngestBytes int64 // of entries that one checkpoint takes in
	SliceBytes  int64 // of changed rows that are caught up with at once
}

// MaxUnsortedBytes is all the memory that a job which does not sort has a use for.
const MaxUnsortedBytes = 64 << 20

// MaxMappers is the most calls of Map that run at once, unless Limits asks for more.
const MaxMappers = parallelCommits

const (
	// batchBytes ends a batch of large rows early.
	batchBytes = 1 << 20
	// These bound the work that a crash can lose, however slowly it goes.
	runInterval    = time.Minute
	ingestInterval = 5 * time.Minute
	// parallelCommits is how many transactions may be waiting for cold pages or for the log.
	parallelCommits = 8
)

// setLimits fills in the defaults.
func (j *Job) setLimits(memoryBytes int64) {
	l := &j.Limits
	l.Workers = cmp.Or(l.Workers, min(max(runtime.GOMAXPROCS(0)/4, 1), MaxMappers))
	l.OutputBytes = cmp.Or(l.OutputBytes, min(max(memoryBytes/(2*parallelCommits), 32<<10), 4*batchBytes))
	l.BatchRows = cmp.Or(l.BatchRows, int(min(max(memoryBytes>>11, 256), 4096)))
	l.RunBytes = cmp.Or(l.RunBytes, memoryBytes/4)
	l.EarlyBytes = cmp.Or(l.EarlyBytes, memoryBytes/4)
	l.BlockRows = cmp.Or(l.BlockRows, 128)
	l.FanIn = cmp.Or(l.FanIn, 64)
	l.BlockBytes = cmp.Or(l.BlockBytes, int(min(1<<20, memoryBytes/256)))
	l.Blocks = cmp.Or(l.Blocks, int(min(max(memoryBytes/8>>20, 32), 96)))
	l.IngestBytes = cmp.Or(l.IngestBytes, 4<<30)
	l.SliceBytes = cmp.Or(l.SliceBytes, memoryBytes/8)
	j.processors = make(processors, l.Workers)
}

// Duplicate is the error for two entries that have one key.
type Duplicate struct{ First, Second Entry }

func (d *Duplicate) Error() string { return fmt.Sprintf("two entries have the key %q", d.First.Key) }

var (
	// ErrSourceCleared means that a range of the rows was cleared. The job must be abandoned.
	ErrSourceCleared = errors.New("the rows that a job reads have been cleared")
	// ErrAbandoned means that a job has progress but no baseline, as it has in a copy of its database.
	ErrAbandoned = errors.New("the job has lost its baseline")
)

// Progress is how far a job has got with its present phase. Total is an estimate, or zero.
type Progress struct {
	Phase       string
	Done, Total int64
}

// Job is one attempt at a Spec. Only Progress may be called concurrently with other methods.
type Job struct {
	Spec
	db *db.DB
	// parent waits for the job's transactions, which are its children.
	parent   *txn.Txn
	baseline *db.Baseline
	state    state
	rows     int64 // of the baseline

	releaseRoom func() // nil unless the job has been admitted
	admitted    time.Time
	processors  processors

	unreleased sync.Map // of *db.Upload

	mu       sync.Mutex
	progress Progress
}

// New returns a job, which the caller must Close. It does no I/O.
func New(d *db.DB, parent *txn.Txn, spec Spec) *Job {
	return &Job{Spec: spec, db: d, parent: parent, progress: Progress{Phase: "waiting"}}
}

// Progress may be called at any time.
func (j *Job) Progress() Progress {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.progress
}

func (j *Job) beginPhase(phase string, done, total int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.progress = Progress{phase, done, total}
}

func (j *Job) advance(by int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.progress.Done += int64(by)
}

// Load gives the targets the entries of the baseline's rows, or goes on from where an earlier
// attempt stopped. It returns when all that it has committed is durable.
func (j *Job) Load(ctx context.Context) error {
	if j.Sorted {
		return j.loadSorted(objstore.WithPriority(ctx, objstore.PriorityBackground))
	}
	j.setLimits(cmp.Or(j.MemoryBytes, MaxUnsortedBytes))
	var err error
	if j.baseline, err = j.db.HoldLatest(ctx); err != nil {
		return err
	}
	j.state, j.rows = state{Through: j.baseline.Seq()}, 0
	if err := j.loadByCommits(ctx); err != nil {
		return err
	}
	return j.db.WaitVisible(ctx, j.db.Last().Seq)
}

func (j *Job) loadSorted(ctx context.Context) error {
	err := j.Admit(ctx)
	if err != nil {
		return err
	}
	defer j.leave()
	if j.Source == nil {
		_, err = j.readState(ctx)
	} else {
		err = j.openBaseline(ctx)
	}
	if err != nil {
		return err
	}
	if err := j.discardPartialRun(ctx); err != nil {
		return err
	}
	if j.state.Stage == gathering {
		if j.Source == nil {
			return fmt.Errorf("%w: the feed has not been ended", ErrChunksMissing)
		}
		if err := j.scanIntoRuns(ctx); err != nil {
			return err
		}
		if err := j.endGathering(ctx); err != nil {
			return err
		}
	}
	if j.Source != nil {
		scanned, _, err := j.readPosition(ctx)
		if err != nil {
			return err
		}
		j.rows = int64(scanned)
	}
	return j.writePages(ctx)
}

// Rows returns how many rows the baseline has, once Load has succeeded.
func (j *Job) Rows() int64 { return j.rows }

// openBaseline reads the job's state and finds its baseline, or makes both.
func (j *Job) openBaseline(ctx context.Context) error {
	begun, err := j.readState(ctx)
	if err != nil {
		return err
	}
	if !begun {
		if err := j.db.HoldBaseline(ctx, j.ID); err != nil {
			return err
		}
	}
	if j.baseline = j.db.Baseline(j.ID); j.baseline == nil {
		return ErrAbandoned
	}
	if !begun {
		j.state.Through = j.baseline.Seq()
	}
	return nil
}

// Close frees the job's memory. Its progress stays.
func (j *Job) Close() {
	j.leave()
	j.releaseAll()
	if j.baseline != nil {
		j.baseline.Close()
	}
}

// submit commits without waiting for the store. Whatever relies on the commit is later in the log.
func (j *Job) submit(ctx context.Context, work func(*txn.Txn) error) error {
	_, err := j.parent.SubmitChild(ctx, work)
	return err
}

// mappers is how many calls of Map may run at once.
func (j *Job) mappers(wanted int) int {
	if j.Serial {
		return 1
	}
	return wanted
}
