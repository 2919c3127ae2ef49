package job

import (
	"context"
	"errors"
	"testing"

	"github.com/varvedb/varve/internal/base/contain"
)

func TestAPanicInAnyPartOfAPipelineFailsOnlyTheJob(t *testing.T) {
	for _, faulty := range []string{"produce", "work", "consume"} {
		reach := func(part string) error {
			if part == faulty {
				panic("planted")
			}
			return nil
		}
		err := inOrder(t.Context(), 2, func(_ context.Context, start func(task[int]) error) error {
			return errors.Join(start(func(context.Context) (int, error) { return 0, reach("work") }), reach("produce"))
		}, func(context.Context, int) error { return reach("consume") })
		if !errors.Is(err, contain.ErrPanicked) {
			t.Errorf("a panic in %s gave %v", faulty, err)
		}
	}
}
