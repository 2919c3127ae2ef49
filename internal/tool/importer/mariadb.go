package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

var jsonFunction = regexp.MustCompile(`^JSON_(ARRAY(AGG|_APPEND|_INSERT|_INTERSECT)?|COMPACT|CONTAINS(_PATH)?|DEPTH|DETAILED|EQUALS|EXISTS|EXTRACT|INSERT|KEYS|LENGTH|LOOSE|` +
	`MERGE(_PATCH|_PRESERVE)?|NORMALIZE|OBJECT(AGG)?|OVERLAPS|PRETTY|QUERY|QUOTE|REMOVE|REPLACE|SCHEMA_VALID|SEARCH|SET|TABLE|TYPE|UNQUOTE|VALUE)$`)

// CheckMariaDBsJSON fails if a definition from MariaDB calls a JSON function, other than the one that checks each JSON column.
// There they take and give text, so they order keys, spell values and compare results otherwise.
func CheckMariaDBsJSON(definition []parse.Token) error {
	var called []string
	for i := 1; i < len(definition); i++ {
		name := strings.ToUpper(definition[i-1].Text)
		if definition[i].Is("(") && jsonFunction.MatchString(name) && !slices.Contains(called, name) {
			called = append(called, name)
		}
	}
	if called == nil {
		return nil
	}
	return fmt.Errorf("it uses %s, which can answer otherwise in Varve than in MariaDB; --accept-mysql-json gives it MySQL's meaning", strings.Join(called, ", "))
}
