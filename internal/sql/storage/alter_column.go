package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/mend"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/zone"
)

var _ sql.AlterableTable = (*table)(nil)

func describeColumn(ctx *sql.Context, t *catalog.Table, c *sql.Column) (catalog.Column, error) {
	collation, err := catalog.ParseCollation(t.Collation)
	if err != nil {
		return catalog.Column{}, err
	}
	if misreadsBytes(ctx, c.Default, c.Type) || misreadsBytes(ctx, c.Generated, c.Type) {
		return catalog.Column{}, sqlerr.Unsupported.New("The number in column '%s' cannot come from a binary string; use CAST", c.Name)
	}
	typ, err := catalog.TypeOf(c.Type, collation)
	byDefault := expressionText(ctx, c.Default)
	if z := zone.Of(ctx); z != nil {
		byDefault = shiftDefault(ctx, c.Type, byDefault, z.Instant)
	}
	return catalog.Column{
		Name: c.Name, Type: typ, Nullable: c.Nullable, AutoIncrement: c.AutoIncrement,
		Default: byDefault, OnUpdate: expressionText(ctx, c.OnUpdate), Generated: expressionText(ctx, c.Generated),
		Virtual: c.Virtual, Hidden: c.Hidden, ForIndex: c.HiddenSystem, Comment: c.Comment, Extra: c.Extra,
	}, err
}

// misreadsBytes knows that go-mysql-server takes all bytes for a hexadecimal literal in an integer, and none in a DECIMAL.
func misreadsBytes(ctx *sql.Context, e *sql.ColumnDefaultValue, to sql.Type) bool {
	if e == nil || !e.Expr.Resolved() || !types.IsInteger(to) && !types.IsFloat(to) && !types.IsDecimal(to) {
		return false
	}
	from := e.Expr.Type(ctx)
	return types.IsText(from) && types.IsBinaryType(from) && mend.IsHexadecimal(e.Expr) == types.IsDecimal(to)
}

func insertColumn(ctx *sql.Context, t *catalog.Table, at int, column *sql.Column) error {
	if t.ColumnNamed(column.Name) >= 0 {
		return sql.ErrColumnExists.New(column.Name)
	}
	c, err := describeColumn(ctx, t, column)
	t.LastColumn++
	c.ID = t.LastColumn
	t.Columns = slices.Insert(t.Columns, at, c)
	return err
}

// position returns where order puts a column.
func position(t *catalog.Table, order *sql.ColumnOrder, otherwise int) (int, error) {
	switch {
	case order == nil:
		return otherwise, nil
	case order.First:
		return 0, nil
	}
	i, err := ordinalOf(t, order.AfterColumn)
	return i + 1, err
}

func ordinalOf(t *catalog.Table, name string) (int, error) {
	if i := t.ColumnNamed(name); i >= 0 {
		return i, nil
	}
	return 0, sql.ErrTableColumnNotFound.New(t.Name, name)
}

func (t *table) AddColumn(ctx *sql.Context, column *sql.Column, order *sql.ColumnOrder) error {
	err := t.alter(ctx, func(c *change) error {
		at, err := position(c.to, order, len(c.to.Columns))
		if err == nil {
			err = insertColumn(ctx, c.to, at, column)
		}
		if err != nil {
			return err
		}
		if column.Generated != nil || column.AutoIncrement {
			c.rewrite, c.checkNulls = !column.Virtual, !column.Nullable
			return nil
		}
		return c.fill(ctx, at)
	})
	t.filled = true
	return err
}

// fill gives the existing rows their value for a new column. If that is the
// same for all, it goes into the description and no row is touched.
func (c *change) fill(ctx *sql.Context, at int) error {
	l, err := newLayout(c.db.name, c.to)
	if err != nil {
		return err
	}
	schema, err := l.compile(ctx)
	if err != nil {
		return err
	}
	column := schema[at]
	if column.Default != nil && !isConstant(ctx, column.Default.Expr) {
		c.convert(c.to.Columns[at].ID, func(ctx *sql.Context, r sql.Row, _ any) (any, error) { return column.Default.Eval(ctx, r) })
		return nil
	}
	r := make(sql.Row, len(schema))
	if r[at], err = column.Default.Eval(ctx, nil); err != nil {
		return err
	}
	if r[at] == nil && !column.Nullable {
		if r[at] = column.Type.Zero(); types.IsEnum(column.Type) {
			r[at] = uint16(1)
		}
		if r[at], _, err = column.Type.Convert(ctx, r[at]); err != nil {
			return err
		}
	}
	if err := l.checkCharacters(ctx, nil, r); err != nil {
		return err
	}
	if r, err = l.conform(ctx, r); err == nil {
		c.to.Columns[at].Fill, err = l.format.AppendField(ctx, nil, at, r[at])
	}
	return err
}

// isConstant reports whether e is certain to have one value throughout a statement.
func isConstant(ctx *sql.Context, e sql.Expression) bool {
	if f, ok := e.(sql.FunctionExpression); ok && f.FunctionName() == "now" {
		return true
	}
	if varying, ok := e.(sql.NonDeterministicExpression); ok && varying.IsNonDeterministic() {
		return false
	}
	if _, isColumn := e.(sql.Tableable); isColumn {
		return false
	}
	return !slices.ContainsFunc(e.Children(), func(child sql.Expression) bool { return !isConstant(ctx, child) })
}

