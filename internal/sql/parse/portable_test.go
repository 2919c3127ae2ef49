package parse

import (
	"errors"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

func TestTheFirstRowsOfAForwardedInsertWaitForRoom(t *testing.T) {
	row := "(" + strings.Repeat("1,", 5000) + "1)"
	st, _ := Abridge("insert into t values "+row+", "+row+", "+row, sqlparser.ParserOptions{})
	full := errors.New("no room")
	if _, err := NewCache(1<<20).Decode(st.Append(nil), func(int64) error { return full }); !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
}
