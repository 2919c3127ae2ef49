package system

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base"
)

// The change from the first holder to the second was interrupted,
// so its bound is still generous when the name passes from the second to the third.
func TestAnAmbiguousTimeNamesEveryDatabaseThatMayHaveCommitted(t *testing.T) {
	first, second, third := Database{"shop", base.DatabaseID{1}}, Database{"shop", base.DatabaseID{2}}, Database{"shop", base.DatabaseID{3}}
	row := func(key []byte, v any) Row { return Row{Key: key, Value: encode(v).Data()} }
	rows := []Row{row(nameKey("shop"), third)}
	for _, f := range []Former{{Database: first, Turn: 1, Succeeded: 100, Until: 5000}, {Database: second, Turn: 2, Succeeded: 200, Until: 210}} {
		rows = append(rows, row(idKey(tombstoneTag, f.ID), Tombstone{Database: f.Database, Stage: Dropped}), row(formerKey(f), f))
	}
	state := newState()
	if err := state.apply(rows...); err != nil {
		t.Fatal(err)
	}
	_, err := state.Holder("shop", 210)
	for _, d := range []Database{first, second, third} {
		if err == nil || !strings.Contains(err.Error(), d.ID.String()) {
			t.Errorf("%v may have committed under the name, which gives: %v", d.ID, err)
		}
	}
}
