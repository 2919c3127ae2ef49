package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/sql/parse"
)

// These limits are MySQL's.
const (
	maxIndexes     = 64
	maxParts       = 16
	maxPrefixBytes = 3072
)

// index returns one that must exist.
func (e *edit) index(named string) *catalog.Index {
	i := e.find(parse.IndexObject, named)
	if i < 0 {
		fail(errUnknownIndex.New("Key '%s' doesn't exist in table '%s'", named, e.To.Name))
	}
	return &e.To.Indexes[i]
}

// dropIndex also drops the columns that hold its expressions. The first index stays, to hold the rows.
func (e *edit) dropIndex(i int) {
	t := e.To
	t.Columns = slices.DeleteFunc(t.Columns, func(c catalog.Column) bool { return c.ForIndex && t.Indexes[i].Has(c.ID) })
	if i == 0 {
		t.Indexes[0].Parts, t.Indexes[0].Comment, t.Indexes[0].Using = nil, "", ""
	} else {
		t.Indexes = slices.Delete(t.Indexes, i, i+1)
	}
}

// carryIndexes makes the indexes that the table had follow its columns, and renames some.
func (e *edit) carryIndexes(renames []*parse.RenameClause) {
	newNames := map[*catalog.Index]string{}
	for _, clause := range renames {
		if clause.Object == parse.IndexObject {
			newNames[e.index(checkIndexName(clause.From))] = checkIndexName(clause.To)
		}
	}
	for ix, named := range newNames {
		ix.Name, ix.Implicit = named, false
	}
	for i := len(e.To.Indexes) - 1; i >= 0; i-- {
		ix := &e.To.Indexes[i]
		for at := range ix.Parts {
			e.replaceDropped(ix, &ix.Parts[at])
		}
		ix.Parts = slices.DeleteFunc(ix.Parts, func(p catalog.Part) bool { return e.withID(p.Column) == nil })
		for at := range ix.Parts {
			e.carryPart(ix, at)
		}
		if len(ix.Parts) == 0 {
			e.dropIndex(i)
		}
	}
}

// replaceDropped keeps an index on a column that the statement drops and adds again, as MySQL does.
func (e *edit) replaceDropped(ix *catalog.Index, p *catalog.Part) {
	if e.withID(p.Column) != nil {
		return
	}
	i := e.find(parse.ColumnObject, e.from.Columns[e.from.ColumnWithID(p.Column)].Name)
	if i >= 0 && e.To.Columns[i].ID > e.from.LastColumn {
		p.Column, p.Prefix = e.To.Columns[i].ID, checkPart(ix, &e.To.Columns[i], p.Prefix)
	}
}

func (e *edit) carryPart(ix *catalog.Index, at int) {
	p, c := &ix.Parts[at], e.withID(ix.Parts[at].Column)
	if c.ForIndex {
		c.Name = hiddenName(ix.Name, at)
		if slices.ContainsFunc(columnsReadBy(c.Generated), e.isRetyped) {
			c.Type = e.typeOfKey(ix.Name, e.bind(must(bind.ParseExpression(c.Generated))), p.Elements != nil)
		}
	} else if e.isRetyped(c.Name) {
		if text, ok := must(c.Type.SQL()).(sql.StringType); !ok || !types.IsTextBlob(text) && int64(p.Prefix) > text.MaxCharacterLength() {
			p.Prefix = 0
		}
		p.Prefix = checkPart(ix, c, p.Prefix)
	}
}

// isRetyped reports whether the statement gives a column that the table had another type.
func (e *edit) isRetyped(column string) bool {
	c := e.column(column)
	old := e.from.ColumnWithID(c.ID)
	return old >= 0 && !(c.Type.Holds(e.from.Columns[old].Type) && e.from.Columns[old].Type.Holds(c.Type))
}

// hiddenName is the name that release 0.1.0 expects of the column for an expression in an index.
func hiddenName(index string, part int) string {
	return fmt.Sprintf("%s%s!%d!0", sql.HiddenSystemColumnPrefix, strings.ToLower(index), part)
}

func checkIndexName(named string) string {
	checkName(errIndexName, parse.IndexObject, named)
	if strings.EqualFold(named, catalog.PrimaryName) {
		fail(errIndexName.New("Incorrect index name '%s'", named))
	}
	return named
}

// freeIndexName is how MySQL names an index that was given no name: a, a_2, a_3.
func (e *edit) freeIndexName(stem string, reserved []*parse.IndexClause) string {
	for n, named := 2, stem; ; n++ {
		if e.To.IndexNamed(named) < 0 && !slices.ContainsFunc(reserved, func(c *parse.IndexClause) bool { return strings.EqualFold(c.Name, named) }) {
			return named
		}
		named = fmt.Sprintf("%.61s_%d", stem, n)
	}
}

