package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sort"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

const codeOutOfRange = 1210

// moment is a commit that a restore can aim at.
type moment struct {
	id    record.ID
	stamp record.Stamp
}

// replica is a restore or a branch, and which of its lists are worth reading.
type replica struct {
	name     string
	until    record.Stamp
	from, to record.Key
}

// focus picks the lists that were in use around a transaction. The accounts vouch
// for the rest, which would swell the record if every copy were read whole.
func (w *Workload) focus(r *replica, around record.ID) {
	r.from, r.to = rowOf(around-150_000), rowOf(around+20_000)
}

// copyDatabase makes a restore or a branch, reads it, writes to it, and drops it. The
// first is kept instead.
func (c *client) copyDatabase() {
	var r replica
	var op *record.Op
	if c.random.IntN(4) == 0 {
		op = c.attempt(record.Branch, func() error { return c.branch(&r) })
	} else {
		op = c.attempt(record.Restore, func() error { return c.restore(&r, false) })
	}
	if op.Outcome == record.OK && c.w.kept == nil {
		c.w.kept = &r
		return
	}
	if op.Outcome == record.OK {
		c.attempt("write to a copy", func() error {
			if err := c.use(r.name); err != nil {
				return err
			}
			// No transaction has this id, so it would be noticed in the source.
			return c.framed(autocommit, func() error { return c.say("UPDATE lists SET items = CONCAT(items, ' 0') WHERE id < 0") })
		})
	}
	c.w.abandon(r)
	c.attempt("drop copies", c.dropCopies)
}

func (w *Workload) abandon(r replica) {
	if r.name != "" {
		w.discard = append(w.discard, r.name)
	}
}

func (c *client) dropCopies() error {
	if err := c.use(c.w.Database); err != nil {
		return err
	}
	for ; len(c.w.discard) > 0; c.w.discard = c.w.discard[1:] {
		if err := c.say("DROP DATABASE IF EXISTS " + c.w.discard[0]); err != nil {
			return err
		}
	}
	c.op.Outcome = record.OK
	return nil
}

// call runs a procedure that makes a copy, and returns the time of its last commit.
func (c *client) call(r *replica, procedure string, args ...any) (last string, err error) {
	c.w.Restoring.Store(true)
	defer c.w.Restoring.Store(false)
	r.name = fmt.Sprint(c.w.Database, "_", c.op.ID)
	err = c.query("CALL varve."+procedure, append(args, r.name), []any{new(string), new(string), new(string), &last}, nil)
	return last, err
}

func (c *client) branch(r *replica) error {
	if err := c.connect(); err != nil {
		return err
	}
	last, err := c.call(r, "branch(?, ?)", c.w.Database)
	if err != nil {
		return err
	}
	r.until = c.parseStamp(last)
	c.w.focus(r, c.op.ID)
	return c.readCopy(*r)
}

func (c *client) restore(r *replica, whole bool) error {
	return c.inThePast(r, func() error {
		if whole {
			r.from, r.to = 0, rowOf(c.op.ID+record.ID(5*c.w.meanLag()))
		}
		if _, err := c.call(r, "restore(?, ?, ?)", c.w.Database, r.until.String()); err != nil {
			return err
		}
		return c.readCopy(*r)
	})
}

// readAsOf reads the past without making a copy.
func (c *client) readAsOf() {
	r := replica{name: c.w.Database}
	c.attempt(record.Restore, func() error {
		return c.inThePast(&r, func() error {
			past := c.w.pastReads
			endedBefore := past.ended.Load()
			past.begun.Add(1)
			err := c.readPast(r)
			c.op.PastReaders = past.begun.Load() - endedBefore - 1
			past.ended.Add(1)
			return err
		})
	})
}

// pastReads counts the reads AS OF in all the databases of a run, since a node limits their sum.
type pastReads struct{ begun, ended atomic.Int64 }

func (c *client) readPast(r replica) error {
	c.asOf = fmt.Sprintf(" AS OF '%v'", r.until)
	defer func() { c.asOf = "" }()
	return c.readCopy(r)
}

