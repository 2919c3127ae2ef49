package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Change is the server's word that it has rounded or cut values to make them fit, as MySQL would have.
type Change struct {
	Place   // of one such row
	Table   string
	Message string // which names the column
}

func (c Change) String() string {
	return fmt.Sprintf("%v: a value was rounded or cut to fit table %s, and others in its column may have been: %s", c.Place, c.Table, c.Message)
}

// changes gathers one Change for each column. Its methods are for any goroutine.
type changes struct {
	mu       sync.Mutex
	all      []Change
	answered map[int64]bool // the chunks, by rowsBefore, whose warnings have been read
	rows     int64          // of those
}

// Changes returns one Change for each column that has any, and the number of rows of which that is not known:
// those that an earlier Import loaded, or whose answer was lost. It is for after Run.
func (im *Import) Changes() (_ []Change, unknownRows int64) {
	return im.changes.all, im.rows.Load() - im.changes.rows
}

// insertWhole sends a chunk, and reads what the server has to say of it.
func (im *Import) insertWhole(ctx context.Context, s *session, c *chunk) error {
	if err := s.insert(ctx, c, len(c.ends)); err != nil {
		return err
	}
	warnings, err := s.QueryContext(ctx, "SHOW WARNINGS")
	if err != nil {
		return err
	}
	defer warnings.Close()
	var found []Change
	for warnings.Next() {
		message, row := "", 1
		if err := warnings.Scan(new(string), new(int), &message); err != nil {
			return err
		}
		fmt.Sscanf(rowNumber.FindString(message), " at row %d", &row)
		found = append(found, Change{c.place(min(max(row, 1), len(c.lines))), c.table, rowNumber.ReplaceAllString(message, "")})
	}
	if warnings.Err() == nil {
		im.changes.add(c, found, im.Changed)
	}
	return warnings.Err()
}

func (l *changes) add(c *chunk, found []Change, tell func(Change)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.answered[c.rowsBefore] {
		l.answered[c.rowsBefore], l.rows = true, l.rows+int64(len(c.ends))
	}
	for _, change := range found {
		if slices.ContainsFunc(l.all, func(known Change) bool { return known.Table == change.Table && known.column() == change.column() }) {
			continue
		}
		l.all = append(l.all, change)
		if tell != nil {
			tell(change)
		}
	}
}

// column is empty if the message names none.
func (c Change) column() string {
	_, name, _ := strings.Cut(c.Message, " for column ")
	return name
}
