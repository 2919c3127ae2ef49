package variable

import (
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/system"
)

// shownSystem is where @@read_only and @@super_read_only are read from. go-mysql-server's
// global variables belong to the process, which outside tests has one Engine.
var shownSystem atomic.Pointer[system.Cache]

// ShowReadOnlyFrom makes @@read_only and @@super_read_only show a cluster's settings.
func ShowReadOnlyFrom(cache *system.Cache) { shownSystem.Store(cache) }

// defineReadOnlyVariables computes their values. go-mysql-server then refuses to assign to
// them, so a SET that does not come through package readonly, as in a procedure, is not ignored.
func defineReadOnlyVariables() {
	define := func(name string, isOn func(system.ClusterSettings) bool) {
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Type: types.NewSystemBoolType(name), Default: int8(0),
			ValueFunction: func() (any, error) {
				if cache := shownSystem.Load(); cache != nil && isOn(cache.Last().Cluster) {
					return int8(1), nil
				}
				return int8(0), nil
			},
		}})
	}
	// Both are off by default: see system.ClusterSettings.
	define(parse.ReadOnlyVariable, func(c system.ClusterSettings) bool { return c.ReadOnly })
	define(parse.SuperReadOnlyVariable, func(c system.ClusterSettings) bool { return c.SuperReadOnly })
	sql.SystemVariables = globalsWithReadOnly{&clonedGlobals{SystemVariableRegistry: sql.SystemVariables}}
}

func isReadOnlyVariable(name string) bool {
	return strings.EqualFold(name, parse.ReadOnlyVariable) || strings.EqualFold(name, parse.SuperReadOnlyVariable)
}

// withReadOnly puts the current values in a list for SHOW VARIABLES, which go-mysql-server makes from stored ones.
func withReadOnly(values map[string]any) map[string]any {
	for _, name := range []string{parse.ReadOnlyVariable, parse.SuperReadOnlyVariable} {
		_, values[name], _ = sql.SystemVariables.GetGlobal(name)
	}
	return values
}

type globalsWithReadOnly struct{ sql.SystemVariableRegistry }

func (g globalsWithReadOnly) GetAllGlobalVariables() map[string]any {
	return withReadOnly(g.SystemVariableRegistry.GetAllGlobalVariables())
}
