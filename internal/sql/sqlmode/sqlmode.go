// Package sqlmode spells out values of sql_mode, which are upper-case names joined by commas.
//
// Invariant: in a session's or a routine's mode, every name that has an effect is present. So code asks for one name.
package sqlmode

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
)

// NoZeroDate is a name for which the library has no constant.
const NoZeroDate = "NO_ZERO_DATE"

// Default is MySQL's, but for NoZeroDate.
const Default = sql.ErrorForDivisionByZero + "," + EarlierDefault

// EarlierDefault is how release 0.2.0 spelled the same.
const EarlierDefault = "NO_ENGINE_SUBSTITUTION,NO_ZERO_IN_DATE,ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES"

// combinations are the names that stand for several.
var combinations = map[string][]string{
	sql.ANSI:        {sql.RealAsFloat, sql.PipesAsConcat, sql.ANSIQuotes, sql.IgnoreSpace, sql.OnlyFullGroupBy},
	sql.Traditional: {sql.StrictTransTables, sql.StrictAllTables, sql.NoZeroInDate, NoZeroDate, sql.ErrorForDivisionByZero, sql.NoEngineSubstitution},
}

// Expand adds the names that ANSI and TRADITIONAL stand for, as MySQL does. Clients search and edit @@sql_mode as text.
func Expand(mode string) string {
	for name, parts := range combinations {
		mode = imply(mode, name, parts...)
	}
	return mode
}

// FromEarlier returns the mode that means what one of release 0.2.0 or earlier did.
// There, NO_ENGINE_SUBSTITUTION also had the effect of ERROR_FOR_DIVISION_BY_ZERO, which the default lacked.
func FromEarlier(mode string) string {
	return imply(Expand(mode), sql.NoEngineSubstitution, sql.ErrorForDivisionByZero)
}

// AsEarlier gives the default as release 0.2.0 spelled it. Different modes give different texts.
func AsEarlier(mode string) string {
	if mode == Default {
		return EarlierDefault
	} else if strings.Contains(mode, sql.NoEngineSubstitution) && !strings.Contains(mode, sql.ErrorForDivisionByZero) {
		return mode + " alone" // which that release could not say
	}
	return mode
}

func imply(mode, name string, implied ...string) string {
	names := strings.Split(mode, ",")
	if !slices.Contains(names, name) {
		return mode
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(append(names, implied...)))), ",")
}
