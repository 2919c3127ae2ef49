package describe

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// This file has the listings of databases, tables, columns, indexes and constraints.

// theCatalog is the name of the only catalog, which SQL puts above databases.
const theCatalog = "def"

var schemata = &listing{
	columns: columns("CATALOG_NAME SCHEMA_NAME DEFAULT_CHARACTER_SET_NAME DEFAULT_COLLATION_NAME SQL_PATH DEFAULT_ENCRYPTION"),
	closed:  []string{"CATALOG_NAME", "SCHEMA_NAME", "SQL_PATH", "DEFAULT_ENCRYPTION"},
	ofDatabase: func(d *database) ([]row, error) {
		collation, err := d.collation()
		known := d.stored != nil || isSystem(d.name) // SHOW DATABASES is a privilege to list a database, not to open it
		return []row{{theCatalog, d.name, when(known, collation.CharacterSet().Name()), when(known, collation.Name()), nil, "NO"}}, err
	},
}

var tables = &listing{
	columns: columns(`TABLE_CATALOG TABLE_SCHEMA TABLE_NAME TABLE_TYPE ENGINE VERSION:int ROW_FORMAT TABLE_ROWS:uint AVG_ROW_LENGTH:uint
		DATA_LENGTH:uint MAX_DATA_LENGTH:uint INDEX_LENGTH:uint DATA_FREE:uint AUTO_INCREMENT:uint CREATE_TIME:time UPDATE_TIME:time
		CHECK_TIME:time TABLE_COLLATION CHECKSUM:int CREATE_OPTIONS TABLE_COMMENT:text`),
	ofObject: func(o *object) (_ []row, err error) {
		if o.Table == nil {
			kind := choose(o.View != nil, "VIEW", choose(o.in.name == informationSchema, "SYSTEM VIEW", "BASE TABLE"))
			return []row{slices.Concat(row{theCatalog, o.in.name, o.name, kind}, make(row, 16), row{choose(o.View != nil, "VIEW", "")})}, nil
		}
		def, wants := o.Table.Stored(), o.in.wants
		var rows, bytes, next, none uint64
		if wants("TABLE_ROWS") || wants("AVG_ROW_LENGTH") || wants("DATA_LENGTH") {
			rows, bytes, err = o.Table.Size(o.in.ctx)
		}
		if wants("AUTO_INCREMENT") && err == nil {
			next, err = o.Table.NextAutoIncrement(o.in.ctx)
		}
		return []row{{theCatalog, o.in.name, o.name, "BASE TABLE", "InnoDB", 10, "Dynamic", rows, bytes / max(rows, 1),
			bytes, none, none, none, orNull(next), nil, nil,
			nil, def.Collation, nil, strings.Replace(def.Options, "ROW_FORMAT", "row_format", 1), def.Comment}}, err
	},
}

var tableColumns = &listing{
	columns: columns(`TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME ORDINAL_POSITION:int COLUMN_DEFAULT:text IS_NULLABLE DATA_TYPE
		CHARACTER_MAXIMUM_LENGTH:int CHARACTER_OCTET_LENGTH:int NUMERIC_PRECISION:int NUMERIC_SCALE:int DATETIME_PRECISION:int
		CHARACTER_SET_NAME COLLATION_NAME COLUMN_TYPE:text COLUMN_KEY EXTRA PRIVILEGES COLUMN_COMMENT:text GENERATION_EXPRESSION:text SRS_ID:int`),
	ofObject: func(o *object) (rows []row, _ error) {
		var privileges []string
		for _, p := range columnPrivileges {
			if o.allows(p) {
				privileges = append(privileges, strings.ToLower(p.String()))
			}
		}
		if privileges == nil {
			return nil, nil
		}
		all, err := o.columns()
		for i, c := range all {
			var value, srid any
			if o.in.wants("COLUMN_DEFAULT") && err == nil {
				value, err = c.listedDefault(o.in.ctx)
			}
			if c.Type.SRID != nil {
				srid = int(*c.Type.SRID)
			}
			rows = append(rows, slices.Concat(
				row{theCatalog, o.in.name, o.name, c.Name, i + 1, value, yesOrNo(c.Nullable)}, c.typeValues(),
				row{choose(o.Table != nil, c.key(), ""), c.extra(o.in.ctx.Query()), strings.Join(privileges, ","), c.Comment, unenclosed(parse.WithIntroducers(c.Generated)), srid}))
		}
		return rows, o.passOverInvalid(err)
	},
}

