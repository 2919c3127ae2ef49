package fernleaf

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// handlersPerConnection bounds the requests that wait for the pool, each in a
// goroutine. Later arrivals wait for a handler, and that time counts too.
const handlersPerConnection = 10

func (d *driver) sendTransaction(ctx context.Context, due time.Time) error {
	tx := d.transaction(d.sales.Add(1))
	flooding := tx.featured && d.Workload == FloodedRow
	req := request{maxTries: d.Tries, lastStart: d.to.Add(d.Drain)}
	if flooding || tx.image != nil {
		req.maxTries = cmp.Or(d.Tries, sheddableTries)
	}
	if err := d.transact(ctx, tx, &req); err != nil {
		return d.countDropped(err)
	}
	d.tally.commits.Add(1)
	if req.tries > 1 {
		d.tally.retried.Add(1)
	}
	switch {
	case flooding:
		d.record(&d.flooded, due)
	case tx.image != nil:
		d.record(&d.image, due)
	case tx.archiveID != 0:
		d.record(&d.cold, due)
	default:
		d.recent.Record(d.record(&d.plain, due))
		d.recordKind(tx, due)
	}
	return nil
}

// recordKind counts a plain transaction's wait among those of its kind.
func (d *driver) recordKind(tx transaction, due time.Time) {
	switch {
	case tx.writer == batch:
		d.record(&d.batch, due)
	case tx.writer != "":
		d.record(&d.otherWriter, due)
	case tx.isEdit():
		d.record(&d.edit, due)
	case tx.relatedID != 0:
		d.record(&d.plainReader, due)
	case !tx.featured && !d.hottest[tx.photoID]:
		d.record(&d.cooler, due)
	}
	if d.tenants[tx.database].quiet {
		d.record(&d.quiet, due)
	}
}

func (d *driver) sendView(ctx context.Context, due time.Time) error {
	if err := d.view(ctx, d.reads.Add(1), &request{lastStart: d.to.Add(d.Drain)}); err != nil {
		return d.countDropped(err)
	}
	d.tally.reads.Add(1)
	d.record(&d.read, due)
	return nil
}

// countDropped returns err unless it only says that a request never happened.
func (d *driver) countDropped(err error) error {
	switch {
	case errors.Is(err, errUnsent):
		d.unsent.Add(1)
	case errors.Is(err, errTurnedAway):
		d.tally.turnedAway.Add(1)
	default:
		return err
	}
	return nil
}