// DropColumn is instant unless the column shares an index with others. Its
// values stay in the rows, unread, until each is next written.
func (t *table) DropColumn(ctx *sql.Context, name string) error {
	return t.alter(ctx, func(c *change) error {
		i, err := ordinalOf(c.to, name)
		if err != nil {
			return err
		} else if len(c.to.Columns) == 1 {
			return errLastColumn()
		} else if err := c.from.keepChecked(name); err != nil && c.from.hidesChecks() { // go-mysql-server drops those that it sees
			return err
		}
		id := c.to.Columns[i].ID
		c.to.Columns = slices.Delete(c.to.Columns, i, i+1)
		for i := range c.to.Indexes {
			if ix := &c.to.Indexes[i]; ix.Has(id) {
				ix.ID, ix.Parts = 0, slices.DeleteFunc(ix.Parts, func(p catalog.Part) bool { return p.Column == id })
			}
		}
		c.to.Indexes = slices.DeleteFunc(c.to.Indexes, func(ix catalog.Index) bool { return len(ix.Parts) == 0 && ix.Name != catalog.PrimaryName })
		return nil
	})
}

func (t *table) ModifyColumn(ctx *sql.Context, name string, column *sql.Column, order *sql.ColumnOrder) error {
	return t.alter(ctx, func(c *change) error {
		i, err := ordinalOf(c.to, name)
		if err != nil {
			return err
		}
		old := c.to.Columns[i]
		now, err := describeColumn(ctx, c.to, column)
		if err != nil {
			return err
		}
		if err := c.from.keepChecked(name); err != nil && !strings.EqualFold(name, now.Name) {
			return err
		}
		if column.PrimaryKey && !c.to.Indexes[0].Has(old.ID) {
			return errUnsupported("PRIMARY KEY in the new definition of a column: say ADD PRIMARY KEY")
		}
		now.ID, now.Fill = old.ID, old.Fill
		now.Nullable = now.Nullable && !c.to.Indexes[0].Has(old.ID)
		if err := c.retype(old, &now); err != nil {
			return err
		}
		// A rename changes the expressions that mention the column first, one call each.
		mentioned := append(columnsIn(ctx, column.Default), columnsIn(ctx, column.Generated)...)
		c.midRename = slices.ContainsFunc(mentioned, func(name string) bool { return c.to.ColumnNamed(name) < 0 })
		c.checkNulls = old.Nullable && !now.Nullable
		c.rewrite = c.rewrite || now.AutoIncrement && !old.AutoIncrement || now.Virtual != old.Virtual ||
			now.Generated != old.Generated && now.Generated != "" && !c.midRename

		c.to.Columns = slices.Delete(c.to.Columns, i, i+1)
		if c.to.ColumnNamed(now.Name) >= 0 {
			return sql.ErrColumnExists.New(now.Name)
		}
		if i, err = position(c.to, order, i); err == nil {
			c.to.Columns = slices.Insert(c.to.Columns, i, now)
		}
		return err
	})
}

// retype arranges for a column's values to be converted, unless they can stay as they are.
func (c *change) retype(old catalog.Column, now *catalog.Column) error {
	bounds := boundsOf(now.Extra)
	if now.Type.Holds(old.Type) && (bounds.text == "" || bounds == boundsOf(old.Extra)) {
		return nil
	}
	from := c.from.schema[c.from.def.ColumnWithID(old.ID)].Type
	to, err := now.Type.SQL()
	if err != nil {
		return err
	}
	for _, ix := range c.to.Indexes {
		for i, p := range ix.Parts {
			if text, ok := to.(sql.StringType); p.Column == old.ID && (!ok || !types.IsTextBlob(to) && int64(p.Prefix) >= text.MaxCharacterLength()) {
				ix.Parts[i].Prefix = 0
			}
		}
	}
	name := now.Name
	now.Fill = nil
	c.convert(old.ID, func(ctx *sql.Context, _ sql.Row, v any) (any, error) {
		v, err := convertValue(ctx, name, v, from, to)
		if err != nil {
			return nil, err
		}
		return bounds.enforce(v, to)
	})
	return nil
}

func convertValue(ctx *sql.Context, column string, v any, from, to sql.Type) (_ any, err error) {
	if v == nil {
		return nil, nil
	}
	// The members of an ENUM or SET are matched by name, not by number.
	named := func(t sql.Type) bool { return types.IsEnum(t) || types.IsSet(t) }
	if named(from) && (named(to) || types.IsText(to)) {
		if v == uint16(0) && types.IsEnum(to) {
			return v, nil
		}
		if v, _, err = types.ConvertToCollatedString(ctx, v, from); err != nil {
			return nil, err
		}
	}
	if v, err = mend.Recast(ctx, v, from, to); err != nil {
		return nil, err
	}
	if !types.IsText(to) {
		if v, err = sql.UnwrapAny(ctx, v); err != nil {
			return nil, err
		}
	}
	switch converted, err := convertExactly(ctx, v, to); {
	case types.ErrConvertingToEnum.Is(err):
		return nil, types.ErrDataTruncatedForColumn.New(column)
	case sql.ErrNotMatchingSRID.Is(err):
		return nil, sql.ErrNotMatchingSRIDWithColName.New(column, err)
	case sql.ErrTruncatedIncorrect.Is(err):
		return nil, sql.ErrInvalidValue.New(v, to)
	case err == nil:
		return converted, checkCharacters(ctx, column, to, converted)
	default:
		return nil, err
	}
}
