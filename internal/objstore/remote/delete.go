package remote

import (
	"context"
	"errors"
	"sync"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// deleters keep up with a busy log's hundred segments a second until a request takes 300 ms.
	deleters = 32
	// deleteBytes is about what one delete moves. Reporting it keeps a long batch from timing out while it advances.
	deleteBytes = 1 << 10
)

// DeleteEach is Bucket.Delete for a store that takes a request for each name. A deleter stops when a request
// fails, unless its name was refused. So a store that throttles, or is down, gets few requests.
func DeleteEach(ctx context.Context, names []string, remove func(name string) error) error {
	left := make(chan string, len(names))
	for _, name := range names {
		left <- name
	}
	close(left)
	partial := &objstore.PartialDeleteError{Deleted: make(map[string]bool, len(names))}
	var mu sync.Mutex
	note := func(name string, err error) (goOn bool) {
		mu.Lock()
		defer mu.Unlock()
		if err == nil || errors.Is(err, objstore.ErrNotFound) {
			partial.Deleted[name] = true
			objstore.ReportProgress(ctx, deleteBytes)
			return true
		}
		if partial.Err == nil || errors.Is(partial.Err, objstore.ErrRejected) { // any name that is worth another try decides
			partial.Err = err
		}
		return errors.Is(err, objstore.ErrRejected)
	}
	var running sync.WaitGroup
	for range min(deleters, len(names)) {
		running.Go(func() {
			for name := range left {
				if !note(name, contain.Run(func() error { return remove(name) })) {
					return
				}
			}
		})
	}
	running.Wait()
	if partial.Err == nil {
		return nil
	}
	return partial
}
