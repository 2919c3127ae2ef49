package storage

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Feed is under catalog.FeedKey. It says whether commits carry notes (notes.go), and which have.
type Feed struct {
	// Database is where it was set. A copy has inherited the key, and ignores it.
	Database base.DatabaseID `json:"database"`
	On       bool            `json:"on"`
	// Periods are the latest, in order. Just after the feed is turned on, the one that has begun is still missing.
	Periods []FeedPeriod `json:"periods"`

	stamp uint64
}

// FeedPeriod says after which commits a reader may begin. From there it misses no change, until it meets a subject.OfEnd.
type FeedPeriod struct {
	First base.Seq `json:"first"`
	Last  base.Seq `json:"last"`
}

const (
	unended        = base.Seq(math.MaxInt64)
	maxFeedPeriods = 100
)

// Covers reports whether a reader may begin after a commit.
func (f *Feed) Covers(after base.Seq) bool {
	return slices.ContainsFunc(f.Periods, func(p FeedPeriod) bool { return p.First <= after && after <= p.Last })
}

// Feed returns what a transaction sees. The caller must not change it.
func (d *Database) Feed(ctx context.Context, tx *txn.Txn) (*Feed, error) {
	stored, err := tx.Get(ctx, catalog.FeedKey, txn.Access{})
	if last := d.feed.Load(); err != nil || last != nil && last.stamp == catalog.Stamp(stored) {
		return last, err
	}
	f := new(Feed)
	if err := catalog.Decode(stored, f); err != nil {
		return nil, err
	} else if id := d.m.DB().ID(); f.Database != id {
		f = &Feed{Database: id}
	}
	f.stamp = catalog.Stamp(stored)
	d.feed.Store(f)
	return f, nil
}

// FeedPosition returns the last commit in the snapshot of the session's transaction, once that may be told.
func (d *Database) FeedPosition(ctx *sql.Context) (*Feed, base.Seq, error) {
	tx, err := d.txn(ctx)
	if err != nil {
		return nil, 0, err
	}
	f, err := d.Feed(ctx, tx)
	if err != nil {
		return nil, 0, err
	}
	waiting, cancel := context.WithTimeout(ctx, system.StoreTimeout(ctx))
	defer cancel()
	return f, tx.Seen(), d.m.DB().Confirm(waiting, tx.Seen())
}

// SetFeed turns the feed on or off, by a commit that every writer validates against.
func (d *Database) SetFeed(ctx context.Context, on bool, storeTimeout time.Duration) error {
	if on {
		if err := d.m.DB().ClusterVersion().Require(version.Release030, "The feed"); err != nil {
			return err
		}
		d.m.ExpectNotes()
	}
	var stamp uint64
	edit := func(change func(*txn.Txn, *Feed) (changed bool, _ error)) (base.Commit, error) {
		return d.m.Run(ctx, txn.Options{StoreTimeout: storeTimeout}, func(tx *txn.Txn) error {
			old, err := d.Feed(ctx, tx)
			if err != nil {
				return err
			}
			f := *old
			f.Periods = slices.Clone(f.Periods[max(0, len(f.Periods)-maxFeedPeriods):])
			if changed, err := change(tx, &f); !changed || err != nil {
				return err
			}
			stored := catalog.Encode(f)
			stamp = catalog.Stamp(stored)
			return tx.Put(ctx, catalog.FeedKey, stored)
		})
	}
	switched, err := edit(func(tx *txn.Txn, f *Feed) (bool, error) {
		was := f.On
		f.On = on
		if on || !was {
			return on != was, nil
		} else if f.Covers(unended) {
			f.Periods[len(f.Periods)-1].Last = tx.Seen()
		}
		return true, tx.Note(ctx, txn.Note{Subject: []byte{byte(subject.OfEnd)}})
	})
	if err != nil || !on {
		return err
	}
	// A commit cannot hold its own number, so a second one records where the period began.
	switchedStamp := stamp
	_, err = edit(func(tx *txn.Txn, f *Feed) (bool, error) {
		missing, first := f.On && !f.Covers(unended), tx.Seen()
		if switched.Seq != 0 && f.stamp == switchedStamp {
			first = switched.Seq - 1
		}
		f.Periods = append(f.Periods, FeedPeriod{first, unended})
		return missing, nil
	})
	return err
}