func (e *edit) addIndexes(clauses []*parse.IndexClause) {
	for _, clause := range clauses {
		if clause.IfNotExists && e.find(parse.IndexObject, clause.Name) >= 0 {
			e.failUnless(true, errDuplicateIndex.New("Duplicate key name '%s'", clause.Name))
			continue
		}
		ix := catalog.Index{Name: catalog.PrimaryName, Unique: clause.Unique, Using: clause.Using, Invisible: clause.Invisible}
		if clause.FullText {
			ix.FullText = fulltext.Version
		}
		if !clause.Primary {
			ix.Name = e.indexName(clause, clause.Name, e.stemOf(clause.Parts), clauses)
		}
		ix.Comment = checkComment(errLongIndexComment, ix.Name, clause.Comment, 1024)
		for _, part := range clause.Parts {
			e.addPart(&ix, part)
		}
		if primary := &e.To.Indexes[0]; !clause.Primary {
			e.addIndex(ix)
		} else if len(primary.Parts) > 0 {
			fail(errTwoPrimaryKeys.New("Multiple primary key defined"))
		} else {
			ix.ID, ix.Padded, ix.WholeStrings = primary.ID, primary.Padded, primary.WholeStrings
			ix.Counted, ix.Twin = primary.Counted, primary.Twin
			*primary = ix
			e.supersede(ix)
		}
	}
}

func (e *edit) stemOf(parts []parse.KeyPart) string {
	if i := e.find(parse.ColumnObject, parts[0].Column); i >= 0 && !slices.ContainsFunc(parts, func(p parse.KeyPart) bool { return p.Expr != nil }) {
		return e.To.Columns[i].Name
	}
	return "functional_index"
}

// unnamedIndex is one that a clause has made with no name.
type unnamedIndex struct {
	clause parse.Clause
	stem   string
}

// indexName returns the given name, or else one that serves until nameIndexes.
func (e *edit) indexName(clause parse.Clause, given, stem string, reserved []*parse.IndexClause) string {
	named := checkIndexName(cmp.Or(given, e.freeIndexName(stem, reserved)))
	delete(e.unnamed, named)
	if given == "" {
		e.unnamed[named] = unnamedIndex{clause, stem}
	}
	return named
}

// nameIndexes goes by the order of the clauses, as MySQL does, once the indexes that were superseded have given up their names.
func (e *edit) nameIndexes(clauses []parse.Clause) {
	made, stems := map[parse.Clause]*catalog.Index{}, map[parse.Clause]string{}
	for i := range e.To.Indexes {
		ix := &e.To.Indexes[i]
		if by, unnamed := e.unnamed[ix.Name]; unnamed {
			made[by.clause], stems[by.clause], ix.Name = ix, by.stem, ""
		}
	}
	for _, clause := range clauses {
		ix := made[clause]
		if ix == nil {
			continue
		}
		ix.Name = e.freeIndexName(stems[clause], nil)
		for at, p := range ix.Parts {
			if c := e.withID(p.Column); c.ForIndex {
				c.Name = hiddenName(ix.Name, at)
			}
		}
	}
}

func (e *edit) addIndex(ix catalog.Index) {
	if len(e.To.Indexes) > maxIndexes {
		fail(errTooManyIndexes.New("Too many keys specified; max %d keys allowed", maxIndexes))
	}
	e.supersede(ix)
	e.To.Indexes = append(e.To.Indexes, ix)
}

// supersede drops the indexes that were made for foreign keys which a new one serves. MySQL does
// so, and tools that copy a schema count on it. Release 0.1.0 marked such an index only by its name.
func (e *edit) supersede(by catalog.Index) {
	e.To.Indexes = slices.DeleteFunc(e.To.Indexes, func(old catalog.Index) bool {
		implicit := old.Implicit || !old.Unique && strings.EqualFold(old.Name, by.Name) && e.find(parse.ForeignKeyObject, old.Name) >= 0
		return implicit && beginsWith(by, old.Parts)
	})
}

// beginsWith reports whether an index can take the place of the one that a foreign key would be given. As in MySQL, a DESC part cannot.
func beginsWith(ix catalog.Index, parts []catalog.Part) bool {
	same := func(a, b catalog.Part) bool {
		return a.Column == b.Column && a.Prefix == b.Prefix && a.Descending == b.Descending
	}
	return ix.IsOrdinary() && len(ix.Parts) >= len(parts) && slices.EqualFunc(ix.Parts[:len(parts)], parts, same)
}

