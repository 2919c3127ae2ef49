package session

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/setting"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// go-mysql-server accepts every sql_mode that MySQL has, and acts on few. Those that would
// change an answer are honoured here, or refused. Package setting classifies the other variables.

var refusedModes = []string{
	sql.NoBackslashEscapes, sql.HighNotPrecedence, sql.NoUnsignedSubtraction, sql.PadCharToFullLength, sql.TimeTruncateFractional,
}

// guardVariables covers SET GLOBAL too.
func guardVariables() {
	setting.Install()
	setting.Report("activate_all_roles_on_login", int8(1))
	setting.Report("automatic_sp_privileges", int8(0))
	setting.Report(sql.SqlModeSessionVar, sql.DefaultSqlMode+","+sql.NoZeroInDate) // Varve cannot hold such dates
	found, _, _ := sql.SystemVariables.GetGlobal(sql.SqlModeSessionVar)
	mode := found.(*sql.MysqlSystemVariable)
	mode.NotifyChanged = func(_ *sql.Context, _ sql.SystemVariableScope, to sql.SystemVarValue) error {
		return checkModes(mode, to.Val)
	}
}

func checkModes(v *sql.MysqlSystemVariable, value any) error {
	modes, err := v.Type.(sql.SetType).BitsToString(value.(uint64))
	for mode := range strings.SplitSeq(modes, ",") {
		if slices.Contains(refusedModes, mode) {
			return sqlerr.Unsupported.New("sql_mode %s is not supported", mode)
		}
	}
	return err
}
