package sim

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

const maxAttempts = 4

// attempt is one try at a transaction. Each is an operation of its own, with
// steps of its own, so the history can tell which one committed.
type attempt struct {
	*client
	txn   *txn.Txn
	op    *op
	saved *txn.Savepoint
}

// transact runs a random transaction, and restarts it after a conflict.
func (c *client) transact(ctx context.Context, writes bool) (err error) {
	opts := txn.Options{
		ReadOnly:     !writes && c.dice.chance(0.5),
		OneShot:      c.dice.chance(0.5),
		LockTimeout:  oneOf(c.dice, 0, 300*ms),
		StoreTimeout: oneOf(c.dice, 0, 5*time.Second),
		Pipelined:    c.world.plan.pipelined && c.dice.chance(0.9),
	}
	if c.world.plan.counting {
		opts.Extrapolate = extrapolate
	}
	t := c.txns.Begin(opts)
	defer t.Abort()
	for range maxAttempts {
		a := &attempt{client: c, txn: t, op: c.begin()}
		if err = a.run(ctx, writes); !txn.Restartable(err) {
			break
		}
		c.world.count("transactions: restarted", 1)
		t.Restart()
	}
	return err
}

func (a *attempt) run(ctx context.Context, writes bool) error {
	a.op.transaction = true
	commits := writes && a.dice.chance(a.world.plan.commitShare())
	if a.txn.Pipelined() {
		useHotKey := a.sell
		if a.world.plan.counting {
			useHotKey = a.advanceCounter
		}
		if err := useHotKey(ctx, writes); err != nil {
			a.end(a.op, unconfirmed)
			return err
		}
	}
	// One that will not commit starts with a read, or there may be nothing to confirm.
	if !commits || a.dice.chance(0.8) {
		if err := a.read(ctx, a.drawRead()); err != nil {
			a.end(a.op, unconfirmed)
			return err
		}
	}
	for range a.dice.IntN(6) {
		err := a.step(ctx, writes)
		if err == nil && a.txn.Pipelined() {
			err = a.txn.EndStatement(ctx)
		}
		if err != nil {
			a.end(a.op, unconfirmed)
			return err
		}
	}
	a.awake()
	if commits {
		return a.commit(ctx)
	}
	err := a.txn.Rollback(ctx)
	a.endRead(a.op, err)
	return err
}

func (a *attempt) commit(ctx context.Context) error {
	mark := markOf(a.op)
	if err := a.txn.Put(ctx, mark.Key, mark.Value); err != nil {
		a.end(a.op, refused)
		return err
	}
	commit, err := a.txn.Commit(ctx)
	a.endCommit(a.op, commit, err)
	return err
}

func (a *attempt) step(ctx context.Context, writes bool) error {
	if a.dice.chance(0.4) {
		sleep(ctx, a.dice.between(0, 100*ms))
	}
	a.awake()
	if a.dice.chance(0.5) {
		a.txn.Refresh()
	}
	switch n := a.dice.IntN(100); {
	case n < 30 || !writes:
		return a.read(ctx, a.drawRead())
	case n < 72:
		return a.put(ctx)
	case n < 84:
		s := step{kind: put, key: a.drawKey()}
		return a.did(s, a.txn.Delete(ctx, keyOf(s.key)))
	case n < 90:
		return a.copy(ctx)
	case n < 93:
		s := a.drawRange(clearRange)
		return a.did(s, a.txn.Clear(ctx, spanOf(s)))
	case a.saved == nil:
		a.saved = new(a.txn.Savepoint())
		return a.did(step{kind: savepoint}, nil)
	default:
		a.txn.RollbackTo(*a.saved)
		return a.did(step{kind: undo}, nil)
	}
}

func (a *attempt) did(s step, err error) error {
	if err == nil {
		a.op.steps = append(a.op.steps, s)
	}
	return err
}

func (a *attempt) source() source {
	access := oneOf(a.dice, txn.Access{}, txn.Access{}, txn.Access{}, txn.Access{Mode: txn.Share}, txn.Access{Mode: txn.Update},
		txn.Access{Mode: txn.Update, Explicit: true, Wait: oneOf(a.dice, txn.Block, txn.NoWait)})
	return source{
		get: func(ctx context.Context, key []byte) (kv.Value, error) { return a.txn.Get(ctx, key, access) },
		scan: func(ctx context.Context, span kv.Span, dir kv.Direction) kv.Iterator {
			return a.txn.Scan(ctx, span, dir, access)
		},
		blob: a.txn.ReadBlob,
	}
}

func (a *attempt) read(ctx context.Context, s step) error { return a.did(a.source().answer(ctx, s)) }

func (a *attempt) put(ctx context.Context) error {
	data, blob := a.drawValue(a.op)
	s, value := step{kind: put, key: a.drawKey(), value: digest(data, blob)}, kv.NewValue(data)
	if blob != nil {
		ref, err := a.txn.Upload(ctx, blob)
		if err != nil {
			return err
		}
		value = kv.NewValue(data, ref)
	}
	return a.did(s, a.txn.Put(ctx, keyOf(s.key), value))
}

// copy writes what it reads to another key, so that blobs come to be shared.
func (a *attempt) copy(ctx context.Context) (err error) {
	from, src := step{kind: get, key: a.drawKey()}, a.source()
	value, err := src.get(ctx, keyOf(from.key))
	if err == nil {
		from.value, err = src.digest(ctx, value)
	}
	if a.did(from, err) != nil {
		return err
	}
	to := step{kind: put, key: a.drawKey(), value: from.value}
	return a.did(to, a.txn.Put(ctx, keyOf(to.key), value))
}
