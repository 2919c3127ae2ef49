// Package wal is the write-ahead log: a gapless sequence of records, kept in
// the object store.
//
// It uses group commit, with pipelining. A writer sends segments to the numbered slots of its epoch without waiting
// for earlier ones. Each segment carries every record not yet known to be
// durable, so whichever lands first acknowledges them all and a stuck request
// holds up nobody. The price is that slots may stay empty, and an empty slot
// looks like a stale 404. So no reader ever infers anything from a missing
// slot: each segment names the won slot that it builds on, and only that chain
// is followed.
//
//	slot      1     2     3     4     5     6     7     8     9
//	records  1-3   1-5   1-6   4-8   7-9   7-9   seal  seal  seal
//	base      -     -     -     1     3     3
//	               empty                         \___ window ___/
//
// The writer never sends further than a window ahead of the highest slot it has
// won. A successor therefore ends an epoch by filling one window with seals.
//
// Durable records are merged into archives. The manifest then raises the
// epoch's floor, and slots at or below the floor may be deleted.
//
// Invariants:
//   - A record is acknowledged only when a won slot holds it, or builds on one that does.
//   - Sequence numbers have no gaps, and commit times rise strictly.
//   - A record is reported as refused only if no segment that holds it can have landed.
//
// A database's Writer sends its groups either to slots of its own, or to a Shared
// log, and can move between the two while commits go on: see docs/shared-log.md.
package wal

import (
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// Log is where one database's log is stored.
type Log struct {
	Store   *objstore.Client
	Blobs   *blob.Store
	Lineage layout.Lineage
	Witness *Witness // may be nil
	// LogStores, if there are any, hold the slots in place of Store: see quorum.go. Only a Shared log may have them.
	LogStores []*logstore.Store

	marker *logstore.Store // set in one copy of such a log
}

// Epoch is the manifest's record of one writer's slots. A writer that changes
// logs has one for each stay, all with the same Number.
type Epoch struct {
	Number base.Epoch    `json:"number"`
	Window base.Slot     `json:"window"`
	Lease  time.Duration `json:"lease"`
	// Floor is a won slot whose records are all archived, or zero.
	Floor base.Slot `json:"floor"`
	// Ended is set once the epoch is sealed. Last is then its last segment, or
	// Floor if it has none above that.
	Ended bool      `json:"ended,omitempty"`
	Last  base.Slot `json:"last,omitempty"`
	// Stay is set if the slots are those of a shared log. That log's own manifests
	// then say where its floor and its end are.
	Stay Stay `json:"stay,omitzero"`
	// Left means that the writer went on to another log. Archives may therefore
	// reach beyond the end of this one.
	Left bool `json:"left,omitempty"`
}

// Stay names one period for which a database writes to a shared log. The zero
// Stay stands for the database's own log.
type Stay struct {
	// Log is random, and takes the place of a database's ID in the log's segments.
	Log    base.DatabaseID `json:"log"`
	Number uint64          `json:"number"`
}

// Shared reports whether the stay is in a shared log.
func (s Stay) Shared() bool { return s != Stay{} }

func (l Log) slotName(epoch base.Epoch, slot base.Slot) string {
	return layout.Slot(l.Lineage.DB, epoch, slot)
}
