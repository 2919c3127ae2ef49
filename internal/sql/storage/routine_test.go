package storage

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
)

func TestOnlyABuildThatEvaluatesNothingIsRoutine(t *testing.T) {
	table := func(c catalog.Column, typ sql.Type) *layout {
		def := &catalog.Table{Columns: []catalog.Column{c}, Checks: make([]catalog.Check, 1)}
		return &layout{def: def, schema: sql.Schema{{Type: typ, Generated: unresolved(c.Generated)}}}
	}
	plain, document := table(catalog.Column{}, types.Text), table(catalog.Column{}, types.JSON)
	stored, virtual := table(catalog.Column{Generated: "f()"}, types.Text), table(catalog.Column{Generated: "f()"}, types.Text)
	virtual.virtualColumns = []int{0}
	withDefault := table(catalog.Column{Default: "(f())"}, types.Text)
	keeps, adds := &reshaper{sources: []int{0}}, &reshaper{sources: []int{-1}}
	for name, c := range map[string]struct {
		build   *build
		routine bool
	}{
		"an index":                       {&build{from: plain, to: plain}, true},
		"an index on a stored result":    {&build{from: stored, to: stored}, true},
		"an index on an expression":      {&build{from: plain, to: virtual}, false},
		"a check":                        {&build{from: plain, to: plain, checksRows: true}, false},
		"a rewrite":                      {&build{from: withDefault, to: withDefault, reshaper: keeps}, true},
		"a rewrite that computes":        {&build{from: stored, to: stored, reshaper: keeps}, false},
		"a rewrite that fills a default": {&build{from: plain, to: withDefault, reshaper: adds}, false},
		"a rewrite to JSON":              {&build{from: plain, to: document, reshaper: keeps}, false},
	} {
		if got := c.build.isRoutine(); got != c.routine {
			t.Errorf("%s: routine is %v", name, got)
		}
	}
}
