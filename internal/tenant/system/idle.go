package system

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// Idle says that a closed database has no commit after some commit. The system database is backed up with its history,
// so this one row extends the backup of an idle database for as long as it stays so. It needs version.Release050.
//
//	awake ──► proposed ──► proved ──► awake
//
// Between the proposal and the proof, the next manifest of the database is created, and says manifest.Manifest.IdleBefore. That shows
// that nobody had opened the database, and binds whoever does so later to call Wake before the first commit.
// The first two arrows are compare-and-swaps, and no value comes back, so a Wake at any point stops the proof.
type Idle struct {
	Nonce string `json:"nonce"`
	// Proved says that no commit follows Last for as long as the row stays as it is.
	Proved bool     `json:"proved,omitempty"`
	Last   base.Seq `json:"last,omitempty"`
	// Policy, in a proof, is the nonce of a BackupPolicy whose backup lacks nothing of the database.
	Policy string `json:"policy,omitempty"`
	// Since is when a database that is awake became so.
	Since base.Timestamp `json:"since,omitempty"`
}

// IdleChange replaces a database's Idle. Unless Old is nil, it must be that.
type IdleChange struct {
	DB  base.DatabaseID `json:"db"`
	Old *Idle           `json:"old,omitempty"`
	New Idle            `json:"new"`
}

// Idle returns a database's, or the zero Idle.
func (s *State) Idle(id base.DatabaseID) Idle {
	idle, _ := s.idles.rows.Get(idPart(id))
	return idle
}

// MarkIdle records that a database has no commit after last, if bind succeeds in creating the manifest that Idle describes.
func (c *Cache) MarkIdle(ctx context.Context, id base.DatabaseID, last base.Seq, bind func() error) error {
	return c.Settle(ctx, id, c.Last().Idle(id), last, "", bind)
}

// Settle is MarkIdle that also gives the proof the nonce of a policy. It returns ErrStale if the database's Idle is no longer old.
func (c *Cache) Settle(ctx context.Context, id base.DatabaseID, old Idle, last base.Seq, policy string, bind func() error) error {
	if !old.Proved || old.Last != last {
		proposed := Idle{Nonce: rand.Text(), Since: old.Since}
		err := c.store.Apply(ctx, Change{Idle: &IdleChange{id, &old, proposed}})
		if err == nil {
			err = bind()
		}
		if err != nil {
			return err
		}
		old = proposed
	}
	return c.store.Apply(ctx, Change{Idle: &IdleChange{id, &old, Idle{Nonce: old.Nonce, Proved: true, Last: last, Policy: policy}}})
}

// Wake records that a database may have more commits.
func (c *Cache) Wake(ctx context.Context, id base.DatabaseID) error {
	return c.store.Apply(ctx, Change{Idle: &IdleChange{DB: id, New: awake(c.Now())}})
}

func awake(now time.Time) Idle { return Idle{Nonce: rand.Text(), Since: base.TimestampOf(now)} }

func applyIdle(ctx context.Context, w *writer, change Change) error {
	for _, dead := range change.Exhume { // which is how every database ends
		if err := w.set(ctx, idKey(idleTag, dead.ID), nil); err != nil {
			return err
		}
	}
	switch c := change.Idle; {
	case c == nil:
		return nil
	case c.Old == nil:
		return w.set(ctx, idKey(idleTag, c.DB), encode(c.New))
	case *c.Old == Idle{}:
		return w.swap(ctx, idKey(idleTag, c.DB), nil, encode(c.New))
	default:
		return w.swap(ctx, idKey(idleTag, c.DB), encode(*c.Old), encode(c.New))
	}
}
