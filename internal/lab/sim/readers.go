package sim

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

// restored is a copy of a tenant as of a time, which the audit holds against the model.
type restored struct {
	id base.DatabaseID
	at base.Timestamp
}

// restore copies a tenant as of its last commit, which is seldom durable yet, or of a moment before that.
func (i *incident) restore() {
	in := i.writer(i.tenant)
	if in == nil || in.db.Last().Seq == 0 {
		return
	}
	c := restored{id: base.NewDatabaseID(), at: in.db.Last().Time - base.Timestamp(oneOf(i.dice, 0, 0, i.dice.Int64N(1e6)))}
	i.tell("%s restores %s to %v", in.name, i.tenant.name, c.at)
	if i.dice.chance(0.5) {
		in.flip()
	}
	ctx, cancel := context.WithTimeout(in.ctx, 30*time.Second)
	defer cancel()
	const retention = 1000 * time.Hour
	_, err := in.db.Restore(ctx, c.id, c.at, retention, func(_, _ uint64) {})
	if base.IsCorruption(err) {
		i.fail("unexpected error: restoring %s on %s: %v", i.tenant.name, in.name, err)
	}
	if err == nil {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.tenant.copies = append(i.tenant.copies, c)
	}
}

// checkCopy wants a copy to hold exactly the commits that were stamped by its time.
func (a *auditor) checkCopy(c restored, states []state, log []logged) error {
	a.count("restores", 1)
	n := sort.Search(len(log), func(i int) bool { return log[i].commit.Time > c.at })
	m := a.objects.newest[c.id]
	if got := m.Checkpoint.Commit.Seq; got != base.Seq(n) {
		return fmt.Errorf("it ends at commit %d, not %d", got, n)
	}
	return a.reading(m).checkCheckpoint(m.Checkpoint, states[n], log[:n])
}

// peeked is what a reader that made no claim has found in a tenant, after a commit.
type peeked struct {
	last base.Commit
	all  step
}

// peek reads a tenant as a check does, from a manifest that may be many moves old by then.
func (i *incident) peek() {
	p := i.bystander()
	ctx, cancel := context.WithTimeout(p.ctx, time.Minute)
	defer cancel()
	store := p.env.StoreFor(i.tenant.id)
	m, err := manifest.Listed(ctx, store, i.tenant.id)
	if err != nil || !sleep(ctx, i.dice.between(0, oneOf(i.dice, 0, 2*time.Second, 10*time.Second))) {
		return
	}
	snapshot, last, err := db.Peek(ctx, p.env, m)
	var all step
	if err == nil {
		blobs := blob.NewStore(store, p.env.Cache, m.Lineage)
		all, err = source{snapshot.Get, snapshot.Scan, blobs.Read}.answer(ctx, everything(i.plan.keys))
	}
	switch {
	case err == nil:
		i.mu.Lock()
		defer i.mu.Unlock()
		i.tenant.peeks = append(i.tenant.peeks, peeked{last, all})
	case ctx.Err() == nil && !errors.Is(err, wal.ErrLogStores) && (!base.IsCorruption(err) || i.objects.isNewest(m)):
		i.fail("unexpected error: peeking at %s on %s: %v", i.tenant.name, p.name, err)
	}
}

// checkPeek wants whatever was read from a slot to be in the final history.
func (a *auditor) checkPeek(p peeked, states []state, log []logged) error {
	a.count("peeks", 1)
	if n := int(p.last.Seq); n > len(log) || n > 0 && log[n-1].commit != p.last {
		return fmt.Errorf("commit %v is not in the log", p.last)
	}
	_, wrong := states[p.last.Seq].run([]step{p.all})
	return wrong
}
