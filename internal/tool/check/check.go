// Package check verifies a database from the store alone. It only reads, so it
// is safe beside a live writer.
//
// It makes two passes. The first walks the tree and the rows in it, and the second reads every
// needed object whole. Each is divided into parts that run in parallel (parts.go), and whose results
// are sums, which can be saved and merged in any order (progress.go).
package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/storage"
)

// maxProblems ends a check early: each missing object takes half a minute to be sure of.
const maxProblems = 100

// ErrOvertaken means that the collector rightly deleted what was being checked.
var ErrOvertaken = errors.New("the database moved on, and the state being checked was collected: " +
	"run it again, or check a branch, which holds still")

// Report is what a check found.
type Report struct {
	DB          base.DatabaseID `json:"db"`
	Manifest    uint64          `json:"manifest"`
	Last        base.Commit     `json:"last"`
	Horizon     base.Timestamp  `json:"horizon"`
	Checkpoints int             `json:"checkpoints"`
	Pins        int             `json:"pins"`
	// Periods are the times that a backup holds.
	Periods backup.Periods `json:"periods,omitempty"`
	// ResumedParts counts the parts of the work that earlier runs had done.
	ResumedParts int `json:"resumedParts,omitzero"`

	Tables  int64 `json:"tables"`
	Rows    int64 `json:"rows"`
	Entries int64 `json:"indexEntries"`

	// These five add up to what is under the database's prefix.
	Live    Usage `json:"live"`    // needed by the newest state
	History Usage `json:"history"` // needed only for restores, or by branches
	Garbage Usage `json:"garbage"` // needed by nothing, or not yet published
	Fences  Usage `json:"fences"`  // manifests and seals, which are kept for ever
	Mirrors Usage `json:"mirrors"` // second copies of the packs that checkpoints cannot do without
	// Shared is what it needs of its ancestors' objects.
	Shared Usage `json:"shared"`

	// Unportable are the tables that this build refuses until they are rebuilt: see docs/upgrading.md.
	Unportable []string `json:"unportable,omitempty"`
	// Outdated are the tables with an index on text that is slow, and may hold duplicates, until it is rebuilt.
	Outdated []string `json:"outdated,omitempty"`
	// Violations count the rows that break a check or a foreign key. They are not corruption.
	Violations []string `json:"violations,omitempty"`
	// Problems name what is corrupt.
	Problems []string `json:"problems"`
}

// Usage counts objects.
type Usage struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

func (u *Usage) add(objects, bytes int64) { u.Objects, u.Bytes = u.Objects+objects, u.Bytes+bytes }

type checker struct {
	env   *db.Env
	log   wal.Log
	pages *pack.Store
	deep  bool
	// progress is nil unless the check is to be resumable.
	progress *progressFile
	// edition, if it is not nil, is of a backup, and is checked in place of the newest manifest.
	edition *manifest.Manifest

	state      *db.Snapshot // nil if the recent log is corrupt
	timeline   history.Timeline
	namer      db.Namer
	scannedAll bool // every page of the newest state has been tried, so advice is complete

	mu        sync.Mutex
	report    Report
	blobs     map[base.ObjectID]int64 // the sizes of those that have been read
	corrupted map[string]*base.CorruptionError
	advice    map[string][]string // by corrupt object, a sentence for each table or index that needs it
}

var errEnough = errors.New("too many problems")

// Run checks a database. env's cache must be empty, or it would answer for the store.
// Every needed object is read and its checksum verified, but only the newest
// checkpoint's trees are walked, unless deep is set.
//
// Corruption goes in the report. An error means that the check could not be made.
func Run(ctx context.Context, env *db.Env, id base.DatabaseID, deep bool) (Report, error) {
	return (&checker{env: env, deep: deep}).check(ctx, id)
}

// Resume is Run, except that it records its progress in a file, and goes on from what the file
// already holds. The file is removed once there is nothing to resume.
//
// The state being checked must be the same each time. So the rows are those of the first
// run's manifest, without the last seconds of commits, which it had not yet archived.
func Resume(ctx context.Context, env *db.Env, id base.DatabaseID, deep bool, path string) (Report, error) {
	progress, err := openProgress(path, id, deep)
	if err != nil {
		return Report{}, err
	}
	report, err := (&checker{env: env, deep: deep, progress: progress}).check(ctx, id)
	finished := err == nil || errors.Is(err, ErrOvertaken)
	return report, errors.Join(err, progress.close(finished))
}

func (c *checker) check(ctx context.Context, id base.DatabaseID) (Report, error) {
	c.blobs, c.corrupted = map[base.ObjectID]int64{}, map[string]*base.CorruptionError{}
	c.namer, c.advice = storage.NewNamer(), map[string][]string{}
	if id == base.SystemDatabase {
		c.namer = db.Unnamed
	}
	c.report = Report{DB: id, Problems: []string{}}
	err := c.note(c.run(ctx))
	if err == nil || errors.Is(err, errEnough) {
		err = c.excuseCollected(ctx)
	}
	for _, corruption := range c.corrupted {
		c.report.Problems = append(c.report.Problems, c.describe(corruption))
	}
	slices.Sort(c.report.Problems)
	return c.report, err
}

