package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

func (r *runner) checksForeignKeys() bool {
	return must(r.ctx.GetSessionVariable(r.ctx, "foreign_key_checks")) != int8(0)
}

// defineForeignKeys adds foreign keys, and makes sure that the edit breaks none that has either end in the table.
func (e *edit) defineForeignKeys(clauses []*parse.ForeignKeyClause) {
	t, carried := e.To, len(e.To.ForeignKeys)
	for i := range t.ForeignKeys {
		key := &t.ForeignKeys[i]
		e.keepColumns(errChildColumnNeeded, key, key.Columns)
		t.FollowColumns(e.from, key.Columns)
		if e.isOwn(key.Parent) {
			e.keepColumns(errParentColumnNeeded, key, key.ParentColumns)
			t.FollowColumns(e.from, key.ParentColumns)
		}
	}
	for _, clause := range clauses {
		e.addForeignKey(clause)
	}
	for i := range t.ForeignKeys {
		key := &t.ForeignKeys[i]
		e.checkChild(key, i >= carried)
		if i >= carried {
			e.resolve(key)
			continue
		}
		e.keepIndex(key, key.Columns)
		e.keepValues(key, key.Columns)
		if e.isOwn(key.Parent) {
			e.keepIndex(key, key.ParentColumns)
			e.keepValues(key, key.ParentColumns)
		}
	}
	e.checkChildren()
	slices.SortFunc(t.ForeignKeys, func(a, b catalog.ForeignKey) int { return cmp.Compare(a.Name, b.Name) })
}

func (e *edit) isOwn(table string) bool { return catalog.SameName(table, e.To.Name) }

// described returns a table as it is to be, or nil.
func (e *edit) described(table string) *catalog.Table {
	if e.isOwn(table) {
		return e.To
	}
	return must(e.db.Entry(e.ctx, table)).Table
}

func (e *edit) addForeignKey(clause *parse.ForeignKeyClause) {
	parent := e.qualify(name{Database: cmp.Or(clause.Parent.Database, e.db.Name()), Name: clause.Parent.Name})
	if !system.SameName(parent.Database, e.db.Name()) {
		e.qualify(parent, sql.PrivilegeType_References) // a lack of privileges is the first error
		refuse("Foreign keys between databases are not supported")
	}
	e.authorizeMention(e.db, parent.Name, sql.PrivilegeType_References)
	key := catalog.ForeignKey{
		Name: e.foreignKeyName(clause.Name), Table: e.To.Name, Parent: parent.Name, ParentColumns: slices.Clone(clause.ParentColumns),
		OnUpdate: cmp.Or(clause.OnUpdate, "DEFAULT"), OnDelete: cmp.Or(clause.OnDelete, "DEFAULT"),
	}
	if len(clause.Columns) != len(key.ParentColumns) {
		fail(errUnequalKeys.New("Incorrect foreign key definition for '%s': Key reference and table reference don't match", key.Name))
	} else if key.OnUpdate == "SET DEFAULT" || key.OnDelete == "SET DEFAULT" {
		fail(errCannotAddKey.New("Cannot add foreign key constraint: SET DEFAULT is not supported"))
	}
	ix := catalog.Index{Implicit: true}
	for _, column := range clause.Columns {
		e.addPart(&ix, parse.KeyPart{Column: column})
		key.Columns = append(key.Columns, e.column(column).Name)
	}
	e.addImplicitIndex(clause, ix)
	e.To.ForeignKeys = append(e.To.ForeignKeys, key)
	if e.checksForeignKeys() {
		e.NewForeignKeys = append(e.NewForeignKeys, key.Name)
	}
}

// addImplicitIndex adds none if an index begins with the key's columns. As in MySQL, that of another such key takes the new one's name.
func (e *edit) addImplicitIndex(clause *parse.ForeignKeyClause, ix catalog.Index) {
	name := func() string {
		return e.indexName(clause, cmp.Or(clause.Name, clause.Index), e.withID(ix.Parts[0].Column).Name, nil)
	}
	i := slices.IndexFunc(e.To.Indexes, func(old catalog.Index) bool { return beginsWith(old, ix.Parts) })
	if i < 0 {
		ix.Name = name()
		e.addIndex(ix)
	} else if old := &e.To.Indexes[i]; old.Implicit && len(old.Parts) == len(ix.Parts) {
		old.Name = name()
	}
}

