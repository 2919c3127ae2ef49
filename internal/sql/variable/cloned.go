package variable

import (
	"maps"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
)

// clonedGlobals gives a new session a clone of the last one's variables, if no global has changed since. The library would hash each of the hundreds anew.
type clonedGlobals struct {
	sql.SystemVariableRegistry
	changes atomic.Uint64 // that have ended
	last    atomic.Pointer[globalsCopy]
}

type globalsCopy struct {
	changes uint64 // before it was made
	values  map[string]sql.SystemVarValue
}

func (g *clonedGlobals) NewSessionMap() map[string]sql.SystemVarValue {
	last, changes := g.last.Load(), g.changes.Load()
	if last == nil || last.changes != changes {
		last = &globalsCopy{changes, g.SystemVariableRegistry.NewSessionMap()}
		g.last.Store(last)
	}
	return maps.Clone(last.values)
}

func (g *clonedGlobals) AddSystemVariables(added []sql.SystemVariable) {
	defer g.changes.Add(1)
	g.SystemVariableRegistry.AddSystemVariables(added)
}

func (g *clonedGlobals) AssignValues(values map[string]any) error {
	defer g.changes.Add(1)
	return g.SystemVariableRegistry.AssignValues(values)
}

func (g *clonedGlobals) SetGlobal(ctx *sql.Context, name string, value any) error {
	defer g.changes.Add(1)
	return g.SystemVariableRegistry.SetGlobal(ctx, name, value)
}
