package fernleaf

import (
	"context"
	"time"
)

// shelvesRead is small, and they are far apart, since a range warms the cache for its neighbours.
const shelvesRead = 5

// scan reads a few shelves of the archive through its index, and then all of it.
func (r *run) scan(ctx context.Context, report *Report) error {
	t := r.tenants[0]
	// Opening the database is no part of a scan.
	if err := r.retry(ctx, t.pool, func(c *conn) error { return r.readNotes(c, 1) }); err != nil {
		return err
	}
	for i := range int64(shelvesRead) {
		shelf, start := (2*i+1)*r.shelves()/(2*shelvesRead), time.Now()
		if err := r.retry(ctx, t.pool, func(c *conn) error { return r.readShelf(c, shelf) }); err != nil {
			return err
		}
		report.IndexRangesMs = append(report.IndexRangesMs, milliseconds(time.Since(start)))
	}
	start := time.Now()
	err := r.retry(ctx, t.pool, r.readArchive)
	report.Scan = newThroughput(r.ArchiveRows, r.ArchiveRows*notesBytes, time.Since(start))
	return err
}

func (r *run) readShelf(c *conn, shelf int64) error {
	var id int64
	var notes string
	n, err := c.each("SELECT id, notes FROM archive WHERE shelf = ?", []any{shelf}, []any{&id, &notes}, func() error {
		if id%r.shelves() != shelf {
			return wrong("row %d is not on shelf %d", id, shelf)
		}
		return r.checkNotes(id, notes)
	})
	want := r.ArchiveRows / r.shelves()
	if shelf != 0 && shelf <= r.ArchiveRows%r.shelves() {
		want++
	}
	if err == nil && n != want {
		return wrong("shelf %d has %d rows, not %d", shelf, n, want)
	}
	return err
}

func (r *run) readArchive(c *conn) error {
	var rows, size float64
	_, err := c.each("SELECT COUNT(*), SUM(LENGTH(notes)) FROM archive", nil, []any{&rows, &size}, func() error { return nil })
	if err == nil && (int64(rows) != r.ArchiveRows || int64(size) != r.ArchiveRows*notesBytes) {
		return wrong("the archive has %.0f rows and %.0f bytes of notes", rows, size)
	}
	return err
}