// foreignKeyName returns the given name, or MySQL's for a key that has none. It must be free in the whole database.
func (e *edit) foreignKeyName(given string) string {
	var names []string
	for _, key := range slices.Concat(e.from.ForeignKeys, e.To.ForeignKeys) {
		names = append(names, key.Name)
	}
	named := cmp.Or(given, nextNumbered(e.To.Name+storage.ForeignKeyInfix, names))
	checkName(errIndexName, parse.ForeignKeyObject, named)
	if e.find(parse.ForeignKeyObject, named) >= 0 {
		fail(errDuplicateKeyName.New("Duplicate foreign key constraint name '%s'", named))
	} else if !slices.ContainsFunc(names, func(own string) bool { return strings.EqualFold(own, named) }) {
		check(e.db.CheckForeignKeyName(e.ctx, named))
	}
	return named
}

// indexOn returns an index that begins with some whole columns, or nil. As in InnoDB, the primary key counts as the end of each.
func indexOn(t *catalog.Table, columns []string) *catalog.Index {
	for i, ix := range t.Indexes {
		parts := slices.Clone(ix.Parts)
		if !ix.Unique && !slices.ContainsFunc(slices.Concat(parts, t.Indexes[0].Parts), func(p catalog.Part) bool { return p.Prefix > 0 }) {
			parts = append(parts, slices.DeleteFunc(slices.Clone(t.Indexes[0].Parts), func(p catalog.Part) bool { return ix.Has(p.Column) })...)
		}
		matches := func(p catalog.Part, column string) bool {
			return p.Prefix == 0 && t.ColumnNamed(column) == t.ColumnWithID(p.Column)
		}
		if ix.IsOrdinary() && len(parts) >= len(columns) && slices.EqualFunc(parts[:len(columns)], columns, matches) {
			return &t.Indexes[i]
		}
	}
	return nil
}

// checkChild checks that a key's actions can be done to its own columns.
func (e *edit) checkChild(key *catalog.ForeignKey, isNew bool) {
	setsNull := key.OnUpdate == "SET NULL" || key.OnDelete == "SET NULL"
	for _, column := range key.Columns {
		switch c := e.column(column); {
		case c.Generated != "" && !isNew && e.declared[c.ID] == nil: // release 0.1.0 made the next two kinds, and their tables must be rebuilt
		case c.Virtual:
			fail(errVirtualInKey.New("Foreign key '%s' uses virtual column '%s' which is not supported.", key.Name, c.Name))
		case c.Generated != "" && (setsNull || key.OnUpdate == "CASCADE"):
			fail(errGeneratedKeyAction.New("Cannot define foreign key with SET NULL or ON UPDATE CASCADE clause on a generated column."))
		case setsNull && (!c.Nullable || e.To.Indexes[0].Has(c.ID)):
			fail(errCannotSetNull.New("Column '%s' cannot be NOT NULL: needed in a foreign key constraint '%s' SET NULL", c.Name, key.Name))
		}
	}
}

// resolve checks a new key against its parent. With foreign_key_checks off, that may be made later.
func (e *edit) resolve(key *catalog.ForeignKey) {
	parent := e.described(key.Parent)
	if parent == nil {
		if e.checksForeignKeys() {
			fail(errNoParentTable.New("Failed to open the referenced table '%s'", key.Parent))
		}
		return
	}
	e.checkParent(key, e.To, parent)
	key.Parent, key.Resolved = parent.Name, true
	parent.FollowColumns(parent, key.ParentColumns)
}

func (e *edit) checkParent(key *catalog.ForeignKey, child, parent *catalog.Table) {
	for _, column := range key.ParentColumns {
		if i := parent.ColumnNamed(column); i < 0 {
			fail(errNoParentColumn.New("Failed to add the foreign key constraint. Missing column '%s' for constraint '%s' in the referenced table '%s'", column, key.Name, parent.Name))
		} else if parent.Columns[i].Virtual {
			fail(errVirtualInKey.New("Foreign key '%s' uses virtual column '%s' which is not supported.", key.Name, column))
		}
	}
	e.checkTypes(key, child, parent)
	if indexOn(parent, key.ParentColumns) == nil {
		fail(sqlerr.MissingIndex.New("Failed to add the foreign key constraint. Missing index for constraint '%s' in the referenced table '%s'", key.Name, parent.Name))
	}
}

// families has the types that a foreign key may join to another than themselves.
var families = map[string]string{"CHAR": "VARCHAR", "BINARY": "VARBINARY", "TIMESTAMP": "DATETIME"}

