// Package setting is the allow-list of system variables.
//
// go-mysql-server defines hundreds of MySQL's variables, lets every one be set, and acts on
// few. An operator who sets general_log or require_secure_transport relies on the effect.
// So the invariant is that a variable can be changed only if table.go says that it is
// honoured, or says why ignoring it is harmless. A variable that the table does not
// know is refused, and a test fails until somebody has classified it.
package setting

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

type treatment int

const (
	refused  treatment = iota // it may be set only to the value that it has
	honoured                  // it has its effect
	harmless                  // it has no effect, and nobody is misled about safety, access or answers
)

// group is some variables that are treated alike, for one reason.
type group struct {
	treatment treatment
	because   string // the client reads it, if a change is refused
	names     string // separated by white space
}

func groupOf(name string) (group, bool) {
	i := slices.IndexFunc(table, func(g group) bool { return slices.Contains(strings.Fields(g.names), name) })
	if i < 0 {
		return group{refused, "it would be ignored", name}, false
	}
	return table[i], true
}

// Install guards the library's variables, for sessions and SET GLOBAL alike. They belong
// to the process, so call it once, when all are defined and before there is a session.
func Install() {
	for name := range sql.SystemVariables.GetAllGlobalVariables() {
		if v := lookUp(name); !v.IsReadOnly() {
			guard(v)
		}
	}
}

// Report makes a variable show what the node really does.
func Report(name string, value any) {
	v := *lookUp(name)
	converted, _, err := v.Type.Convert(sql.NewEmptyContext(), value)
	if err != nil {
		return // the variable's range is narrower than the node's
	}
	v.Default = converted
	guard(&v)
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&v})
}

func lookUp(name string) *sql.MysqlSystemVariable {
	v, _, _ := sql.SystemVariables.GetGlobal(name)
	return v.(*sql.MysqlSystemVariable)
}

func guard(v *sql.MysqlSystemVariable) {
	g, _ := groupOf(v.Name)
	if g.treatment != refused {
		return
	}
	stock := v.Default
	if converted, _, err := v.Type.Convert(sql.NewEmptyContext(), stock); err == nil {
		stock = converted
	}
	v.NotifyChanged = func(_ *sql.Context, _ sql.SystemVariableScope, to sql.SystemVarValue) error {
		return g.check(v.Name, stock, to.Val)
	}
}

func (g group) check(name string, stock, value any) error {
	text := strings.ToLower(fmt.Sprint(value))
	if text == strings.ToLower(fmt.Sprint(stock)) || slices.Contains(synonyms[name], text) {
		return nil
	}
	return sqlerr.Unsupported.New("Changing %s is not supported: %s", name, g.because)
}
