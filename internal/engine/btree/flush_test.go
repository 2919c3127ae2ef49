package btree

import (
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/page"
)

// waiting gives the tree a few writes in delta pages, at more than one level.
func (f *fixture) waiting() {
	f.apply(puts(0, 40_000, 1, "a"))
	f.apply(puts(0, 40_000, 20, "b"))
	f.apply(puts(1, 40_000, 5000, ""))
	if len(f.list(page.Delta)) == 0 || f.root.Level < 2 {
		f.Fatal("no write waits")
	}
}

func (f *fixture) plan(d FlushScope) ([]kv.Span, []byte) {
	spans, resume, err := f.PlanFlush(ctx, d)
	f.must(err)
	return spans, resume
}

func TestFlushEmptiesDeltaPagesABoundedPartAtATime(t *testing.T) {
	run(t, func(f *fixture) {
		f.waiting()
		d := FlushScope{MaxPages: 100}
		for more := true; more; more = d.From != nil {
			var spans []kv.Span
			spans, d.From = f.plan(d)
			if freed := len(f.apply(kv.Batch{}, spans...).Freed); freed > 2*d.MaxPages {
				t.Errorf("a step rewrote %d pages", freed)
			}
		}
		if left := f.list(page.Delta); len(left) > 0 || f.root.Keys != 40_000-8 {
			t.Errorf("%d delta pages and %d keys are left", len(left), f.root.Keys)
		}
		f.want(20, "b")
		f.want(5001, "")
		f.want(5002, "a")
	})
}

func TestFlushLeavesOutWhatWouldFreeNothing(t *testing.T) {
	run(t, func(f *fixture) {
		f.waiting()
		for _, d := range []FlushScope{{BlobsOnly: true, MaxPages: 1000}, {Shared: base.Epoch(1 << 20), MaxPages: 1000}} {
			if spans, resume := f.plan(d); len(spans) > 0 || resume != nil {
				t.Errorf("%+v flushes %d spans", d, len(spans))
			}
		}
	})
}
