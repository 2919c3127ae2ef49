package ddl

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
)

var (
	errNotForFullText     = code(1283, "HY000")
	errExpressionFullText = code(3759, "HY000")
)

// wideCharacterSets have no character of one byte. MySQL finds no words in them.
var wideCharacterSets = []string{"ucs2", "utf16", "utf16le", "utf32"}

// checkFullText fails unless a FULLTEXT index is on stored text of one collation.
func (e *edit) checkFullText(ix catalog.Index) {
	for _, p := range ix.Parts {
		c := e.withID(p.Column)
		switch t := must(c.Type.SQL()); {
		case c.ForIndex:
			fail(errExpressionFullText.New("Fulltext functional index is not supported."))
		case c.Virtual:
			fail(errNotForGenerated.New("'Fulltext index on virtual generated column' is not supported for generated columns."))
		case p.Descending:
			fail(errWrongUsage.New("Incorrect usage of spatial/fulltext/hash index and explicit index order"))
		case !types.IsTextOnly(t) || c.Type.Collation != e.withID(ix.Parts[0].Column).Type.Collation,
			slices.Contains(wideCharacterSets, t.(sql.StringType).CharacterSet().Name()):
			fail(errNotForFullText.New("Column '%s' cannot be part of FULLTEXT index", c.Name))
		}
	}
}
