package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// A write is predicted only if its key has a queue, and if fifty transactions in a row have changed
// that key in one way. Ordinary plans never bring that about. In these, most transactions begin by
// advancing a counter. It is the last key, which their other steps seldom overwrite or clear.

func (p plan) withCounter(d dice) plan {
	p.transactional, p.pipelined, p.counting = true, true, true
	p.tenants, p.clients, p.keys, p.large = 1, 12+d.IntN(16), oneOf(d, 256, 1024), 0
	p.faults, p.faultGap = 3+d.IntN(4), 12*time.Second
	return p
}

// commitShare is how many writing transactions try to commit. A key whose writers often roll back is not handed on.
func (p plan) commitShare() float64 {
	if p.counting {
		return 0.99
	}
	return 0.9
}

// advanced returns the counter's next value. It is a hash, so the counter may start from whatever was last written there.
func advanced(value kv.Value) kv.Value {
	return kv.NewValue(fmt.Appendf(nil, "counter %x", xxh3.Hash(value)))
}

// extrapolate is a txn.Extrapolator that knows the counter's rule, and so needs no example.
func extrapolate(_, _, current kv.Value) kv.Value {
	if current.HasBlobs() {
		return nil
	}
	return advanced(current)
}

// advanceCounter reads the counter in one statement and writes it in another, so its write may be predicted in between.
func (a *attempt) advanceCounter(ctx context.Context, writes bool) error {
	if !writes && a.dice.chance(0.98) {
		return nil
	}
	read := step{kind: get, key: a.world.plan.keys - 1}
	value, err := a.txn.Get(ctx, keyOf(read.key), txn.Access{Mode: txn.Update, Explicit: true})
	if err == nil {
		read.value, err = a.source().digest(ctx, value)
	}
	if a.did(read, err) != nil {
		return err
	}
	if err := a.txn.EndStatement(ctx); err != nil {
		return err
	}
	sleep(ctx, a.dice.between(0, 60*ms))
	a.awake()
	next := advanced(value)
	if !writes || a.dice.chance(0.004) {
		a.world.count("transactions: broke the counter's trend", 1)
		next = advanced(next)
	}
	if !writes {
		return nil
	}
	write := a.txn.Amend
	if !value.Exists() || value.HasBlobs() {
		write = a.txn.Put
	}
	written := step{kind: put, key: read.key, value: digest(next.Data(), nil)}
	if err := a.did(written, write(ctx, keyOf(written.key), next)); err != nil {
		return err
	}
	return a.txn.EndStatement(ctx)
}
