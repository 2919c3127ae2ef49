package ddl

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

var (
	textTypes    = []string{"char", "varchar", "nchar", "nvarchar", "tinytext", "text", "mediumtext", "longtext", "enum", "set"}
	lengthless   = []string{"boolean", "tinytext", "mediumtext", "longtext", "tinyblob", "mediumblob", "longblob", "date", "json"}
	nationalType = map[string]string{"nchar": "char", "nvarchar": "varchar"}
)

func numberOf(v *sqlparser.SQLVal) int {
	if v == nil {
		return 0
	}
	return must(strconv.Atoi(string(v.Val)))
}

// declareType gives a column its type, and what the declaration says that a type cannot.
func (e *edit) declareType(c *catalog.Column, declared sqlparser.ColumnType) {
	length, scale := numberOf(declared.Length), numberOf(declared.Scale)
	width, isInteger := bind.DisplayWidths[declared.Type]
	isFloat := slices.Contains([]string{"float", "double", "real"}, declared.Type)
	switch isText := slices.Contains(textTypes, declared.Type); {
	case bool(declared.Unsigned) && !isInteger && !isFloat && declared.Type != "decimal" && declared.Type != "year",
		!isText && (declared.Charset != "" || declared.BinaryCollate), declared.Length != nil && slices.Contains(lengthless, declared.Type):
		fail(sqlerr.Syntax.New("Column '%s' has an attribute that its type does not take", c.Name))
	case isText:
		e.settleCollation(c.Name, &declared)
	case declared.Collate != "" && declared.Type != "json" && !strings.EqualFold(declared.Collate, "binary") && strings.Contains(declared.Type, "b") && !isInteger && !isFloat:
		fail(sql.ErrCollationInvalidForCharSet.New(declared.Collate, "binary"))
	default:
		declared.Collate = ""
	}
	bounds := ""
	checkLength(c.Name, declared, length, scale)
	if declared.Type == "real" && sql.LoadSqlMode(e.ctx).ModeEnabled(sql.RealAsFloat) {
		declared.Type = "float"
	}
	if declared.Type == "text" && length > 0 && int64(length) <= types.LongTextBlobMax { // it counts characters, and the library bytes
		bytes := int64(length) * must(catalog.ParseCollation(declared.Collate)).CharacterSet().MaxLength()
		declared.Length = sqlparser.NewIntVal(strconv.AppendInt(nil, min(bytes, types.LongTextBlobMax), 10))
	}
	if isFloat && declared.Scale != nil {
		bounds, declared.Length, declared.Scale = fmt.Sprintf("(%d,%d)", length, scale), nil, nil
	}
	if bool(declared.Unsigned) && (isFloat || declared.Type == "decimal") {
		bounds += " unsigned"
	}
	if c.Zerofill = bool(declared.Zerofill) && declared.Type != "year"; c.Zerofill && isInteger {
		c.Width = cmp.Or(length, width)
	}
	if c.AutoIncrement && !isInteger && !isFloat && declared.Type != "boolean" {
		fail(errColumnSpecifier.New("Incorrect column specifier for column '%s'", c.Name))
	}
	c.Type = must(catalog.TypeOf(withSRID(must(bind.DeclaredType(declared, e.collation())), declared.SRID), e.collation()))
	setExtra(c, bounds)
}

func withSRID(t sql.Type, srid *sqlparser.SQLVal) sql.Type {
	spatial, ok := t.(sql.SpatialColumnType)
	if srid == nil {
		return t
	} else if !ok {
		fail(errWrongUsage.New("Incorrect usage of SRID and non-geometry column"))
	}
	check(types.ValidateSRID(numberOf(srid), ""))
	return spatial.SetSRID(uint32(numberOf(srid)))
}

