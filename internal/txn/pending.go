package txn

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
)

// Pending lets a series of transactions on one database share one wait for the store. Nobody
// may be told what they read, or that they committed, until Wait has succeeded. The zero Pending is empty.
type Pending struct {
	m       *Manager
	timeout time.Duration
	commits int
	last    base.Seq // the newest commit, which is later in the log than all that was read before it
	read    bool     // something has been read since that commit
	seen    base.Seq
}

// Commits returns how many of the transactions wrote.
func (p *Pending) Commits() int { return p.commits }

// Accepts reports whether a transaction of m may join the series.
func (p *Pending) Accepts(m *Manager) bool { return p.m == nil || p.m.source == m.source }

func (p *Pending) join(t *Txn) {
	if !p.Accepts(t.m) {
		panic("txn: pending transactions span databases")
	}
	p.m, p.timeout = t.m, t.opts.StoreTimeout
}

// AddReads makes Wait confirm what t has read so far.
func (p *Pending) AddReads(t *Txn) {
	if t.snap != nil || t.restarts > 0 {
		p.join(t)
		p.read, p.seen = true, max(p.seen, t.seen)
	}
}

// Commit is t.Commit without the wait for the store.
func (p *Pending) Commit(ctx context.Context, t *Txn) (base.Commit, error) {
	if !t.Wrote() && !t.Follows() && !t.ended && !t.hasIncrements() {
		p.AddReads(t)
		t.Abort()
		return base.Commit{}, nil
	}
	p.join(t)
	commit, err := t.commit(ctx, false)
	if err == nil && commit.Seq != 0 {
		p.commits, p.last, p.read = p.commits+1, commit.Seq, false
		t.countCommit(nil)
	}
	return commit, err
}

// Wait empties p, and returns nil once its commits and reads are durable. It reports
// whether the commits are, since the reads that followed them may fail by themselves.
func (p *Pending) Wait(ctx context.Context) (committed bool, _ error) {
	due := *p
	*p = Pending{}
	if due.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, due.timeout)
		defer cancel()
	}
	if due.commits > 0 {
		if err := due.m.db.WaitVisible(ctx, due.last); err != nil {
			return false, err
		}
	}
	if due.read {
		return true, due.m.source.Confirm(ctx, due.seen)
	}
	return true, nil
}