// typeValues returns the values from DATA_TYPE to COLUMN_TYPE.
func (c column) typeValues() row {
	characters, bytes := c.length()
	precision, scale := c.digits()
	return row{c.dataType(), when(bytes >= 0, characters), when(bytes >= 0, bytes), when(precision >= 0, precision), when(scale >= 0, scale),
		when(c.fractionDigits() >= 0, c.fractionDigits()),
		when(c.isText(), c.collation().CharacterSet().Name()), when(c.isText(), c.collation().Name()), c.declaration()}
}

var geometryColumns = &listing{
	columns: columns("TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME SRS_NAME SRS_ID:int GEOMETRY_TYPE_NAME"),
	ofObject: ofTables(func(o *object, _ *catalog.Table) (rows []row, _ error) {
		all, err := o.columns()
		for _, c := range all {
			if c.t.Type() == sqltypes.Geometry {
				srid, defined := c.t.(sql.SpatialColumnType).GetSpatialTypeSRID()
				rows = append(rows, row{theCatalog, o.in.name, o.name, c.Name, nil, when(defined, int(srid)), c.dataType()})
			}
		}
		return rows, err
	}),
}

var statistics = &listing{
	columns: columns(`TABLE_CATALOG TABLE_SCHEMA TABLE_NAME NON_UNIQUE:int INDEX_SCHEMA INDEX_NAME SEQ_IN_INDEX:int COLUMN_NAME COLLATION
		CARDINALITY:uint SUB_PART:int PACKED NULLABLE INDEX_TYPE COMMENT INDEX_COMMENT:text IS_VISIBLE EXPRESSION:text`),
	ofObject: ofTables(func(o *object, def *catalog.Table) (rows []row, err error) {
		var size uint64
		if o.in.wants("CARDINALITY") {
			size, _, err = o.Table.Size(o.in.ctx)
		}
		for _, ix := range indexesInOrder(def) {
			unique, nonUnique := catalog.IndexRank(def, ix) < catalog.NotUnique, 1
			if unique {
				nonUnique = 0
			}
			for i, part := range ix.Parts {
				c := def.Columns[def.ColumnWithID(part.Column)]
				rows = append(rows, row{theCatalog, o.in.name, o.name, nonUnique, o.in.name, ix.Name, i + 1, when(!c.ForIndex, c.Name),
					when(ix.FullText == 0, choose(part.Descending, "D", "A")), when(unique && i == len(ix.Parts)-1 || size == 0, size), orNull(part.Prefix), nil,
					choose(c.Nullable, "YES", ""), choose(ix.FullText == 0, "BTREE", "FULLTEXT"), "", ix.Comment, yesOrNo(!ix.Invisible), when(c.ForIndex, keyExpression(c, part))})
			}
		}
		return rows, err
	}),
}

func uniqueIndexes(def *catalog.Table) []catalog.Index {
	return slices.DeleteFunc(indexesInOrder(def), func(ix catalog.Index) bool { return catalog.IndexRank(def, ix) >= catalog.NotUnique })
}

var tableConstraints = &listing{
	columns: columns("CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_SCHEMA TABLE_NAME CONSTRAINT_TYPE ENFORCED"),
	ofObject: ofTables(func(o *object, def *catalog.Table) (rows []row, _ error) {
		add := func(name, kind string, enforced bool) {
			rows = append(rows, row{theCatalog, o.in.name, name, o.in.name, o.name, kind, yesOrNo(enforced)})
		}
		for _, ix := range uniqueIndexes(def) {
			add(ix.Name, choose(catalog.IndexRank(def, ix) == catalog.IsPrimary, "PRIMARY KEY", "UNIQUE"), true)
		}
		for _, key := range foreignKeysInOrder(def) {
			add(key.Name, "FOREIGN KEY", true)
		}
		for _, check := range checksInOrder(def) {
			add(check.Name, "CHECK", check.Enforced)
		}
		return rows, nil
	}),
}

var keyColumnUsage = &listing{
	columns: columns(`CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME ORDINAL_POSITION:int
		POSITION_IN_UNIQUE_CONSTRAINT:int REFERENCED_TABLE_SCHEMA REFERENCED_TABLE_NAME REFERENCED_COLUMN_NAME`),
	ofObject: ofTables(func(o *object, def *catalog.Table) (rows []row, _ error) {
		database := o.in.name
		for _, ix := range uniqueIndexes(def) {
			for i, part := range ix.Parts {
				if c := def.Columns[def.ColumnWithID(part.Column)]; !c.ForIndex {
					rows = append(rows, row{theCatalog, database, ix.Name, theCatalog, database, o.name, c.Name, i + 1, nil, nil, nil, nil})
				}
			}
		}
		for _, key := range foreignKeysInOrder(def) {
			for i, name := range key.Columns {
				rows = append(rows, row{theCatalog, database, key.Name, theCatalog, database, o.name, name, i + 1, i + 1, database, key.Parent, key.ParentColumns[i]})
			}
		}
		return rows, nil
	}),
}