func (c *checker) run(ctx context.Context) error {
	// The slots come first, since a writer keeps them for only seconds.
	m, err := c.readRecentLog(ctx)
	if m == nil || c.note(err) != nil {
		return err
	}
	if c.progress != nil {
		if m, err = c.fixState(ctx, m); m == nil || c.note(err) != nil {
			return err
		}
	}
	c.log = wal.Log{Store: c.env.Store, Blobs: blob.NewStore(c.env.Store, c.env.Cache, m.Lineage), Lineage: m.Lineage}
	c.pages = pack.NewStore(c.env.Store, c.env.Cache, m.Lineage)
	c.report.Manifest, c.report.Horizon, c.report.Pins, c.timeline.Manifest = m.Number, m.Horizon, len(m.Pins), m
	if m.Purged {
		return c.measure(ctx)
	}
	if c.timeline, err = history.Load(ctx, c.pages, m); err != nil {
		return err
	}
	c.report.Checkpoints = len(c.timeline.Checkpoints)
	for _, step := range []func(context.Context) error{
		c.checkFirstManifest, c.checkAddress, c.checkTrees, c.checkLog, c.checkObjects, c.countNewBlobs, c.measure,
	} {
		if err := c.step(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

// step does some of the check and notes its corruption. If that is only what the collector has deleted, it ends
// the check at once: later steps would find more objects missing, and take half a minute to be sure of each.
func (c *checker) step(ctx context.Context, work func(context.Context) error) error {
	known := len(c.corrupted)
	if err := c.note(work(ctx)); err != nil || len(c.corrupted) <= known {
		return err
	}
	return c.excuseCollected(ctx)
}

// readRecentLog returns the manifest to check, and sets the state from the log after it. A slot may be
// missing because the writer has archived it since, so then it starts again from a newer manifest.
// So it does if a later checkpoint has ingested pages, since the log that it read may rely on them.
func (c *checker) readRecentLog(ctx context.Context) (*manifest.Manifest, error) {
	if c.edition != nil {
		var err error
		c.state, c.report.Last, err = db.Peek(ctx, c.env, c.edition)
		return c.edition, err
	}
	const tries = 5
	m, err := manifest.Newest(ctx, c.env.Store, c.report.DB)
	if err == nil && m.Origin != nil {
		return nil, db.ErrRecovering
	}
	for try := 1; err == nil && !m.Purged; try++ {
		var failure error
		c.state, c.report.Last, failure = db.Peek(ctx, c.env, m)
		// An old manifest can also meet slots of a later stay, which look like a gap.
		if failure != nil && (!base.IsCorruption(failure) && !errors.Is(failure, objstore.ErrNotFound) || try == tries) {
			return m, failure
		}
		tried := m
		m, err = manifest.After(ctx, c.env.Store, tried)
		switch {
		case err != nil:
		case m.Number == tried.Number, failure == nil && m.Checkpoint.Ingested <= tried.Checkpoint.Number:
			return tried, failure
		case try == tries:
			return nil, ErrOvertaken
		}
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

// fixState returns the manifest that the progress is of, and sets the state from that alone.
func (c *checker) fixState(ctx context.Context, newest *manifest.Manifest) (*manifest.Manifest, error) {
	m, err := c.progress.begin(newest)
	if err != nil || m.Purged {
		return m, err
	}
	archivedOnly := *m
	archivedOnly.Epochs = nil
	c.state, c.report.Last, err = db.Peek(ctx, c.env, &archivedOnly)
	return m, err
}

// describe says what is corrupt and, if it is a pack, which tables and indexes suffer.
func (c *checker) describe(corruption *base.CorruptionError) string {
	advice := c.advice[corruption.Object]
	if len(advice) == 0 && c.scannedAll && strings.Contains(corruption.Object, "/pack/") {
		advice = []string{"No table or index has current data in the damaged part"}
	}
	return strings.Join(append([]string{corruption.Error()}, advice...), ". ")
}

// note records corruption, and returns any other error.
func (c *checker) note(err error) error {
	corruption, ok := errors.AsType[*base.CorruptionError](err)
	if !ok {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corrupted[corruption.Object] = corruption
	if len(c.corrupted) >= maxProblems {
		return errEnough
	}
	return nil
}

// excuseCollected tells a missing object from one that a later manifest has let go.
func (c *checker) excuseCollected(ctx context.Context) error {
	missing := make(map[string]bool)
	for name, corruption := range c.corrupted {
		if errors.Is(corruption, objstore.ErrNotFound) {
			missing[name] = true
		}
	}
	if len(missing) == 0 || c.timeline.Manifest == nil || c.edition != nil {
		return nil
	}
	m, err := manifest.After(ctx, c.env.Store, c.timeline.Manifest)
	if err != nil || m == c.timeline.Manifest {
		return err
	}
	if !m.Purged {
		t, err := history.Load(ctx, c.pages, m)
		if err == nil {
			err = eachNeeded(ctx, t, func(o object) error {
				for _, name := range o.names {
					delete(missing, name)
				}
				return nil
			})
		}
		if err != nil {
			return c.note(err)
		}
	}
	for name := range missing {
		delete(c.corrupted, name)
	}
	if len(missing) > 0 && len(c.corrupted) == 0 {
		return fmt.Errorf("manifest %d: %w", c.report.Manifest, ErrOvertaken)
	}
	return nil
}
