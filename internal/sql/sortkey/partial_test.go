package sortkey

import (
	"bytes"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/partial"
	"github.com/varvedb/varve/internal/sql/value/keypart"
)

func TestPartialDatesKeepTheirKeys(t *testing.T) {
	c, _ := For(types.Date)
	next := time.Date(1961, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	for before, date := range map[int64]time.Time{33: partial.Date(1961, 0, 0), 2: partial.Date(1961, 0, 31), 1: partial.Date(1961, 1, 0)} {
		if key, err := c.Append(t.Context(), nil, date, 0); err != nil || !bytes.Equal(key, keypart.AppendInt(nil, next-before)) {
			t.Errorf("%d microseconds before 1961: %x, %v", before, key, err)
		}
	}
}
