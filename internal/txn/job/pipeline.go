package job

import (
	"context"

	"github.com/varvedb/varve/internal/base/contain"
)

// task is one step of a pipeline.
type task[T any] func(context.Context) (T, error)

type outcome[T any] struct {
	value T
	err   error
}

// inOrder runs the tasks that produce starts, up to width at once, and gives their results to
// consume in the same order. Errors keep that order too, so the first bad row is the one reported.
// produce and consume each have a goroutine. It returns when all have ended.
func inOrder[T any](ctx context.Context, width int, produce func(context.Context, func(task[T]) error) error, consume func(context.Context, T) error) error {
	group, ctx := contain.WithContext(ctx)
	running, results := make(chan struct{}, width), make(chan chan outcome[T], width)
	start := func(work task[T]) error {
		result := make(chan outcome[T], 1)
		if err := send(ctx, results, result); err != nil {
			return err
		}
		if err := send(ctx, running, struct{}{}); err != nil {
			return err
		}
		group.Go(func() error {
			defer func() { <-running }()
			value, err := work(ctx)
			result <- outcome[T]{value, err}
			return nil
		})
		return nil
	}
	group.Go(func() error {
		defer close(results)
		return produce(ctx, start)
	})
	group.Go(func() error {
		for result := range results {
			select {
			case r := <-result:
				if r.err != nil {
					return r.err
				}
				if err := consume(ctx, r.value); err != nil {
					return err
				}
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		return nil
	})
	return group.Wait()
}

// inParallel is inOrder for tasks that have no result.
func inParallel(ctx context.Context, width int, produce func(context.Context, func(func(context.Context) error) error) error) error {
	return inOrder(ctx, width, func(ctx context.Context, start func(task[struct{}]) error) error {
		return produce(ctx, func(work func(context.Context) error) error {
			return start(func(ctx context.Context) (struct{}, error) { return struct{}{}, work(ctx) })
		})
	}, func(context.Context, struct{}) error { return nil })
}

func send[T any](ctx context.Context, to chan<- T, v T) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	select {
	case to <- v:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
