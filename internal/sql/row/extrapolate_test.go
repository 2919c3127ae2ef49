package row

import (
	"bytes"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/value/field"
)

func TestExtrapolate(t *testing.T) {
	f := Format{{ID: 1, Type: bigint}, {ID: 2, Type: longText}, {ID: 3, Type: bigint}}
	var blobs memoryBlobs
	stored := func(r sql.Row) kv.Value {
		if r == nil {
			return nil
		}
		blobs.data = nil // so that equal rows have equal references
		return mustEncode(t, f, UnboxAll(r), nil, &blobs)
	}
	row := func(a int64, text any, b int64) sql.Row { return sql.Row{a, text, b} }
	large := strings.Repeat("x", field.MaxInlineBytes+1)
	for name, c := range map[string]struct{ before, after, current, want sql.Row }{
		"two counters":          {row(1, "a", 9), row(2, "a", 6), row(63, "a", 1), row(64, "a", -2)},
		"text that stays":       {row(1, "a", 0), row(2, "a", 0), row(5, "renamed", 0), row(6, "renamed", 0)},
		"a large value":         {row(1, large, 0), row(2, large, 0), row(5, large, 0), row(6, large, 0)},
		"text that changes":     {row(1, "a", 0), row(2, "b", 0), row(2, "b", 0), nil},
		"a field that goes":     {row(1, "a", 0), row(2, nil, 0), row(2, "a", 0), nil},
		"a field that has gone": {row(1, "a", 0), row(2, "a", 0), sql.Row{int64(2), "a", nil}, nil},
		"a field that has come": {sql.Row{int64(1), "a", nil}, sql.Row{int64(2), "a", nil}, row(2, "a", 0), nil},
	} {
		if got := Extrapolate(stored(c.before), stored(c.after), stored(c.current)); !bytes.Equal(got, stored(c.want)) {
			t.Errorf("%s: got %x, want %x", name, got, stored(c.want))
		}
	}
}
