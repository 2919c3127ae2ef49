package lock

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
)

// While a request for a whole table is in the queue, so is every later writer of the table. Behind an idle
// transaction that would never end. So such a request queues only briefly, and calls Outwait between its tries.

// Outwait returns when the owners that exist now have no lock in r's way, other than those that can be preempted.
// It takes no lock, and holds up nobody. Otherwise it is a wait like any other, and can be part of a deadlock.
func (o *Owner) Outwait(ctx context.Context, r Request) error {
	last := age{ticket: ticket.Aged(-ticket.Unlimited / 2)} // behind every other, so nobody waits for its turn
	w, err := o.table.enqueue(claim{Request: r, owner: o, place: last, jumps: true, outwaits: o.table.owners.Load()})
	if w == nil {
		return err
	}
	defer func(began time.Time) { o.waited += time.Since(began) }(time.Now())
	return o.table.await(ctx, w)
}

func (c *claim) ignores(h *hold) bool {
	return c.outwaits != 0 && (h.owner.age.serial > c.outwaits || h.preemptible())
}

func (h *hold) preemptible() bool { return h.grip < Firm && !h.chained() && !h.owner.insists.Load() }
