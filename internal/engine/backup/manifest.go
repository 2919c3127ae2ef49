// Package backup keeps a copy of a database, with its history, in another store.
//
// A database's packs, blobs and archives never change, so a backup copies each once. A round takes one of
// the database's manifests, copies what that needs and the backup lacks, and then publishes it, as an
// edition, inside the next manifest of the backup's own chain. An edition has all the history that the
// database had. So usually it replaces the one before. That is kept only if the database has
// meanwhile forgotten times that the backup is to hold:
//
//	oldest    |=========|
//	               ... |=======|
//	previous                  |=======|
//	latest                           |====|
//
// Invariants:
//   - A manifest is created only after all that its edition needs.
//   - Every time in Periods is covered by a kept edition.
//   - An object is deleted only once a manifest lists it as dead: no kept edition knows it, and so the
//     database will never need it again. So a copier that has been overtaken may go on deleting.
//   - Nothing that a kept edition knew is declared dead while a recovery has a hold.
package backup

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// Manifest is the state of a backup. Its size does not depend on how many editions it keeps:
// Previous only rises along the chain, so bisection finds the others.
type Manifest struct {
	Link
	Description
	// Retention is how much history the backup keeps, whatever the database does.
	Retention time.Duration `json:"retention"`
	// Shortening, unless it is zero, will replace Retention.
	Shortening Shortening `json:"shortening,omitzero"`
	// Periods are the times that can be recovered.
	Periods Periods `json:"periods"`
	// Naming is that of the end of Periods. It is nil before version.Release040.
	Naming Naming `json:"naming,omitzero"`
	// Latest is the newest edition: a manifest of the database, less all that concerns its writer, its copies
	// and its ancestors. The ancestors' objects are stored as if they were its own.
	Latest *manifest.Manifest `json:"latest"`
	// Previous is the last of the earlier editions to have been kept, and Oldest the first that still is, if any is.
	Previous Kept `json:"previous,omitzero"`
	Oldest   Kept `json:"oldest,omitzero"`

	Holds []Hold `json:"holds,omitempty"`

	// Retired are the editions that this manifest is the first not to keep.
	Retired []Retirement `json:"retired,omitempty"`
	// Swept is the last manifest for whose Retired the dead objects have been listed.
	Swept uint64 `json:"swept,omitempty"`
	// Dead are the names that the next round deletes.
	Dead Names `json:"dead,omitempty"`
}

// Names is a compressed block of names, with a space between them. An old edition can leave millions.
type Names []byte

func namesOf(names []string) Names {
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return codec.Compress(nil, []byte(strings.Join(names, " ")))
}

func (n Names) all() ([]string, error) {
	if n == nil {
		return nil, nil
	}
	text, err := codec.Decompress(n, math.MaxInt32)
	return strings.Fields(string(text)), err
}

// Description is what the system database knew of the database.
type Description struct {
	Name     string          `json:"name"`
	Format   version.Cluster `json:"format"`
	Settings json.RawMessage `json:"settings,omitempty"`
	Grants   []string        `json:"grants,omitempty"` // as statements
}

// Kept points to the manifest whose Latest is some edition.
type Kept struct {
	Manifest uint64         `json:"manifest"`
	Until    base.Timestamp `json:"until"`
}

// Retirement names, by their manifests, an edition and the kept ones on either side. A database knows an object for
// one unbroken stretch of its manifests. So what neither neighbour knows, no other edition does.
type Retirement struct {
	Before  uint64 `json:"before,omitempty"`
	Edition uint64 `json:"edition"`
	After   uint64 `json:"after"`
}

// Hold is a recovered database's request that nothing be deleted.
type Hold struct {
	For     base.DatabaseID `json:"for"`
	Expires base.Timestamp  `json:"expires"`
}

// Period includes both of its ends.
type Period struct {
	From  base.Timestamp `json:"from"`
	Until base.Timestamp `json:"until"`
}