// inThePast aims r at a random instant within retention, and calls visit. The instant
// is that of a commit, the microsecond before one, or neither.
func (c *client) inThePast(r *replica, visit func() error) error {
	if err := c.connect(); err != nil {
		return err
	}
	var text string
	unused := new(string)
	if err := c.query("CALL varve.history(?)", []any{c.w.Database}, []any{unused, unused, unused, &text, unused, unused}, nil); err != nil {
		return err
	}
	retention, err := time.ParseDuration(text)
	if err != nil {
		return err
	}
	edge := func() record.Stamp { return record.Stamp(time.Now().Add(-retention).UnixMicro()) }
	const headStart = 2_000_000
	m, ok := c.pickMoment(edge() + headStart)
	if !ok {
		return errors.New("nothing has been committed within retention")
	}
	r.until = m.stamp - []record.Stamp{0, 1, record.Stamp(c.random.IntN(10_000))}[c.random.IntN(3)]
	c.w.focus(r, m.id)
	if err = visit(); err != nil && r.until < edge() && codeOf(err) == codeOutOfRange {
		return fmt.Errorf("the instant has left retention meanwhile: %v", err) // which is fair, so the code goes
	}
	return err
}

func (c *client) pickMoment(after record.Stamp) (m moment, ok bool) {
	c.w.mu.Lock()
	defer c.w.mu.Unlock()
	all := c.w.moments
	c.w.moments = all[sort.Search(len(all), func(i int) bool { return all[i].stamp > after }):]
	if len(c.w.moments) == 0 {
		return moment{}, false
	}
	return c.w.moments[c.random.IntN(len(c.w.moments))], true
}

func (c *client) readCopy(r replica) error {
	if err := c.use(r.name); err != nil {
		return err
	}
	return c.framed(readOnly, func() error {
		if err := c.scan(r.from, r.to); err != nil {
			return err
		}
		return c.readBooksAndImages(r.until)
	})
}

func (c *client) readBooksAndImages(until record.Stamp) error {
	if err := c.readImages(-imageKeys, 0); err != nil {
		return err
	}
	var balance int64
	var balances []int64
	err := c.query("SELECT balance FROM accounts"+c.asOf+" ORDER BY id", nil, []any{&balance}, func() { balances = append(balances, balance) })
	if err == nil && len(balances) != c.w.books()*bookSize {
		c.w.Record.Alarm("balanced books", "%s found %d accounts of %d", c.op, len(balances), c.w.books()*bookSize)
	} else if err == nil {
		c.seen().Balances, c.seen().Until = balances, until
	}
	return err
}

// insist repeats an op until it succeeds, and raises an alarm if it never does.
func (w *Workload) insist(c *client, kind record.Kind, do func() error) {
	err := w.persist(c.ctx, func() error {
		if op := c.attempt(kind, do); op.Outcome != record.OK {
			return errors.New(op.Error)
		}
		return nil
	})
	if err != nil {
		w.Record.Alarm("service returns", "with no fault in force, a %s kept failing: %v", kind, err)
	}
}

func (c *client) commitOnceMore() error {
	if err := c.use(c.w.Database); err != nil {
		return err
	}
	return c.framed(autocommit, func() error { return c.upsert(c.warmKey()) })
}

// RestoreWhole reads all of one more restore, and then the earliest copy again,
// whose source may since have let go of that history. Call it after Run.
func (w *Workload) RestoreWhole(ctx context.Context) {
	c := w.newClient(ctx, 1<<33)
	defer c.hangUp()
	// A restore aims at a commit, and all of the load's may have left retention while other clients were finishing.
	w.insist(c, record.Settle, c.commitOnceMore)
	w.insist(c, record.Restore, func() error {
		var r replica
		err := c.restore(&r, true)
		w.abandon(r)
		return err
	})
	if w.kept != nil {
		w.insist(c, record.Restore, func() error { return c.readCopy(*w.kept) })
		w.abandon(*w.kept)
	}
	w.insist(c, "drop copies", c.dropCopies)
}

// Audit records everything that the database holds. Call it last.
func (w *Workload) Audit(ctx context.Context) {
	c := w.newClient(ctx, 1<<34)
	defer c.hangUp()
	// A commit in doubt is settled once a later one has been acknowledged.
	w.insist(c, record.Settle, c.commitOnceMore)
	w.insist(c, record.Final, func() error {
		if err := c.use(w.Database); err != nil {
			return err
		}
		var lists map[record.Key][]record.ID
		err := c.framed(readOnly, func() (err error) {
			if lists, err = c.fetch(math.MinInt64, math.MaxInt64); err != nil {
				return err
			}
			return c.readBooksAndImages(math.MaxInt64)
		})
		if err != nil {
			return err
		}
		for key, ids := range lists {
			w.Record.Add(record.Entry{List: &record.List{Key: key, IDs: ids}})
		}
		return nil
	})
}
