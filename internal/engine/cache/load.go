package cache

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/objstore"
)

// A load is a miss in progress. Its first caller runs it, and others wait. If
// that caller gives up, one of the others starts again with its own context and
// Source, so no work outlives the call that asked for it.
type load struct {
	priority objstore.Priority
	fetching chan struct{} // closed when the load turns to the store
	done     chan struct{} // closed when the fields below are final

	endStall func() // the first caller's, if it has turned to the store

	abandoned bool
	decoded   []byte
	err       error
}

// Get returns an entry from memory, from disk or from src, in that order.
// Callers that miss on the same key share one load. Each of them that has to
// wait for the store reports a base.Stall.
func (c *Cache) Get(ctx context.Context, key Key, class Class, src Source) ([]byte, error) {
	for {
		if decoded, ok := c.Lookup(key); ok {
			return decoded, nil
		}
		l, first := c.join(key, objstore.PriorityOf(ctx))
		if first {
			c.run(ctx, l, key, class, src)
			return l.decoded, l.err
		}
		if err := l.wait(ctx); err != nil {
			return nil, err
		}
		if !l.abandoned {
			return l.decoded, l.err
		}
	}
}

// join never makes a caller wait for a less urgent one, whose request may be
// queued behind a whole warm-up.
func (c *Cache) join(key Key, priority objstore.Priority) (l *load, first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l, ok := c.loads[key]; ok && l.priority <= priority {
		return l, false
	}
	l = &load{priority: priority, fetching: make(chan struct{}), done: make(chan struct{}), abandoned: true}
	c.loads[key] = l
	return l, true
}

func (c *Cache) run(ctx context.Context, l *load, key Key, class Class, src Source) {
	defer func() { // deferred, so that a panic in src does not strand the others
		c.finish(key, l)
		if l.endStall != nil {
			l.endStall() // last, since it may wait
		}
	}()
	l.decoded, l.err = c.read(ctx, l, key, class, src)
	l.abandoned = l.err != nil &&
		(ctx.Err() != nil || errors.Is(l.err, context.Canceled) || errors.Is(l.err, context.DeadlineExceeded))
}

func (c *Cache) read(ctx context.Context, l *load, key Key, class Class, src Source) ([]byte, error) {
	if decoded, ok := c.Lookup(key); ok { // a load ended between our miss and our join
		return decoded, nil
	}
	if decoded, ok := c.readDisk(key, class, src); ok {
		return decoded, nil
	}
	c.trafficOf(key.DB).store.Add(1)
	close(l.fetching)
	l.endStall = base.Stall(ctx)
	stored, err := src.Fetch(ctx)
	if err != nil {
		return nil, err
	}
	decoded, err := src.Decode(stored)
	if err != nil {
		return nil, err
	}
	if class == Point && src.IsDense != nil && src.IsDense(decoded) {
		class = Dense
	}
	c.Put(key, class, stored, decoded)
	return decoded, nil
}

func (c *Cache) readDisk(key Key, class Class, src Source) ([]byte, bool) {
	if c.disk == nil {
		return nil, false
	}
	if c.refresh != nil {
		return c.disk.get(key, Scan, src.Decode)
	}
	decoded, ok := c.disk.get(key, class, src.Decode)
	if ok {
		c.noteUse(key.DB).disk.Add(1)
		c.memory.put(key, class, decoded)
	}
	return decoded, ok
}

func (l *load) wait(ctx context.Context) error {
	fetching := l.fetching
	for {
		select {
		case <-l.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-fetching:
			fetching = nil
			defer base.Stall(ctx)()
		}
	}
}

// Announce says that the caller is about to fetch an entry by other means than Get, such as with its neighbours. Callers of
// Get then wait until end is called, and look again. It returns nil if the entry is cached by now, or is being loaded.
func (c *Cache) Announce(key Key, priority objstore.Priority) (end func()) {
	l, first := c.join(key, priority)
	if !first {
		return nil
	} else if c.Contains(key) {
		c.finish(key, l)
		return nil
	}
	close(l.fetching)
	return func() { c.finish(key, l) }
}

func (c *Cache) finish(key Key, l *load) {
	c.mu.Lock()
	if c.loads[key] == l {
		delete(c.loads, key)
	}
	c.mu.Unlock()
	close(l.done)
}