// settleCollation leaves a declaration with its collation, and nothing else that bears on that.
func (e *edit) settleCollation(column string, declared *sqlparser.ColumnType) {
	if plain, ok := nationalType[declared.Type]; ok {
		declared.Type, declared.Charset = plain, "utf8mb3"
	}
	collation := collationOf(declared.Charset, declared.Collate, e.collation())
	if declared.BinaryCollate && declared.Collate == "" {
		collation = collation.CharacterSet().BinaryCollation()
	}
	declared.Charset, declared.Collate, declared.BinaryCollate = "", collation.Name(), false
	declared.EnumValues = slices.Clone(declared.EnumValues)
	for i, member := range declared.EnumValues {
		checkText(member)
		if collation != sql.Collation_binary {
			declared.EnumValues[i] = strings.TrimRight(member, " ")
		}
		if declared.Type == "set" && strings.Contains(member, ",") {
			fail(errIllegalMember.New("Illegal set '%s' value found during parsing", member))
		}
	}
	checkMembersDiffer(column, declared.Type, declared.EnumValues, collation)
}

func checkMembersDiffer(column, typeName string, members []string, collation sql.CollationID) {
	seen := map[uint64]bool{}
	for _, member := range members {
		hash := must(collation.HashToUint(member))
		if seen[hash] {
			fail(errDuplicateMember.New("Column '%s' has duplicated value '%s' in %s", column, member, strings.ToUpper(typeName)))
		}
		seen[hash] = true
	}
}

// maxVarying is the most characters that a VARCHAR can have.
func maxVarying(collation sql.CollationID) int64 { return 65535 / collation.CharacterSet().MaxLength() }

func checkLength(column string, declared sqlparser.ColumnType, length, scale int) {
	tooLong := func(most int) {
		if length > most {
			fail(errLongColumn.New("Column length too big for column '%s' (max = %d); use BLOB or TEXT instead", column, most))
		}
	}
	switch t := declared.Type; {
	case t == "char" || t == "binary":
		tooLong(255)
	case t == "varchar" || t == "varbinary":
		tooLong(int(maxVarying(must(catalog.ParseCollation(cmp.Or(declared.Collate, "binary"))))))
	case t == "set" && len(declared.EnumValues) > 64:
		fail(errLargeSet.New("Too many strings for column %s and SET", column))
	case t == "year" && declared.Length != nil && length != 4:
		fail(errYearWidth.New("Supports only YEAR or YEAR(4) column."))
	case t == "bit" && length > 64, length > 255 && (bind.DisplayWidths[t] > 0 || declared.Scale != nil && t != "decimal"):
		fail(errDisplayWidth.New("Display width out of range for column '%s'", column))
	case t == "float" && declared.Scale == nil && length > 53:
		fail(errColumnSpecifier.New("Incorrect column specifier for column '%s'", column))
	case scale > 30:
		fail(errLargeScale.New("Too big scale %d specified for column '%s'. Maximum is 30.", scale, column))
	case scale > length:
		fail(errScaleOverDigits.New("For float(M,D), double(M,D) or decimal(M,D), M must be >= D (column '%s').", column))
	}
}

// typeOfValue returns the type of a column that can hold what an expression gives.
func (e *edit) typeOfValue(t sql.Type) catalog.Type {
	if text, ok := t.(sql.StringType); ok && !types.IsTextBlob(t) && text.MaxCharacterLength() > maxVarying(text.Collation()) {
		t = must(types.CreateString(sqltypes.Text, text.MaxByteLength(), text.Collation()))
	}
	return must(catalog.TypeOf(t, e.collation()))
}

// convertColumns is CONVERT TO CHARACTER SET. Another clause may give the table another collation than its columns.
func (e *edit) convertColumns(to sql.CollationID) {
	for i := range e.To.Columns {
		c := &e.To.Columns[i]
		if c.Type.Collation == "" || c.Type.Collation == sql.Collation_binary.Name() || c.ForIndex {
			continue
		}
		e.refuseOtherConversion(c, to.CharacterSet())
		switch t := must(c.Type.SQL()).(type) {
		case sql.StringType:
			size := t.MaxCharacterLength()
			if types.IsTextBlob(t) { // it must hold as many characters as before, and its size is in bytes
				size = min(t.MaxByteLength()/t.CharacterSet().MaxLength()*to.CharacterSet().MaxLength(), types.LongTextBlobMax)
			} else if size > maxVarying(to) {
				fail(errLongColumn.New("Column length too big for column '%s' (max = %d); use BLOB or TEXT instead", c.Name, maxVarying(to)))
			}
			c.Type = must(catalog.TypeOf(must(types.CreateString(t.Type(), size, to)), to))
		default:
			if to == sql.Collation_binary {
				checkMembersAreBytes(c)
			} else if to.CharacterSet() != charsetOf(c) {
				checkMembersFit(c, c.Type.Members, to.CharacterSet())
			}
			checkMembersDiffer(c.Name, c.Type.Name, c.Type.Members, to)
			c.Type.Collation = to.Name()
		}
	}
}

