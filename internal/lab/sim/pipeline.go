package sim

import (
	"context"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// sell locks one of two hot keys, and mostly amends it, so that in a pipelined plan others follow.
// The rest of the attempt then supplies leaders that pause, write the key again, undo it, roll
// back, wait for an upload, or are cut off by a fault.
func (a *attempt) sell(ctx context.Context, writes bool) (err error) {
	read := step{kind: get, key: a.dice.IntN(2)}
	value, err := a.txn.Get(ctx, keyOf(read.key), txn.Access{Mode: txn.Update, Explicit: true})
	if err == nil {
		read.value, err = a.source().digest(ctx, value)
	}
	if a.did(read, err) != nil {
		return err
	}
	if data, blob := a.drawValue(a.op); writes && blob == nil {
		write := step{kind: put, key: read.key, value: digest(data, nil)}
		if err := a.did(write, a.txn.Amend(ctx, keyOf(write.key), kv.NewValue(data))); err != nil {
			return err
		}
	}
	if err := a.txn.EndStatement(ctx); err != nil {
		return err
	}
	if a.txn.Follows() {
		a.world.count("transactions: followed a leader", 1)
	}
	sleep(ctx, a.dice.between(0, 100*ms))
	return nil
}
