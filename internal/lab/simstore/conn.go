package simstore

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/objstore"
)

// Conn is a Store as one client sees it: an objstore.Bucket, with the few extra
// requests that an S3 service needs. It keeps no argument after a call returns.
type Conn struct {
	store  *Store
	client string
}

// Connect returns the store as the named client sees it.
func (s *Store) Connect(client string) *Conn { return &Conn{s, client} }

// Object is the reply to a read.
type Object struct {
	objstore.Entry        // of the whole object
	Data           []byte // the part that was asked for
}

// Create implements objstore.Bucket.
func (c *Conn) Create(ctx context.Context, name string, data []byte) error {
	_, err := c.Put(ctx, name, data, true)
	return err
}

// Put stores an object. Unless ifAbsent is set, it overwrites.
func (c *Conn) Put(ctx context.Context, name string, data []byte, ifAbsent bool) (objstore.Entry, error) {
	r := c.newRequest(opPut, name, 0)
	r.upload, r.conditional = len(data), ifAbsent
	r.detach = func() { data = bytes.Clone(data) }
	mayReplace := !ifAbsent || r.faults.IgnoreConditions
	if !mayReplace && r.faults.RacyCreates {
		r.arrived = func() {
			old, err := c.store.stat(name)
			mayReplace = old == nil && err == nil
		}
	}
	ageing := r.drawAgeing()
	var written objstore.Entry
	if err := r.send(ctx, func() (err error) {
		written, err = c.store.put(name, data, mayReplace, ageing)
		return err
	}); err != nil {
		return objstore.Entry{}, err
	}
	return written, nil
}

// Get implements objstore.Bucket. A truncated body comes with no error.
func (c *Conn) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	if err := checkRange(part); err != nil {
		return nil, err
	}
	object, err := c.Read(ctx, name, part.Offset, func(size int64) (offset, length int64) { return clamp(part, size) })
	return object.Data, err
}

// Read is Get for a part that depends on the object's size, and may be empty.
// Reads of one name share a sequence of fates if they have the same tag.
func (c *Conn) Read(ctx context.Context, name string, tag int64, part func(size int64) (offset, length int64)) (Object, error) {
	r := c.newRequest(opGet, name, tag)
	var object Object
	if err := r.send(ctx, func() (err error) {
		object, err = r.read(part)
		object.Data = r.spoil(object.Data)
		r.download = len(object.Data)
		return err
	}); err != nil {
		return Object{}, err
	}
	return object, nil
}

// List implements objstore.Bucket.
func (c *Conn) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	page, err := c.Browse(ctx, prefix, "", after, pageSize(limit))
	return page.Objects, err
}

// Page is the reply to Browse.
type Page struct {
	Objects     []objstore.Entry
	Directories []string
	// Next is where to go on from, or empty at the end.
	Next string
}

// Browse is List, except that names with the delimiter after the prefix are
// rolled up into directories.
func (c *Conn) Browse(ctx context.Context, prefix, delimiter, after string, limit int) (Page, error) {
	r := c.newRequest(opList, prefix, 0)
	var page Page
	if err := r.send(ctx, func() (err error) {
		page, err = r.browse(prefix, delimiter, after, limit)
		return err
	}); err != nil {
		return Page{}, err
	}
	if r.faults.UnorderedListings {
		slices.Reverse(page.Objects)
	}
	return page, nil
}

func (r *request) browse(prefix, delimiter, after string, limit int) (page Page, err error) {
	directoryOf := func(name string) (string, bool) {
		rest, under := strings.CutPrefix(name, prefix)
		head, _, nested := strings.Cut(rest, delimiter)
		if delimiter == "" || !under || !nested {
			return name, false
		}
		return prefix + head + delimiter, true
	}
	batch := limit + 1 // one more shows whether the listing goes on
	if delimiter != "" {
		batch = 1 // any entry may start a directory, whose rest is skipped
	}
	for last := ""; ; {
		if directory, ok := directoryOf(after); ok {
			after = directory + "\xff" // no UTF-8 name has this byte
		}
		entries, err := r.list(prefix, after, batch)
		if err != nil {
			return Page{}, err
		}
		for _, entry := range entries {
			if len(page.Objects)+len(page.Directories) == limit {
				page.Next = last
				return page, nil
			}
			var isDirectory bool
			if last, isDirectory = directoryOf(entry.Name); isDirectory {
				page.Directories = append(page.Directories, last)
			} else {
				page.Objects = append(page.Objects, entry)
			}
		}
		if len(entries) < batch {
			return page, nil
		}
		after = last
	}
}

// Delete implements objstore.Bucket. The batch has one fate, and counts against
// the directory and the kind of its first name.
func (c *Conn) Delete(ctx context.Context, names []string) error {
	if err := checkBatch(names); err != nil || len(names) == 0 {
		return err
	}
	r := c.newRequest(opDelete, names[0], 0)
	r.detach = func() { names = slices.Clone(names) }
	ageing := r.drawAgeing()
	r.names = len(names)
	if share := r.faults.FailedDeletes; share > 0 {
		names = slices.DeleteFunc(slices.Clone(names), func(string) bool { return r.suffers(share, "failed-deletes") })
	}
	return r.send(ctx, func() error {
		deleted := map[string]bool{}
		for _, name := range names {
			if err := c.store.delete(name, ageing); err != nil {
				return fmt.Errorf("delete %s: %w", name, err)
			}
			deleted[name] = true
		}
		if len(names) < r.names {
			return &objstore.PartialDeleteError{Deleted: deleted, Err: objstore.ErrThrottled}
		}
		return nil
	})
}