// checkMembersAreBytes refuses an ENUM or a SET whose members would change if they became binary. A description keeps them in UTF-8.
func checkMembersAreBytes(c *catalog.Column) {
	charset := charsetOf(c)
	if slices.ContainsFunc(c.Type.Members, func(member string) bool { return expr.EncodeIn(charset, member) != member }) {
		refuse("The members of column '%s' cannot keep their %s bytes in a binary %s; change it to VARBINARY first", c.Name, charset.Name(), c.Type.Name)
	}
}

// checkNewMembers lets a column keep the members that do not fit, since release 0.3.0 took them. So may a dump of it, which is not strict.
func (e *edit) checkNewMembers(c, old *catalog.Column) {
	if c.Type.Members == nil || charsetOf(c) == sql.CharacterSet_binary || !sql.LoadSqlMode(e.ctx).Strict() {
		return
	}
	isKept := func(member string) bool {
		return slices.Contains(old.Type.Members, member) && charsetOf(old) == charsetOf(c)
	}
	checkMembersFit(c, slices.DeleteFunc(slices.Clone(c.Type.Members), isKept), charsetOf(c))
}

// checkMembersFit refuses members of an ENUM or a SET of which a character set lacks some part. MySQL would put question marks there.
func checkMembersFit(c *catalog.Column, members []string, to sql.CharacterSetID) {
	for _, member := range members {
		if kept, _ := expr.Decode(to, expr.EncodeIn(to, member)); kept != member {
			fail(errIllegalMember.New("Illegal %s '%s' value for column '%s' in character set %s", strings.ToLower(c.Type.Name), member, c.Name, to.Name()))
		}
	}
}

func charsetOf(c *catalog.Column) sql.CharacterSetID {
	return must(catalog.ParseCollation(c.Type.Collation)).CharacterSet()
}

// convertDefaults refuses a character set that lacks some column's default, since no INSERT could then use that.
// A column that has become binary is given the bytes that its default had, as its rows are.
func (e *edit) convertDefaults() {
	for i := range e.To.Columns {
		c, old := &e.To.Columns[i], e.from.ColumnWithID(e.To.Columns[i].ID)
		if old < 0 || e.declared[c.ID] != nil || c.Type.Collation == "" || !strings.HasPrefix(c.Default, "'") {
			continue
		}
		ast, invalid := must(bind.ParseExpression(c.Default)), errInvalidDefault.New("Invalid default value for '%s'", c.Name)
		if text, ok := must(expr.EvalBoxed(&expr.Env{Ctx: e.ctx}, e.bind(ast))).(string); ok && types.IsBinaryType(must(c.Type.SQL())) {
			raw := expr.EncodeIn(charsetOf(&e.from.Columns[old]), text)
			c.Default = e.literalDefault(c, sqlparser.NewHexVal(hex.AppendEncode(nil, []byte(raw))), invalid)
		} else {
			e.literalDefault(c, ast, invalid)
		}
	}
}

// checkRowSize keeps to MySQL's limit, so that a dump loads there. It counts only the strings that MySQL keeps in the row.
func checkRowSize(t *catalog.Table) {
	const maxBytes = 65535
	var bytes int64
	for _, c := range t.Columns {
		if text, ok := must(c.Type.SQL()).(sql.StringType); ok && !types.IsTextBlob(text) && !c.ForIndex {
			bytes += text.MaxByteLength()
		}
	}
	if bytes > maxBytes {
		fail(errLargeRow.New("Row size too large. The maximum row size, not counting BLOBs, is %d. You have to change some columns to TEXT or BLOBs", maxBytes))
	}
}
