package describe

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// column is one of a table, a view or a result.
type column struct {
	catalog.Column
	t sql.Type

	// These give the column of a stored table that it is, or that it simply shows.
	table   *storage.Table
	ordinal int
}

func storedColumn(table *storage.Table, ordinal int) column {
	return column{table.Stored().Columns[ordinal], table.Schema().Columns[ordinal].Type, table, ordinal}
}

// resultColumn describes a column of a query's result.
func resultColumn(result plan.Result) (c column) {
	if table, ok := result.Table.(*storage.Table); ok {
		c = storedColumn(table, result.Ordinal)
	}
	c.Name, c.t, c.Nullable = result.Name, result.Value.T, result.Value.Null
	return c
}

// columns returns those that have names.
func (o *object) columns() (all []column, _ error) {
	switch {
	case o.View != nil:
		return o.viewColumns()
	case o.listing != nil:
		for _, c := range o.listing.columns {
			all = append(all, column{Column: catalog.Column{Name: c.Name, Nullable: c.Nullable}, t: c.Type})
		}
	default:
		for i, c := range o.Table.Stored().Columns {
			if !c.ForIndex {
				all = append(all, storedColumn(o.Table, i))
			}
		}
	}
	return all, nil
}

// numberTypes has each number's name, its digits, and the characters that it takes to print it.
var numberTypes = map[querypb.Type]struct {
	name             string
	precision, width int
}{
	sqltypes.Int8: {"tinyint", 3, 4}, sqltypes.Uint8: {"tinyint", 3, 3},
	sqltypes.Int16: {"smallint", 5, 6}, sqltypes.Uint16: {"smallint", 5, 5},
	sqltypes.Int24: {"mediumint", 7, 9}, sqltypes.Uint24: {"mediumint", 8, 8},
	sqltypes.Int32: {"int", 10, 11}, sqltypes.Uint32: {"int", 10, 10},
	sqltypes.Int64: {"bigint", 19, 20}, sqltypes.Uint64: {"bigint", 20, 20},
	sqltypes.Float32: {"float", 12, 12}, sqltypes.Float64: {"double", 22, 22},
}

// sizesOfBlobs has the prefix of each of the four sizes of BLOB and TEXT, by the most bytes that it holds.
var sizesOfBlobs = []struct {
	prefix string
	bytes  int64
}{{"tiny", 1<<8 - 1}, {"", 1<<16 - 1}, {"medium", 1<<24 - 1}, {"long", 1<<32 - 1}}

func sizeOfBlob(t sql.StringType) (prefix string, bytes int64) {
	for _, size := range sizesOfBlobs {
		prefix, bytes = size.prefix, size.bytes
		if t.MaxByteLength() <= bytes {
			break
		}
	}
	return prefix, bytes
}

// dataType returns the name of the column's type, without its arguments.
func (c column) dataType() string {
	switch base := c.t.Type(); base {
	case sqltypes.Text, sqltypes.Blob:
		prefix, _ := sizeOfBlob(c.t.(sql.StringType))
		return prefix + strings.ToLower(base.String())
	case sqltypes.Geometry:
		return strings.NewReplacer("geometry_", "geom", "geometrycollection", "geomcollection").Replace(c.t.String())
	case sqltypes.Null:
		return "binary"
	default:
		if number, ok := numberTypes[base]; ok {
			return number.name
		}
		return strings.ToLower(base.String())
	}
}

// declaration returns the column's type as MySQL 8.0 prints it, without a character set.
func (c column) declaration() string {
	text := c.dataType()
	if arguments := c.typeArguments(); arguments != "" {
		text += "(" + arguments + ")"
	}
	return text + choose(c.unsigned(), " unsigned", "") + choose(c.Zerofill, " zerofill", "")
}

func (c column) typeArguments() string {
	precision, scale := c.digits()
	switch base := c.t.Type(); {
	case sqltypes.IsIntegral(base) && base != sqltypes.Year:
		if c.Zerofill || c.width() == 1 && base == sqltypes.Int8 { // drivers take tinyint(1) for BOOLEAN
			return strconv.Itoa(c.width())
		}
	case scale >= 0:
		return fmt.Sprintf("%d,%d", precision, scale)
	case base == sqltypes.Bit:
		return strconv.Itoa(precision)
	case c.fractionDigits() > 0:
		return strconv.Itoa(c.fractionDigits())
	case base == sqltypes.Enum || base == sqltypes.Set:
		return joined(c.members(), quoteString, ",")
	case base == sqltypes.Vector:
		return strconv.Itoa(c.t.(types.VectorType).Dimensions)
	case base != sqltypes.Text && base != sqltypes.Blob:
		if characters, _ := c.length(); characters >= 0 {
			return strconv.FormatInt(characters, 10)
		}
	}
	return ""
}

