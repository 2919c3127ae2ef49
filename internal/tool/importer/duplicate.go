package importer

import (
	"context"
	"errors"
	"regexp"
	"strconv"
	"sync/atomic"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/catalog"
)

// duplicate is the server's report of two rows with one key, which it finds only as it sorts them.
type duplicate struct {
	table string
	error
}

var origins = regexp.MustCompile(`(?s)^(.*) \(row (\d+) of chunk (\d+), and row (\d+) of chunk (\d+)\)$`)

// locateDuplicate turns a *duplicate into a *BadInput, by reading the input again as far as the two rows.
func (im *Import) locateDuplicate(ctx context.Context, err error) error {
	d, ok := errors.AsType[*duplicate](err)
	if !ok {
		return err
	}
	answer, _ := errors.AsType[*mysql.MySQLError](d.error)
	match := origins.FindStringSubmatch(answer.Message)
	if match == nil {
		return answer
	}
	finder := rowFinder{table: d.table}
	for i := range finder.wanted {
		finder.wanted[i].row, _ = strconv.Atoi(match[2+2*i])
		finder.wanted[i].chunk, _ = strconv.Atoi(match[3+2*i])
	}
	if _, err := im.readAll(ctx, &finder, new(atomic.Int64)); err != errFound {
		return errors.Join(answer, err)
	}
	return badInput(finder.found[1], "%s, which the row at %v has too (error %d)", match[1], finder.found[0], answer.Number)
}

var errFound = errors.New("found")

// rowFinder is a consumer that looks for two rows of a table, the second of which is not before the first.
type rowFinder struct {
	strict
	table  string
	chunks int // of the table, so far
	wanted [2]struct{ chunk, row int }
	found  [2]Place
}

func (*rowFinder) beginFile(file) {}

func (*rowFinder) statement(statement) error { return nil }

func (f *rowFinder) chunk(c *chunk) error {
	if !catalog.SameName(c.table, f.table) {
		return nil
	}
	for i, w := range f.wanted {
		if w.chunk == f.chunks && 1 <= w.row && w.row <= len(c.lines) {
			f.found[i] = c.place(w.row)
		}
	}
	f.chunks++
	if f.found[1] != (Place{}) {
		return errFound
	}
	return nil
}
