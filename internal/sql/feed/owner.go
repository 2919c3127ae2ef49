package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// subscription is what a client's node asks of the owner.
type subscription struct {
	Database system.Database `json:"database"`
	After    base.Seq        `json:"after"`
	// Earliest asks, in place of After, for all that the account may read since the feed was last turned on.
	Earliest  bool           `json:"earliest,omitempty"`
	HeldSince base.Timestamp `json:"heldSince"`
}

// extent is the owner's first answer: the events begin after one commit, and another is the latest.
type extent struct {
	After base.Seq `json:"after"`
	Last  base.Seq `json:"last"`

	relayed bool // the owner is another node
}

// sink takes an owner's answers.
type sink interface {
	begin(extent) error
	// take is a binlog.Encoder's Emit.
	take(events []byte) error
	// hangUp ends a take that is blocked. Any goroutine may call it.
	hangUp()
}

// evicting returns what frees a stream's memory. One that does not heed its context is waiting for its reader.
func evicting(cancel context.CancelCauseFunc, to sink) func(again bool) {
	return func(again bool) {
		cancel(workmem.ErrExhausted)
		if again {
			to.hangUp()
		}
	}
}

func endsFeed(notes []txn.Note) bool {
	return len(notes) > 0 && subject.KindOf(notes[0].Subject) == subject.OfEnd
}

// publish answers a subscription until that fails.
func (s *Service) publish(ctx context.Context, sub subscription, to sink) error {
	ctx, evict := context.WithCancelCause(ctx)
	defer evict(nil)
	d, err := s.Catalog.OpenEntry(ctx, sub.Database)
	if err != nil {
		return err
	}
	c, err := s.newCursor(ctx, d, evicting(evict, to))
	if err == nil {
		defer c.memory.Close()
		err = c.seek(ctx, sub)
	}
	if err == nil {
		err = to.begin(extent{After: c.after, Last: c.last})
	}
	if err == nil {
		err = contain.Run(func() error { return c.publish(ctx, sub, to) })
	}
	switch {
	case errFatal.Is(err), err == errAllSent:
		return err
	case c.db.Err() != nil:
		return errOwnerLost
	case errors.Is(err, db.ErrLogExpired), errors.Is(err, base.ErrNewerFormat), errors.Is(err, contain.ErrPanicked), base.IsCorruption(err):
		return errFatal.New("Commit %d of '%s' cannot be read: %v", c.after+1, c.Name(), err)
	}
	return cmp.Or(context.Cause(ctx), err)
}

func (c *cursor) seek(ctx context.Context, sub subscription) (err error) {
	c.after = sub.After
	switch {
	case len(c.feed.Periods) == 0:
		return errFatal.New("The feed of '%s' is off; turn it on with varve feed, and begin from a dump", c.Name())
	case sub.Earliest:
		c.after, err = earliest(ctx, c.db, c.feed, max(c.oldest, sub.HeldSince))
		c.after = min(c.after, c.last)
	case c.after > c.last:
		return errFatal.New("The reader is at commit %d of '%s', which has only %d", c.after, c.Name(), c.last)
	}
	if err == nil && !c.feed.Covers(c.after) {
		return errFatal.New("The feed of '%s' was off at commit %d; begin again from a dump", c.Name(), c.after+1)
	}
	return err
}

func (c *cursor) publish(ctx context.Context, sub subscription, to sink) error {
	copies := int64(1)
	if _, remote := to.(peer); remote {
		copies++ // in a frame
	}
	afford := func(ctx context.Context, bytes int64) error { return c.affordMore(ctx, copies*bytes) }
	encoder := binlog.Encoder{Source: binlog.Source(c.db.ID()), Blobs: c, Afford: afford, Emit: to.take}
	var allowed []byte // the last origin that was
	add := func(commit base.Commit, notes []txn.Note) error {
		switch {
		case len(notes) == 0:
		case endsFeed(notes):
			return errFatal.New("The feed of '%s' was turned off at commit %d", c.Name(), commit.Seq)
		case commit.Time < c.oldest:
			return db.ErrLogExpired
		case commit.Time < sub.HeldSince:
			return errFatal.New("Commit %d of '%s' is from before this account's grant; begin from a dump", commit.Seq, c.Name())
		case sub.HeldSince != 0 && !bytes.Equal(notes[0].Subject, allowed): // grants belong to names
			if origin, _ := subject.DecodeOrigin(notes[0].Subject); !system.SameName(origin.Database, c.Name()) {
				return errFatal.New("Commit %d is from when '%s' had another name; begin from a dump", commit.Seq, c.Name())
			}
			allowed = append(allowed[:0], notes[0].Subject...)
		}
		return encoder.Add(ctx, commit, notes)
	}
	for {
		err := c.read(ctx, add, encoder.Flush)
		if errFatal.Is(err) { // which comes between commits
			return cmp.Or(encoder.Flush(), err)
		} else if err == nil {
			err = c.await(ctx)
		}
		if err != nil {
			return err
		}
	}
}
