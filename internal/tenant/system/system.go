// Package system keeps what all of a store's databases share: their names and
// the accounts that may use them. Both live in the system database.
//
// Every node has a copy of its rows, which is a cache with a lease (Cache). The owner of the
// system database invalidates those copies when it makes a change (Invalidator), and each node then
// reads the rows that have changed (Delta). A Change is a compare-and-swap, with a condition for each part.
//
// Invariants:
//   - No node acts on a copy that is older than MaxAge.
//   - A change that takes a name or a privilege away succeeds only when every earlier
//     copy has been invalidated or has expired.
package system

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// Version counts the changes made to the system database. Zero is a new store.
type Version uint64

// Database is a name and what it stands for.
type Database struct {
	Name string          `json:"name"` // as its creator spelled it
	ID   base.DatabaseID `json:"id"`
}

// Is reports whether a name, or the text of an ID, is the database's.
func (d Database) Is(name string) bool { return Fold(d.Name) == Fold(name) || d.ID.String() == name }

// Tombstone records a database that has no name, but may have objects in the store.
type Tombstone struct {
	Database
	Dropped base.Timestamp `json:"dropped"` // or when it reached another Stage
	// Until is when the drop had ended, or a bound on that. Commits may go on to then.
	Until base.Timestamp `json:"until,omitempty"`
	Stage Stage          `json:"stage,omitempty"`
}

// Stage says what may become of a tombstone.
type Stage string

const (
	// Dropped can be restored, or brought back.
	Dropped Stage = ""
	// Unfinished is a restore or a branch that is under way, or has crashed.
	Unfinished Stage = "unfinished"
	// Expired is being deleted.
	Expired Stage = "expired"
	// Erased has been deleted. It is looked at once more, for what a paused writer has added.
	Erased Stage = "erased"
)

// Settings are one database's own. A zero field leaves the choice to the cluster or the node.
//
// ReadOnly is off by default: see ClusterSettings.ReadOnly, its counterpart for the whole cluster.
// For HotRows, see package hotrows.
// For Pace, see --pace in cmd/varve/serve.go.
type Settings struct {
	Retention time.Duration `json:"retention,omitempty"`
	Pace      int           `json:"pace,omitempty"` // the most log requests a second
	ReadOnly  bool          `json:"readOnly,omitempty"`
	Replicas  int           `json:"replicas,omitempty"` // how many other nodes answer its reads

	HotRows StoredLevel `json:"pipelineHotRows,omitempty"`
}

// StoredLevel is a hotrows.Level as it is stored. Release 0.2.0
// keeps any word here and takes all but "on" for "off", so a new level needs no cluster version.
type StoredLevel string

// StoreLevel is the inverse of StoredLevel.Level.
func StoreLevel(level hotrows.Level) StoredLevel {
	switch level {
	case hotrows.Pipelined:
		return "on"
	case hotrows.Durable:
		return "off"
	}
	return StoredLevel(level)
}

// Level returns what the word means.
func (s StoredLevel) Level() hotrows.Level {
	switch s {
	case "on":
		return hotrows.Pipelined
	case "off":
		return hotrows.Durable
	}
	return hotrows.Level(s)
}

// Fold returns the form in which database names are compared.
func Fold(name string) string { return strings.ToLower(name) }

// SameName reports whether two names are one database's. strings.EqualFold must not be used for
// that: it takes "ſ" for "s" and "ς" for "σ", where Fold, and so the catalog and the grants, do not.
func SameName(a, b string) bool { return a == b || Fold(a) == Fold(b) }

// Name is what the system database is called in commands. No other database may be.
const Name = "mysql"

// Change is applied whole or not at all, in the order of its fields. Each part
// carries its own condition, so unrelated changes do not fail each other.
type Change struct {
	Unlink    []Database                   `json:"unlink"` // each name must stand for that ID
	Link      []Database                   `json:"link"`   // each name must be free
	Exhume    []Tombstone                  `json:"exhume"` // each must be there, just so
	Bury      []Tombstone                  `json:"bury"`
	Forget    []Former                     `json:"forget"` // each must be there, just so
	Record    []Former                     `json:"record"` // each turn must be free
	Expect    map[base.DatabaseID]Settings `json:"expect"` // each must have just those settings
	Configure map[base.DatabaseID]Settings `json:"configure"`
	Cluster   *ClusterChange               `json:"cluster,omitempty"`
	Globals   GlobalsChange                `json:"globals,omitempty"`
	Backups   BackupsChange                `json:"backups,omitempty"`
	Await     bool                         `json:"await"` // see MustBeHeard
	// AccountRows are written if each span is still as it was Seen. They need version.Release030.
	Seen        []Seen `json:"seen,omitempty"`
	AccountRows []Row  `json:"accountRows,omitempty"`
	// Accounts replaces Accounts.Data. Its Version must be the next one.
	Accounts *Accounts `json:"accounts"`
	// Rests are a change of their own: see Cache.RecordRests.
	Rests map[base.DatabaseID]Rest `json:"rests,omitempty"`
	// Idle is a change of its own too: see Cache.MarkIdle.
	Idle *IdleChange `json:"idle,omitempty"`
	// Policy, unless it is nil, replaces State.Policy.
	Policy *BackupPolicy `json:"policy,omitempty"`
	// Forgotten raises State.Forgotten.
	Forgotten base.Timestamp `json:"forgotten,omitempty"`
	// Finalise raises the cluster version. Every listed reader must support it.
	Finalise version.Cluster `json:"finalise,omitempty"`
	// StoreTimeout carries the sender's WithStoreTimeout to another node. An older one ignores it.
	StoreTimeout time.Duration `json:"storeTimeout,omitempty"`
	// NamedLocks, unless it is nil, must be pinned while the change commits. An older node ignores it.
	NamedLocks *NamedLocks `json:"namedLocks,omitempty"`
	// These, with Seen, keep what CheckName has found true until the change commits. An older node ignores them.
	AccountsSeen Version `json:"accountsSeen,omitempty"` // unless it is zero, the accounts must be at this version
	Granted      string  `json:"granted,omitempty"`      // no database may have another spelling of this name
}

// MustBeHeard reports whether Apply has to wait until no node will act on an earlier state.
func (c Change) MustBeHeard() bool {
	return c.Await || c.changesAccounts() || len(c.Unlink) > 0 || c.Finalise != 0 || c.Cluster.changes() || len(c.Globals) > 0
}

func (c Change) changesAccounts() bool { return c.Accounts != nil || len(c.AccountRows) > 0 }

// ErrStale means that a condition of a Change did not hold, so nothing changed.
var ErrStale = errors.New("the system database has changed")

// Store is the way to the system database, wherever it is open.
type Store interface {
	// Read returns what follows a position, or nil if that is the current version.
	Read(ctx context.Context, at Position) (*Delta, error)
	// Apply makes a change durable.
	Apply(ctx context.Context, change Change) error
	// Barrier puts a barrier in the log of any database, wherever that is open.
	Barrier(ctx context.Context, id base.DatabaseID) (txn.Barrier, error)
}
