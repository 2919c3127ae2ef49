package system

import (
	"context"

	"github.com/varvedb/varve/internal/engine/kv"
)

// GlobalsChange gives global variables their values, as text that only SQL understands. Nil removes one.
// It has no condition, so the last change to a variable wins. It needs version.Release030.
type GlobalsChange map[string]*string

func applyGlobals(ctx context.Context, w *writer, change Change) error {
	for name, text := range change.Globals {
		var value kv.Value
		if text != nil {
			value = kv.NewValue([]byte(*text))
		}
		if err := w.set(ctx, append([]byte{globalTag}, name...), value); err != nil {
			return err
		}
	}
	return nil
}
