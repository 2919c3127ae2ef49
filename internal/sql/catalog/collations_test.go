package catalog_test

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
)

func TestCodeWithoutStoredCollationsLosesNoCharacters(t *testing.T) {
	for user, want := range map[sql.CollationID]sql.CollationID{
		sql.Collation_utf8mb4_bin:        sql.Collation_utf8mb4_bin,
		sql.Collation_utf8mb3_general_ci: catalog.DefaultCollation,
		sql.Collation_latin1_swedish_ci:  catalog.DefaultCollation,
	} {
		if got := (catalog.Collations{}).OfLiterals(user); got != want {
			t.Errorf("for a connection in %s, literals are in %s", user.Name(), got.Name())
		}
	}
}
