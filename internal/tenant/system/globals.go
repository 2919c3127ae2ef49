package system

import (
	"context"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// GlobalsChange gives global variables their values, as text that only SQL understands. Nil removes one.
// It has no condition, so the last change to a variable wins. It needs version.Release030.
type GlobalsChange map[string]*string

func (c GlobalsChange) apply(ctx context.Context, t *txn.Txn) (err error) {
	for name, value := range c {
		key := append([]byte{globalTag}, name...)
		if value == nil {
			err = t.Delete(ctx, key)
		} else {
			err = t.Put(ctx, key, kv.NewValue([]byte(*value)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
