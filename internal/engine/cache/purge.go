package cache

import (
	"context"
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/base"
)

// Purge says which of a database's entries to erase.
type Purge uint8

const (
	// PurgeAll erases them all.
	PurgeAll Purge = iota + 1
	// PurgeUnused erases those that have not been read since the last such purge, or since they were added.
	PurgeUnused
)

// OwnersOnDisk returns the databases that have bytes in the cache's files. What is buffered gets there within ten seconds.
func (c *Cache) OwnersOnDisk() []base.DatabaseID {
	if c.disk == nil {
		return nil
	}
	c.disk.mu.Lock()
	defer c.disk.mu.Unlock()
	return slices.Collect(maps.Keys(c.disk.queues.shares.heldBytes))
}

// Purge erases entries of some databases, replaced ones too, from the cache's files and from memory. It deletes
// each file that has any, after copying out the rest. It does one file at a time, so the cache goes on taking new entries.
func (c *Cache) Purge(ctx context.Context, purges map[base.DatabaseID]Purge) error {
	if c.disk == nil || len(purges) == 0 {
		return nil
	}
	var segments []*segment
	err := c.disk.onFlusher(ctx, func(w *flusher) error {
		for s := range w.queues.all {
			if slices.ContainsFunc(s.usage, func(u databaseUsage) bool { return purges[u.db] != 0 }) {
				segments = append(segments, s)
			}
		}
		return nil
	})
	for i := 0; i < len(segments) && err == nil; i++ {
		err = c.disk.onFlusher(ctx, func(w *flusher) error { return w.purge(segments[i], purges) })
	}
	return err
}

// onFlusher has the flusher do a chore, between its own tasks.
func (d *disk) onFlusher(ctx context.Context, chore func(*flusher) error) error {
	done := make(chan error, 1)
	select {
	case d.chores <- func(w *flusher) { done <- chore(w) }:
	case <-d.closing:
		return base.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *flusher) purge(s *segment, purges map[base.DatabaseID]Purge) error {
	if err := w.writeSealed(); err != nil { // which makes room in the buffers for what is copied out
		return err
	}
	w.mu.Lock()
	reclaimed := w.segments[s.id] != s
	w.mu.Unlock()
	if reclaimed {
		return nil
	}
	_, all, err := readContents(w.volume, s.file)
	kept := slices.DeleteFunc(slices.Clone(all), func(r record) bool {
		doomed := purges[r.key.DB] == PurgeAll || purges[r.key.DB] == PurgeUnused && !w.takeUses(s, r)
		if doomed {
			w.memory.remove(r.key)
		}
		return doomed
	})
	if err == nil && len(kept) == len(all) {
		return nil
	}
	w.carry(s, kept, s.queue)
	return w.deleteFile(s)
}

// takeUses reports whether a record has been read, from disk or from memory, since that was last asked.
func (w *flusher) takeUses(s *segment, r record) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	p, live := w.liveLocked(s, r)
	if !live {
		return false
	}
	w.index.set(r.key.hash(), p.withUses(0))
	e := w.memory.find(r.key)
	return e != nil && e.uses.Swap(0) > 0 || p.uses() > 0
}
