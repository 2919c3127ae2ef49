package variable

import (
	"cmp"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Global is one assignment of a SET GLOBAL.
type Global struct {
	Name      string // of a variable that exists, in lower case
	Value     any
	ToDefault bool // in place of a Value: each node goes back to its own
}

// notForTheCluster says why a variable cannot be set for every client at once.
var notForTheCluster = map[string]string{
	durableReadsVariable: "it can show a client commits that are then lost, so each session must ask for it",
	pipelineVariable:     "it can show a client writes that never commit; choose it in a session, or for a database with varve hot-rows",
	importChunkVariable:  "it is a step of one session's import",
}

// dumpedGTIDs is set by MySQL's dumps. It is about the server that was dumped, and is not kept.
const dumpedGTIDs = "gtid_purged"

var errSessionOnly = sqlerr.Code{Number: 1228, State: "HY000"}

// AddTo checks an assignment, and makes it part of a change.
func (g Global) AddTo(ctx *sql.Context, change system.GlobalsChange) error {
	v, current, _ := sql.SystemVariables.GetGlobal(g.Name)
	switch why, refused := notForTheCluster[g.Name]; {
	case v.IsReadOnly(): // which MySQL says before it looks at the scope
		return sql.ErrSystemVariableReadOnly.New(g.Name)
	case refused:
		return errSessionOnly.New("Variable '%s' is a SESSION variable and can't be used with SET GLOBAL: %s", g.Name, why)
	case g.Name == dumpedGTIDs:
		return nil
	case g.ToDefault:
		change[g.Name] = nil
		_, err := v.SetValue(ctx, current, true) // which checks the scope
		return err
	}
	converted, err := v.SetValue(ctx, spelledOut(ctx, g.Name, g.Value), true) // which sets nothing
	if err == nil && converted.Val == nil {                                   // which has no text to be stored as
		err = sql.ErrInvalidSystemVariableValue.New(g.Name, "NULL")
	} else if err == nil {
		err = CheckSystem(g.Name, converted.Val)
	}
	if err != nil {
		return err
	}
	text, err := textOf(v.GetType(), converted.Val)
	change[g.Name] = &text
	return err
}

// textOf returns a value as a client would write it.
func textOf(t sql.Type, value any) (string, error) {
	switch t := t.(type) {
	case types.SystemBoolType:
		return map[any]string{int8(0): "OFF", int8(1): "ON"}[value], nil
	case sql.SetType:
		return t.BitsToString(value.(uint64))
	}
	return fmt.Sprint(value), nil
}

// Globals keeps go-mysql-server's global variables, from which every session starts, equal to those in the system database.
type Globals struct {
	system  *system.Cache
	log     *slog.Logger
	adopted atomic.Pointer[system.State] // stored under overridden's lock
}

// overridden has the values that variables had before a stored one took their place. Like them, it belongs to the process.
var overridden = struct {
	sync.Mutex
	values map[string]any
}{values: map[string]any{}}

// NewGlobals returns those of a cluster.
func NewGlobals(cache *system.Cache, log *slog.Logger) *Globals {
	g := &Globals{system: cache, log: log}
	g.adopted.Store(&system.State{})
	return g
}

// Store makes a change durable. When it returns, no node starts a session or a statement without it.
func (g *Globals) Store(ctx *sql.Context, globals system.GlobalsChange) error {
	defer g.Adopt()
	err := g.system.Update(ctx, func(state *system.State) (system.Change, error) {
		return system.Change{Globals: globals}, state.ClusterVersion().Require(version.Release030, "SET GLOBAL")
	})
	for name, text := range globals {
		if err == nil {
			g.log.Info("a global variable is set", "variable", name, "value", *cmp.Or(text, new("DEFAULT")), "user", ctx.Client().User)
		}
	}
	return err
}

// Adopt takes the values in this node's copy of the system database.
func (g *Globals) Adopt() {
	if g.adopted.Load() == g.system.Last() {
		return
	}
	overridden.Lock()
	defer overridden.Unlock()
	before, state := g.adopted.Load().Globals, g.system.Last()
	for name := range before {
		if _, kept := state.Globals[name]; !kept {
			g.report(name, sql.SystemVariables.AssignValues(map[string]any{name: overridden.values[name]}))
		}
	}
	for name, text := range state.Globals {
		if was, had := before[name]; !had || was != text {
			g.report(name, overrideLocked(name, text))
		}
	}
	g.adopted.Store(state)
}

// report goes on without a value that another build stored, and this one refuses. To stop would leave no way to remove it.
func (g *Globals) report(name string, err error) {
	if err != nil {
		g.log.Error("a stored global variable is not in force on this node", "variable", name, "err", err)
	}
}

func overrideLocked(name, text string) error {
	_, own, known := sql.SystemVariables.GetGlobal(name)
	if !known {
		return sql.ErrUnknownSystemVariable.New(name)
	}
	if _, kept := overridden.values[name]; !kept {
		overridden.values[name] = own
	}
	var value any = text
	_, isText := own.(string)
	if number, err := strconv.ParseUint(text, 10, 64); err == nil && !isText { // the library's unsigned types take no text
		value = number
	}
	return sql.SystemVariables.AssignValues(map[string]any{name: value})
}
