// Package check verifies a database from the store alone. It only reads, so it
// is safe beside a live writer.
package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/blob"
	"github.com/varvedb/varve/internal/checkpoint"
	"github.com/varvedb/varve/internal/db"
	"github.com/varvedb/varve/internal/history"
	"github.com/varvedb/varve/internal/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/pack"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/wal"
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

	Tables  int64 `json:"tables"`
	Rows    int64 `json:"rows"`
	Entries int64 `json:"indexEntries"`

	// These four add up to what is under the database's prefix.
	Live    Usage `json:"live"`    // needed by the newest state
	History Usage `json:"history"` // needed only for restores, or by branches
	Garbage Usage `json:"garbage"` // needed by nothing, or not yet published
	Fences  Usage `json:"fences"`  // manifests and seals, which are kept for ever
	// Shared is what it needs of its ancestors' objects.
	Shared Usage `json:"shared"`

	// Unportable are the tables that this build refuses until they are rebuilt: see docs/upgrading.md.
	Unportable []string `json:"unportable,omitempty"`
	// Problems name what is damaged.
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

	state      *db.Snapshot // nil if the recent log is damaged
	timeline   history.Timeline
	namer      db.Namer
	advice     map[string][]string // by damaged object, a sentence for each table or index that needs it
	scannedAll bool                // every page of the newest state has been tried, so advice is complete

	mu      sync.Mutex
	report  Report
	blobs   map[base.ObjectID]int64 // the sizes of those that have been read
	damaged map[string]*base.DamageError
}

var errEnough = errors.New("too many problems")

// Run checks a database. env's cache must be empty, or it would answer for the store.
// Every needed object is read and its checksum verified, but only the newest
// checkpoint's trees are walked, unless deep is set.
//
// Damage goes in the report. An error means that the check could not be made.
func Run(ctx context.Context, env *db.Env, id base.DatabaseID, deep bool) (Report, error) {
	c := &checker{env: env, deep: deep, blobs: map[base.ObjectID]int64{}, damaged: map[string]*base.DamageError{}}
	c.namer, c.advice = storage.NewNamer(), map[string][]string{}
	if id == base.SystemDatabase {
		c.namer = db.Unnamed
	}
	c.report = Report{DB: id, Problems: []string{}}
	err := c.note(c.run(ctx))
	if err == nil || errors.Is(err, errEnough) {
		err = c.excuseCollected(ctx)
	}
	for _, damage := range c.damaged {
		c.report.Problems = append(c.report.Problems, c.describe(damage))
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
		c.checkTrees, c.checkRows, c.checkValues, c.checkLog, c.checkObjects, c.countNewBlobs, c.measure,
	} {
		if err := c.note(step(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// readRecentLog returns the manifest to check, and sets the state from the log after it. A slot may be
// missing because the writer has archived it since, so then it starts again from a newer manifest.
func (c *checker) readRecentLog(ctx context.Context) (*manifest.Manifest, error) {
	const tries = 5
	m, err := manifest.Newest(ctx, c.env.Store, c.report.DB)
	for try := 1; err == nil && !m.Purged; try++ {
		var failure error
		c.state, c.report.Last, failure = db.Peek(ctx, c.env, m)
		if !errors.Is(failure, objstore.ErrNotFound) || try == tries {
			return m, failure
		}
		tried := m
		m, err = manifest.After(ctx, c.env.Store, tried)
		if err == nil && m.Number == tried.Number {
			return tried, failure
		}
	}
	if err != nil {
		return nil, err
	}
	return m, nil
}

// describe says what is damaged and, if it is a pack, which tables and indexes suffer.
func (c *checker) describe(damage *base.DamageError) string {
	advice := c.advice[damage.Object]
	if len(advice) == 0 && c.scannedAll && strings.Contains(damage.Object, "/pack/") {
		advice = []string{"No table or index has current data in the damaged part"}
	}
	return strings.Join(append([]string{damage.Error()}, advice...), ". ")
}

// note records damage, and returns any other error.
func (c *checker) note(err error) error {
	damage, ok := errors.AsType[*base.DamageError](err)
	if !ok {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.damaged[damage.Object] = damage; len(c.damaged) >= maxProblems {
		return errEnough
	}
	return nil
}

func (c *checker) checkTrees(ctx context.Context) error {
	checkpoints := c.timeline.Checkpoints
	if !c.deep {
		checkpoints = checkpoints[len(checkpoints)-1:]
	}
	for _, kept := range slices.Backward(checkpoints) {
		if _, err := checkpoint.Check(ctx, c.pages, kept); c.note(err) != nil {
			return err
		}
	}
	return nil
}

func (c *checker) checkRows(ctx context.Context) error {
	if c.state == nil || c.report.DB == base.SystemDatabase {
		return nil
	}
	found, err := storage.Verify(ctx, c.state, c.log.Blobs.Read)
	c.report.Tables, c.report.Rows, c.report.Entries = found.Tables, found.Rows, found.Entries
	c.report.Unportable = found.Unportable
	c.report.Problems = append(c.report.Problems, found.Problems...)
	return err
}

// excuseCollected tells a missing object from one that a later manifest has let go.
func (c *checker) excuseCollected(ctx context.Context) error {
	missing := make(map[string]bool)
	for name, damage := range c.damaged {
		if errors.Is(damage, objstore.ErrNotFound) {
			missing[name] = true
		}
	}
	if len(missing) == 0 || c.timeline.Manifest == nil {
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
		delete(c.damaged, name)
	}
	if len(missing) > 0 && len(c.damaged) == 0 {
		return fmt.Errorf("manifest %d: %w", c.report.Manifest, ErrOvertaken)
	}
	return nil
}