var referentialConstraints = &listing{
	columns: columns(`CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME UNIQUE_CONSTRAINT_CATALOG UNIQUE_CONSTRAINT_SCHEMA UNIQUE_CONSTRAINT_NAME
		MATCH_OPTION UPDATE_RULE DELETE_RULE TABLE_NAME REFERENCED_TABLE_NAME`),
	ofObject: ofTables(func(o *object, def *catalog.Table) (rows []row, _ error) {
		for _, key := range foreignKeysInOrder(def) {
			parent, err := o.in.stored.Object(o.in.ctx, key.Parent)
			if err != nil {
				return nil, err
			}
			var index any
			if parent.Table != nil {
				index = indexBeginningWith(parent.Table.Stored(), key.ParentColumns)
			}
			rows = append(rows, row{theCatalog, o.in.name, key.Name, theCatalog, o.in.name, index, "NONE", rule(key.OnUpdate), rule(key.OnDelete), o.name, key.Parent})
		}
		return rows, nil
	}),
}

// indexBeginningWith returns the name of the first such index, or nil.
func indexBeginningWith(def *catalog.Table, names []string) any {
	same := func(part catalog.Part, name string) bool {
		return def.ColumnWithID(part.Column) == def.ColumnNamed(name)
	}
	for _, ix := range indexesInOrder(def) {
		if slices.EqualFunc(ix.Parts[:min(len(ix.Parts), len(names))], names, same) {
			return ix.Name
		}
	}
	return nil
}

var checkConstraints = &listing{
	columns: columns("CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME CHECK_CLAUSE:text"),
	ofObject: ofTables(func(o *object, def *catalog.Table) (rows []row, _ error) {
		for _, check := range checksInOrder(def) {
			rows = append(rows, row{theCatalog, o.in.name, check.Name, enclosed(parse.WithIntroducers(check.Expression))}) // Rails strips the parentheses unseen
		}
		return rows, nil
	}),
}

// partitions has one row for each table, as MySQL has for one that is not partitioned.
var partitions = &listing{
	columns: columns(`TABLE_CATALOG TABLE_SCHEMA TABLE_NAME PARTITION_NAME SUBPARTITION_NAME PARTITION_ORDINAL_POSITION:int
		SUBPARTITION_ORDINAL_POSITION:int PARTITION_METHOD SUBPARTITION_METHOD PARTITION_EXPRESSION SUBPARTITION_EXPRESSION PARTITION_DESCRIPTION
		TABLE_ROWS:uint AVG_ROW_LENGTH:uint DATA_LENGTH:uint MAX_DATA_LENGTH:uint INDEX_LENGTH:uint DATA_FREE:uint CREATE_TIME:time UPDATE_TIME:time
		CHECK_TIME:time CHECKSUM:int PARTITION_COMMENT NODEGROUP TABLESPACE_NAME`),
	ofObject: ofTables(func(o *object, _ *catalog.Table) ([]row, error) {
		listed, err := tables.ofObject(o)
		sizes := listed[0][tables.ordinal("TABLE_ROWS"):tables.ordinal("AUTO_INCREMENT")]
		return []row{slices.Concat(row{theCatalog, o.in.name, o.name}, make(row, 9), sizes, make(row, 4), row{"", "", nil})}, err
	}),
}

// extension makes a listing of some columns of another, followed by attributes that nothing in Varve has.
func extension(l *listing, kept, attributes string) *listing {
	pick := func(rows []row, err error) ([]row, error) {
		for i, values := range rows {
			rows[i] = append(l.pick(values, strings.Fields(kept)), make(row, len(strings.Fields(attributes)))...)
		}
		return rows, err
	}
	extended := &listing{columns: columns(kept + " " + attributes), closed: l.closed}
	if l.ofDatabase != nil {
		extended.ofDatabase = func(d *database) ([]row, error) { return pick(l.ofDatabase(d)) }
	} else {
		extended.ofObject = func(o *object) ([]row, error) { return pick(l.ofObject(o)) }
	}
	return extended
}

// pick returns some of a row's values, by the names of their columns. A name may be followed by = and another.
func (l *listing) pick(values row, names []string) (picked row) {
	for _, name := range names {
		shown, listed, _ := strings.Cut(name, "=")
		picked = append(picked, values[l.ordinal(cmp.Or(listed, shown))])
	}
	return picked
}