func (e *edit) addPart(ix *catalog.Index, part parse.KeyPart) {
	var c *catalog.Column
	elements := e.cutArrayCast(ix, &part)
	switch i := e.find(parse.ColumnObject, part.Column); {
	case len(ix.Parts) == maxParts:
		fail(errTooManyParts.New("Too many key parts specified; max %d parts allowed", maxParts))
	case part.Expr != nil:
		c = e.addKeyExpression(ix, part.Expr, elements != nil)
	case i < 0:
		fail(errNoKeyColumn.New("Key column '%s' doesn't exist in table", part.Column))
	case ix.Has(e.To.Columns[i].ID):
		fail(errDuplicateColumn.New("Duplicate column name '%s'", part.Column))
	default:
		c = &e.To.Columns[i]
	}
	ix.Parts = append(ix.Parts, catalog.Part{Column: c.ID, Prefix: checkPart(ix, c, part.Prefix), Elements: elements, Descending: part.Descending})
}

// addKeyExpression adds the hidden virtual column that stands for an expression, as MySQL does.
func (e *edit) addKeyExpression(ix *catalog.Index, ast sqlparser.Expr, isArray bool) *catalog.Column {
	if ix.Name == catalog.PrimaryName {
		fail(errExpressionPrimary.New("The primary key cannot be a functional index"))
	}
	text, bound := e.expression(inIndex, ix.Name, ast)
	if _, isColumn := bound.(*expr.Column); isColumn && !isArray {
		fail(errExpressionIsColumn.New("Functional index on a column is not allowed. Consider using a regular index instead."))
	}
	e.checkReads(inIndex, ix.Name, text, len(e.To.Columns))
	return e.addColumn(catalog.Column{
		Name: hiddenName(ix.Name, len(ix.Parts)), Type: e.typeOfKey(ix.Name, bound, isArray), Generated: "(" + text + ")", Nullable: true, Virtual: true, ForIndex: true,
	})
}

func (e *edit) typeOfKey(index string, bound expr.Expr, isArray bool) catalog.Type {
	if isArray {
		return e.typeOfArray(index, bound)
	}
	t := expr.Shown(bound).Type()
	if types.IsJSON(t) || types.IsGeometry(t) {
		fail(errJSONExpression.New("Cannot create functional index '%s' on a function that returns a JSON or GEOMETRY value.", index))
	}
	return e.typeOfValue(t)
}

// checkPart returns the prefix to store, which is 0 if it is the whole column.
func checkPart(ix *catalog.Index, c *catalog.Column, prefix int) int {
	t := must(c.Type.SQL())
	text, isString := t.(sql.StringType)
	switch {
	case types.IsJSON(t) && !c.ForIndex: // or it is the array of a multi-valued index
		fail(errJSONInIndex.New("JSON column '%s' supports indexing only via generated columns on a specified JSON path.", c.Name))
	case ix.FullText != 0:
		return 0
	case prefix == 0 && types.IsTextBlob(t) && !c.ForIndex && (!ix.Unique || ix.Name == catalog.PrimaryName): // MariaDB too lets a unique one be whole
		fail(errNeedsPrefix.New("BLOB/TEXT column '%s' used in key specification without a key length", c.Name))
	case prefix == 0:
	case !isString || !types.IsTextBlob(t) && int64(prefix) > text.MaxCharacterLength():
		fail(errWrongPrefix.New("Incorrect prefix key; the used key part isn't a string, or the used length is longer than the key part"))
	case !types.IsTextBlob(t) && int64(prefix) == text.MaxCharacterLength():
		return 0
	case int64(prefix)*text.CharacterSet().MaxLength() > maxPrefixBytes:
		fail(errLongKey.New("Specified key was too long; max key length is %d bytes", maxPrefixBytes))
	}
	return prefix
}

// checkIndexes checks the rules that span the table's indexes, and makes the primary key NOT NULL.
func (e *edit) checkIndexes() {
	t := e.To
	for i, ix := range t.Indexes {
		if t.IndexNamed(ix.Name) != i {
			fail(errDuplicateIndex.New("Duplicate key name '%s'", ix.Name))
		} else if ix.FullText != 0 {
			e.checkFullText(ix)
		}
	}
	if t.Indexes[0].Invisible {
		fail(errInvisiblePrimary.New("A primary key index cannot be invisible"))
	}
	for _, p := range t.Indexes[0].Parts {
		c := e.withID(p.Column)
		if declared := e.declared[c.ID]; declared != nil && (declared.Null || c.Default == "NULL") {
			fail(errNullInPrimaryKey.New("All parts of a PRIMARY KEY must be NOT NULL; if you need NULL in a key, use UNIQUE instead"))
		} else if c.Virtual {
			fail(errNotForGenerated.New("'Defining a virtual generated column as primary key' is not supported for generated columns."))
		}
		c.Nullable = false
		if c.Default == "NULL" {
			c.Default = ""
		}
	}
	e.refuseWideRows() // only now is it known which columns may be NULL
}