func (c column) unsigned() bool {
	return sqltypes.IsUnsigned(c.t.Type()) && c.t.Type() != sqltypes.Year || c.Zerofill || strings.HasSuffix(c.Bounds(), "unsigned")
}

// digits returns a number's precision and scale. Either is -1 if it has none.
func (c column) digits() (precision, scale int) {
	switch t := c.t.(type) {
	case sql.DecimalType:
		return int(t.Precision()), int(t.Scale())
	case types.BitType:
		return int(t.NumberOfBits()), -1
	}
	number, ok := numberTypes[c.t.Type()]
	if !ok {
		return -1, -1
	} else if !sqltypes.IsFloat(c.t.Type()) {
		return number.precision, 0
	}
	precision, scale = number.precision, -1
	fmt.Sscanf(c.Bounds(), "(%d,%d)", &precision, &scale) // which leaves them alone if there are no bounds
	return precision, scale
}

// width returns the most characters that a number takes.
func (c column) width() int {
	precision, scale := c.digits()
	switch t := c.t.(type) {
	case sql.DecimalType:
		return precision + min(scale, len(".")) + len(choose(c.unsigned(), "", "-"))
	case sql.NumberType:
		switch {
		case t.IsFloat():
			return precision
		case c.Width > 0:
			return c.Width
		case t.DisplayWidth() == 1:
			return 1
		}
	}
	return numberTypes[c.t.Type()].width
}

// fractionDigits returns those of a time's seconds, or -1.
func (c column) fractionDigits() int {
	switch t := c.t.(type) {
	case timespan.Type:
		return t.Digits
	case types.TimespanType_:
		return timespan.MaxDigits
	case sql.DatetimeType:
		if t.Type() != sqltypes.Date {
			return t.Precision()
		}
	}
	return -1
}

func (c column) members() []string { return c.t.(interface{ Values() []string }).Values() }

// collation returns sql.Collation_binary for all but text.
func (c column) collation() sql.CollationID {
	if text, ok := c.t.(sql.TypeWithCollation); ok && text.Collation() != sql.Collation_Unspecified {
		return text.Collation()
	} else if sqltypes.IsText(c.t.Type()) || c.t.Type() == sqltypes.Enum || c.t.Type() == sqltypes.Set {
		return catalog.DefaultCollation
	}
	return sql.Collation_binary
}

func (c column) isText() bool { return c.collation() != sql.Collation_binary }

func (c column) isBlob() bool { return c.t.Type() == sqltypes.Text || c.t.Type() == sqltypes.Blob }

// length returns the most characters and bytes of a string, or -1.
func (c column) length() (characters, bytes int64) {
	switch t := c.t.(type) {
	case sql.StringType:
		if c.isBlob() {
			_, bytes = sizeOfBlob(t)
			return bytes, bytes
		}
		characters = t.MaxCharacterLength()
	case sql.EnumType:
		for _, member := range t.Values() {
			characters = max(characters, int64(len([]rune(member))))
		}
	case sql.SetType:
		characters = int64(len([]rune(strings.Join(t.Values(), ","))))
	default:
		if c.t.Type() != sqltypes.Null {
			return -1, -1
		}
	}
	return characters, characters * c.collation().CharacterSet().MaxLength()
}

// defaultKind is what a column's DEFAULT says.
type defaultKind int

const (
	noDefault defaultKind = iota // or NULL
	constantDefault
	clockDefault
	computedDefault
)

func (c column) defaultKind() defaultKind {
	switch {
	case c.HasConstantDefault():
		return constantDefault
	case c.Default == "" || strings.EqualFold(c.Default, "NULL"):
		return noDefault
	case c.Default[0] == '(':
		return computedDefault
	}
	return clockDefault
}

// clock spells the time of day with the column's digits.
func (c column) clock() string {
	return "CURRENT_TIMESTAMP" + choose(c.fractionDigits() > 0, fmt.Sprintf("(%d)", c.fractionDigits()), "")
}

