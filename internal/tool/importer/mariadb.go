package importer

import (
	"fmt"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// CheckMariaDBsJSON fails if a definition from MariaDB calls a JSON function, other than the one that checks each JSON column.
// There they take and give text, so they order keys, spell values and compare results otherwise.
func CheckMariaDBsJSON(definition []parse.Token) error {
	var called []string
	for i := 1; i < len(definition); i++ {
		name := strings.ToUpper(definition[i-1].Text)
		if definition[i].Is("(") && strings.HasPrefix(name, "JSON_") && name != "JSON_VALID" && !slices.Contains(called, name) {
			called = append(called, name)
		}
	}
	if called == nil {
		return nil
	}
	return fmt.Errorf("it uses %s, which can answer otherwise in Varve than in MariaDB; --accept-mysql-json gives it MySQL's meaning", strings.Join(called, ", "))
}