// checkTypes lets collations differ while foreign_key_checks is off. Release 0.1.0 allowed that, and its dumps must load.
func (e *edit) checkTypes(key *catalog.ForeignKey, child, parent *catalog.Table) {
	for i, column := range key.Columns {
		theirs := parent.ColumnNamed(key.ParentColumns[i])
		if theirs < 0 {
			continue
		}
		a, b := child.Columns[child.ColumnNamed(column)].Type, parent.Columns[theirs].Type
		if cmp.Or(families[a.Name], a.Name) != cmp.Or(families[b.Name], b.Name) || a.Collation != b.Collation && a.Members == nil && e.checksForeignKeys() {
			fail(errIncompatibleKey.New("Referencing column '%s' and referenced column '%s' in foreign key constraint '%s' are incompatible.", column, key.ParentColumns[i], key.Name))
		}
	}
}

// checkChildren checks the keys by which other tables refer to this one, or to the name that it is about to take.
func (e *edit) checkChildren() {
	for _, key := range must(e.db.Entry(e.ctx, e.To.Name)).Children {
		child := e.described(key.Table)
		switch key.ParentColumns = slices.Clone(key.ParentColumns); {
		case e.isOwn(key.Table) || child == nil:
		case e.from.Name == "":
			e.checkParent(&key, child, e.To)
		case !slices.ContainsFunc(key.ParentColumns, func(column string) bool { return e.from.ColumnNamed(column) < 0 }):
			e.keepColumns(errParentColumnNeeded, &key, key.ParentColumns)
			e.To.FollowColumns(e.from, key.ParentColumns)
			e.keepIndex(&key, key.ParentColumns)
			e.keepValues(&key, key.ParentColumns)
		}
	}
}

// keepColumns refuses to drop one of a key's columns, which are given by their old names.
func (e *edit) keepColumns(needed sqlerr.Code, key *catalog.ForeignKey, columns []string) {
	for _, column := range columns {
		if e.successor(column) == nil {
			fail(needed.New("Cannot drop column '%s': needed in a foreign key constraint '%s' of table '%s'", column, key.Name, key.Table))
		}
	}
}

// keepIndex refuses to drop the last index that serves one end of a key.
func (e *edit) keepIndex(key *catalog.ForeignKey, columns []string) {
	oldNames := slices.Clone(columns)
	e.from.FollowColumns(e.To, oldNames)
	if had := indexOn(e.from, oldNames); had != nil && indexOn(e.To, columns) == nil {
		fail(errIndexNeeded.New("Cannot drop index '%s': needed in a foreign key constraint '%s'", had.Name, key.Name))
	}
}

// keepValues refuses a new definition of the columns at one end of a key, if it does not suit the other end or
// could change a value. With foreign_key_checks off, the two ends can be changed one after the other.
func (e *edit) keepValues(key *catalog.ForeignKey, columns []string) {
	values := e.changedValues()
	changed := slices.IndexFunc(columns, func(column string) bool { return values[e.column(column).ID] })
	if changed < 0 && !slices.ContainsFunc(columns, e.isRetyped) || !e.checksForeignKeys() {
		return
	}
	parent := e.described(key.Parent)
	if parent == nil {
		return
	}
	e.checkTypes(key, e.described(key.Table), parent)
	if changed >= 0 {
		fail(errKeyColumnChanges.New("Cannot change column '%s': used in a foreign key constraint '%s'", columns[changed], key.Name))
	}
}

// changedValues returns the columns, by ID, whose values the statement may convert, number or compute anew.
func (e *edit) changedValues() map[row.ColumnID]bool {
	changed, readsDifferently := map[row.ColumnID]bool{}, map[row.ColumnID]bool{}
	for _, generated := range []bool{false, true} { // a generated column comes after those generated ones that it reads
		for i := range e.To.Columns {
			now, from := &e.To.Columns[i], e.from.ColumnWithID(e.To.Columns[i].ID)
			if generated != (now.Generated != "") {
				continue
			} else if from < 0 {
				changed[now.ID], readsDifferently[now.ID] = true, true
				continue
			}
			old := &e.from.Columns[from]
			changed[now.ID] = storage.NeedsConversion(old, now) || now.AutoIncrement && !old.AutoIncrement
			if generated {
				changed[now.ID] = storage.ChangesResults(old, now) || e.declared[now.ID] != nil && e.hasNewExpression(now) ||
					slices.ContainsFunc(columnsReadBy(now.Generated), func(read string) bool { return readsDifferently[e.column(read).ID] })
			}
			readsDifferently[now.ID] = changed[now.ID] || storage.ChangesResults(old, now)
		}
	}
	return changed
}