// constant returns a constant default as the column would show it. It binds no other expression of the
// table, so that one which this release refuses does not hide the table from whoever has to repair it.
func (c column) constant(ctx *sql.Context) (string, error) {
	reading := ctx
	if ctx.GetCollation().CharacterSet() != sql.CharacterSet_utf8mb4 { // the table reads its literals as utf8mb4, whoever asks
		reading = storage.NeutralContext(ctx)
	}
	e, err := bind.TableExpression(reading, &plan.Schema{}, c.Default, storage.RulesOf(c.QueryRules))
	if err != nil {
		return "", err
	}
	env := &expr.Env{Ctx: ctx}
	v, err := e.Eval(env)
	if err != nil || v.IsNull() {
		return "", err
	}
	stored, misfit := expr.Store(env, v, e.Type(), c.t)
	if misfit != nil { // such as a zero date, which the session's sql_mode forbids
		return expr.Text(env, v, e.Type())
	}
	if c.t.Type() == sqltypes.Timestamp && zone.Of(ctx) != nil {
		stored = value.Time(zone.Of(ctx).Show(stored.Time()))
	}
	if c.t.Type() == sqltypes.Bit {
		return fmt.Sprintf("b'%b'", stored.Uint()), nil
	}
	text, err := expr.Text(env, stored, c.t)
	return PaddingOf(c.field(ctx)).Pad(text, c.t.Type()), err
}

// listedDefault returns the value of COLUMN_DEFAULT, which has no quotes.
func (c column) listedDefault(ctx *sql.Context) (any, error) {
	switch c.defaultKind() {
	case clockDefault:
		return c.clock(), nil
	case computedDefault:
		return unenclosed(parse.WithIntroducers(c.Default)), nil
	case constantDefault:
		text, err := c.constant(ctx)
		if sqltypes.IsBinary(c.t.Type()) && text != "" {
			text = fmt.Sprintf("0x%X", text)
		}
		return text, err
	}
	return nil, nil
}

// mydumperQuery is how mydumper 0.10 asks for the columns that are like '%GENERATED%', which it leaves out of a backup, and for the others.
// As a rule a statement's constants have become placeholders.
var mydumperQuery = regexp.MustCompile(
	`^select COLUMN_NAME from information_schema\.COLUMNS where TABLE_SCHEMA=.+ and TABLE_NAME=.+ and extra (not )?like (\?|'%GENERATED%')$`)

// extra returns the value of EXTRA. It does not mark a computed default for mydumper, which would lose that column in silence.
func (c column) extra(query string) string {
	return words(
		choose(c.defaultKind() >= clockDefault && !mydumperQuery.MatchString(query), "DEFAULT_GENERATED", ""),
		choose(c.OnUpdate != "", "on update "+c.clock(), ""),
		choose(c.AutoIncrement, "auto_increment", ""),
		choose(c.Generated != "", choose(c.Virtual, "VIRTUAL", "STORED")+" GENERATED", ""),
		choose(c.Hidden, "INVISIBLE", ""))
}

// keys says how a table's indexes use the column. Where there is no primary key, MySQL
// takes the first unique index for one that has whole columns, none of which can be NULL.
func (c column) keys() (primary, unique, leads, anywhere bool) {
	if c.table == nil {
		return
	}
	def := c.table.Stored()
	for i, ix := range indexesInOrder(def) {
		if !ix.Has(c.ID) {
			continue
		}
		alone := ix.Unique && len(ix.Parts) == 1
		if i == 0 && catalog.IndexRank(def, ix) <= catalog.CouldBePrimary {
			primary = true
		} else if ix.Parts[0].Column == c.ID {
			unique, leads = unique || alone, leads || !alone
		}
		anywhere = true
	}
	return primary, unique, leads, anywhere
}

// key returns the value of COLUMN_KEY.
func (c column) key() string {
	primary, unique, leads, _ := c.keys()
	return choose(primary, "PRI", choose(unique, "UNI", choose(leads, "MUL", "")))
}

// words joins those that are not empty.
func words(all ...string) string {
	return strings.Join(slices.DeleteFunc(all, func(word string) bool { return word == "" }), " ")
}

func joined[T any](all []T, print func(T) string, separator string) string {
	texts := make([]string, len(all))
	for i, v := range all {
		texts[i] = print(v)
	}
	return strings.Join(texts, separator)
}
