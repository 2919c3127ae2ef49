package db

import (
	"cmp"
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// Position is how far an owner has got. Listings may lag by seconds, so the owner tells its standby.
// Like a listing it only suggests where to look: the standby reads what it names from the store. Only Landed is evidence.
type Position struct {
	Manifest uint64
	// Slot is one that the owner has won in the database's own log, or zero.
	Epoch base.Epoch
	Slot  base.Slot
	// Landed is the last slot that the owner has won in the log that it writes to, which may be a shared one.
	// If that segment is missing at a takeover, the log is corrupt. Earlier builds neither send this nor read it.
	Landed wal.Landed `json:",omitzero"`
}

// Position returns how far this owner has got.
func (d *DB) Position() Position { return d.positionAt(d.chain.Current(), d.writer.Unmerged()) }

func (d *DB) positionAt(m *manifest.Manifest, u wal.Unmerged) Position {
	log := cmp.Or(d.writer.Stay().Log, d.ID())
	return Position{Manifest: m.Number, Epoch: d.epoch, Slot: u.Floor, Landed: d.env.witness.Last(log)}
}

// slotIn returns the position's slot if that is above the floor of a running epoch, and otherwise zero.
func (p Position) slotIn(e wal.Epoch) base.Slot {
	if e.Number != p.Epoch || e.Ended || e.Stay.Shared() || p.Slot <= e.Floor {
		return 0
	}
	return p.Slot
}

// adviceLife is how long a Position is likely to be nearer the truth than a listing. It outlasts the time that it takes to notice a pause.
const adviceLife = 3 * time.Second

type advice struct {
	Position
	at clock.Instant
}

// Advise tells the standby the owner's latest Position. It may be called at any time.
func (s *Standby) Advise(p Position) {
	s.witness.Note(p.Landed)
	s.advice.Store(&advice{p, s.clock.Now()})
}

// advised returns the zero Position unless the owner has lately given one.
func (s *Standby) advised() Position {
	if a := s.advice.Load(); a != nil && s.clock.Now().Sub(a.at) < adviceLife {
		return a.Position
	}
	return Position{}
}

// searchForEnd looks for the end of the last writer's own log, if m shows one.
func searchForEnd(ctx context.Context, log wal.Log, m *manifest.Manifest, hint Position) *wal.EndSearch {
	e := wal.Epoch{Ended: true}
	if running := m.Find(m.Epoch, wal.Stay{}); running != nil {
		e = *running
	}
	return log.SearchForEnd(objstore.WithPriority(ctx, objstore.PriorityLog), e, hint.slotIn(e))
}