// Periods are in order, and apart.
type Periods []Period

// Hold reports whether a time is in one of them.
func (ps Periods) Hold(at base.Timestamp) bool {
	return slices.ContainsFunc(ps, func(p Period) bool { return p.From <= at && at <= p.Until })
}

// Until returns the end of the last, or zero.
func (ps Periods) Until() base.Timestamp {
	if len(ps) == 0 {
		return 0
	}
	return ps[len(ps)-1].Until
}

func (ps Periods) String() string {
	var texts []string
	for _, p := range ps {
		texts = append(texts, fmt.Sprintf("%v to %v", p.From, p.Until))
	}
	return strings.Join(texts, ", ")
}

// with adds a period, which ends the last if they meet, and leaves out what is before a horizon.
func (ps Periods) with(added Period, horizon base.Timestamp) (all Periods) {
	for _, p := range append(slices.Clip(ps), added) {
		switch {
		case p.Until < horizon:
		case len(all) > 0 && p.From <= all.Until():
			all[len(all)-1].Until = p.Until
		default:
			all = append(all, Period{max(p.From, horizon), p.Until})
		}
	}
	return all
}

type manifests = chain[Manifest, *Manifest]

func (s *Store) manifests(id base.DatabaseID) manifests {
	return manifests{s, layout.ManifestPrefix(id)}
}

// clockSlack is more than the clocks of two rounds may differ by, if both are right.
const clockSlack = time.Second

// withEdition returns what follows m, with a new edition that covers a period.
func (m *Manifest) withEdition(edition *manifest.Manifest, covers Period, now base.Timestamp, retention time.Duration) Manifest {
	next := *m
	if claimed := m.Periods.Until(); claimed.Time().Sub(covers.Until.Time()) <= clockSlack {
		covers.Until = max(covers.Until, claimed)
	} else { // an earlier round's clock was ahead, and commits are yet to be made at the times that it claimed
		covers.Until = max(covers.Until, m.Periods[len(m.Periods)-1].From)
	}
	next.Latest, next.Retention, next.Retired, next.Dead = edition, retention, nil, nil
	next.Periods = m.Periods.with(covers, base.TimestampOf(now.Time().Add(-retention)))
	switch horizon := next.Periods[0].From; {
	case m.Latest == nil:
	case m.Periods.Until() >= horizon && edition.Horizon > max(horizon, m.Latest.Horizon, m.Previous.Until):
		next.Previous = Kept{m.Number, min(m.Periods.Until(), covers.Until)}
		if m.Oldest == (Kept{}) {
			next.Oldest = next.Previous
		}
	case m.Oldest == (Kept{}):
		next.Retired = []Retirement{{Edition: m.Number, After: m.Number + 1}}
	default:
		next.Retired = []Retirement{{Before: m.Previous.Manifest, Edition: m.Number, After: m.Number + 1}}
	}
	return next
}

// ExtendedTo returns a copy whose periods reach a later time. The caller must know that the database had no commit in between.
func (m *Manifest) ExtendedTo(until base.Timestamp) *Manifest {
	extended := *m
	extended.Periods = slices.Clone(m.Periods)
	extended.Periods[len(m.Periods)-1].Until = until
	return &extended
}

func (m *Manifest) isHeld(now base.Timestamp) bool {
	return slices.ContainsFunc(m.Holds, func(h Hold) bool { return now < h.Expires })
}

// editionOf returns as much of a database's manifest as a backup holds. It lists no epoch, and so no segment.
func editionOf(m *manifest.Manifest) *manifest.Manifest {
	return &manifest.Manifest{
		Lineage: layout.Lineage{DB: m.DB}, Number: m.Number, Nonce: m.Nonce, Written: m.Written, Epoch: m.Epoch,
		Checkpoint: m.Checkpoint, Archives: m.Archives, Archived: m.Archived,
		History: manifest.History{Horizon: m.Horizon, Doubts: m.Doubts},
	}
}
