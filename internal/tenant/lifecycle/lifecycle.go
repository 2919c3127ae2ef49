// Package lifecycle restores databases to a point in time, and branches, undrops, renames, backs up and recovers them.
// It also schedules their garbage collection (GC).
//
// It joins two records. The system database says which databases exist, and each
// database's manifests say which objects it needs. A database is in the system
// database from before its first object or pin until after its last is gone:
//
//	unfinished ──► named ◄──► dropped ──► expired ──► erased ──► forgotten
//	     └───────────────────────────────────▲
//
// Each arrow is a compare-and-swap there, so a restore or an undrop that races
// the GC scheduler either wins whole or fails.
package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// The bounds on any retention.
const (
	MinRetention = 10 * time.Second
	MaxRetention = 100 * 365 * 24 * time.Hour
)

// Errors that the caller can put right.
var (
	ErrNotFound = errors.New("no such database")
	ErrExists   = errors.New("database exists")
	ErrInvalid  = errors.New("invalid request")
)

// Host opens databases on this node.
type Host interface {
	// Open may refuse, because another node has the database.
	Open(context.Context, base.DatabaseID) (*txn.Manager, error)
	// Opened returns the database if it is open here already, and otherwise nil.
	Opened(base.DatabaseID) *txn.Manager
	// Held lists the databases that are open, opening or closing here.
	Held() []base.DatabaseID
	// ReleaseNameless closes a database that has no name in the state, unless a restore is using it.
	ReleaseNameless(*system.State, base.DatabaseID)
	// ReleaseUnused closes a database unless it has been used since it was opened, and reports whether it has closed.
	ReleaseUnused(context.Context, base.DatabaseID) bool
}

// Config is what a Manager needs.
type Config struct {
	Env       *db.Env
	Host      Host
	System    *system.Cache
	Retention time.Duration // the node's flag: see system.State.ClusterRetention
	// Placed, if it is not nil, reports whether a database falls to this node. The
	// GC scheduler leaves the others alone, so that not every node reads them all.
	Placed func(base.DatabaseID) bool
	// HasLeftovers, if it is not nil, reports whether a database has garbage that only the layer above can
	// recognise, such as a paused job. Clean then starts to remove that. No client may ever come to cause it.
	HasLeftovers func(context.Context, db.Reader) (bool, error)
	Clean        func(context.Context, base.DatabaseID) error
	// These are for backups and recoveries. Grants returns the statements that give the rights on a database.
	Grants      func(_ *system.State, database string) []string
	Roster      func(*system.State) backup.Roster
	AccountName func([]byte) string // of one that is in a Roster
	Address     string              // the objstore.AddressHash of the node's own store
	Sizes       checkpoint.Sizes
	Switches    kv.Span // see salvage.Search
}

// Manager carries out those operations on one node. It is safe for concurrent use.
type Manager struct {
	Config
	restores    sync.Map // from the folded name of a copy to its Progress
	gcScheduler gcScheduler
	logs        logCollector
	idleSources idleSources
}

// Start returns a Manager whose GC scheduler runs until Close.
func Start(cfg Config) *Manager {
	cfg.Retention = cmp.Or(cfg.Retention, system.DefaultRetention)
	s := &Manager{Config: cfg, logs: logCollector{env: cfg.Env, turn: make(chan struct{}, 1)}}
	s.idleSources.turn = make(chan struct{}, 1)
	s.startGCScheduler()
	return s
}

// CheckRetention returns ErrInvalid unless a retention is within bounds.
func CheckRetention(retention time.Duration) error {
	if retention < MinRetention || retention > MaxRetention {
		return fmt.Errorf("%w: a retention of %v is not between %v and 100 years", ErrInvalid, retention, MinRetention)
	}
	return nil
}

// SetRetention gives a database, or a dropped one, a retention of its own, or
// with zero the default. A longer one does not bring back what has expired.
func (s *Manager) SetRetention(ctx context.Context, name string, retention time.Duration) error {
	if err := CheckRetention(cmp.Or(retention, s.Retention)); err != nil {
		return err
	}
	defer s.gcScheduler.wake()
	return s.configure(ctx, name, func(settings *system.Settings) { settings.Retention = retention })
}

func (s *Manager) now() base.Timestamp { return base.TimestampOf(s.Env.Clock.Wall()) }

// open returns a database, and keeps it for a while from being closed as idle.
func (s *Manager) open(ctx context.Context, id base.DatabaseID) (*db.DB, error) {
	m, err := s.Host.Open(ctx, id)
	if err != nil {
		return nil, err
	}
	m.Begin(txn.Options{ReadOnly: true}).Abort()
	return m.DB(), nil
}

// hold is open for work that a planned move is to wait for. If a move is waiting already, the work follows that.
func (s *Manager) hold(ctx context.Context, id base.DatabaseID) (_ *db.DB, release func(), _ error) {
	for {
		m, err := s.Host.Open(ctx, id)
		if err != nil {
			return nil, nil, err
		}
		m.Begin(txn.Options{ReadOnly: true}).Abort()
		if hold := m.Hold(); hold != nil {
			return m.DB(), hold.Release, nil
		}
		if err := m.AwaitHandover(ctx); err != nil {
			return nil, nil, err
		}
	}
}
