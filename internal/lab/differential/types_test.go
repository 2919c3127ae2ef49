package differential

import "strings"

// family is a group of types whose values may be compared with one another.
type family int

const (
	numbers family = iota
	texts
	binaries
	dates
	others
)

// columnType is a type with the few values that the test uses for it, so that
// they often collide. Values are SQL literals.
type columnType struct {
	tag, definition string
	family          family
	values          []string
	probes          []string // compared with the column, but not stored
	refused         string   // a value that the column cannot hold
	folds           bool     // different values may compare equal
	needsPrefix     bool     // in an index
}

func list(literals string) []string { return strings.Split(literals, "|") }

var (
	numberProbes = list("0|1|2|-1|3|1.5|-0.5|2.0|127|128|255|256|-129|4294967296|9223372036854775807|18446744073709551615|'1'|'2'|'1.5'")
	textValues   = list("''|'a'|'A'|'ab'|'aB'|'abc'|'abd'|'b'|'B'|'é'|'e'|'z'|'10'|'9'|'a_c'|'a%'|'a '|'A  '|' '|'a b'|'a\t'")
	textProbes   = list("'aa'|'ABC'|'abcdefghijkl'|'c'|'E'|'1'|'ab '|'b '")
	dateProbes   = list("'2020-01-01'|'2020-01-01 00:00:00'|'2020-01-01 12:00:00'|'2020-01-01 12:00:00.25'|'2020-02-29 00:00:01'|'1999-12-31 23:59:59'")
)

func number(tag, definition, values, refused string) *columnType {
	t := &columnType{tag: tag, definition: definition, family: numbers, values: list(values), probes: numberProbes, refused: refused}
	if !strings.HasPrefix(definition, "bigint") { // which a control would round to compare with these
		t.probes = append(list("1e0|2.5e0"), t.probes...)
	}
	return t
}

func text(tag, definition string) *columnType {
	t := &columnType{tag: tag, definition: definition, family: texts, values: textValues, probes: textProbes, folds: strings.Contains(definition, "collate")}
	if t.needsPrefix = strings.HasPrefix(definition, "text"); !t.needsPrefix {
		t.refused = "'much too long to fit'"
	}
	return t
}

func date(tag, definition, values string) *columnType {
	return &columnType{tag: tag, definition: definition, family: dates, values: list(values), probes: dateProbes, refused: "'2020-13-45'"}
}

var (
	idType = number("id", "int", "1|2|3|5|8|13|-4|21", "")

	columnTypes = []*columnType{
		number("tiny", "tinyint", "-128|-1|0|1|2|3|127", "128"),
		number("utiny", "tinyint unsigned", "0|1|2|3|128|255", "-1"),
		number("int", "int", "-2147483648|-1|0|1|2|3|256|2147483647", "2147483648"),
		number("int", "int", "1|2|3|5|8", "'x'"),
		number("big", "bigint", "-9223372036854775807|-1|0|1|2|4294967296|9223372036854775806|9223372036854775807", "9223372036854775808"),
		number("ubig", "bigint unsigned", "0|1|2|9223372036854775807|9223372036854775808|18446744073709551615", "-1"),
		number("dec", "decimal(7,2)", "-99999.99|-1.5|-0.5|0|0.01|1|1.5|1.499|2|10|99999.99", "100000"),
		number("dbl", "double", "-1e10|-1.5|0|0.25|1|1.5|2|2.5|1e10", ""),
		number("flt", "float", "-1.5|0|0.25|1|1.5|2|256", ""),
		text("str", "varchar(8)"),
		text("bin", "varchar(8) collate utf8mb4_bin"),
		text("ci", "varchar(8) collate utf8mb4_general_ci"),
		text("uci", "char(8) collate utf8mb4_unicode_ci"),
		text("txt", "text"),
		text("txtci", "text collate utf8mb4_general_ci"),
		{tag: "vbin", definition: "varbinary(8)", family: binaries, values: list("''|'a'|'A'|'ab'|x'00'|x'6100'|x'ff'|x'ffff'|x'61ff'"), probes: textProbes},
		{tag: "blob", definition: "blob", family: binaries, values: list("''|'a'|'A'|'abc'|'abd'|x'00'|x'ff'"), probes: textProbes, needsPrefix: true},
		date("date", "date", "'1000-01-01'|'1969-12-31'|'2020-01-01'|'2020-01-02'|'2020-02-29'|'9999-12-31'"),
		date("dt", "datetime", "'1969-12-31 23:59:59'|'2020-01-01'|'2020-01-01 12:00:00'|'2020-01-01 12:00:01'|'9999-12-31 23:59:59'"),
		date("dt6", "datetime(6)", "'2020-01-01'|'2020-01-01 12:00:00'|'2020-01-01 12:00:00.000001'|'2020-01-01 12:00:00.25'"),
		{tag: "time", definition: "time", family: others, values: list("'-01:00:00'|'00:00:00'|'00:00:01'|'12:00:00'|'100:00:00'"), probes: list("'06:00:00'")},
		{tag: "year", definition: "year", family: others, values: list("1901|1999|2020|2155"), probes: list("2000|2021")},
		{tag: "enum", definition: "enum('a','b','c','d')", family: others, values: list("'a'|'b'|'c'|'d'"), probes: list("'bb'|'z'"), refused: "'z'"},
		{tag: "set", definition: "set('a','b','c')", family: others, values: list("''|'a'|'b'|'a,b'|'c'"), probes: list("'a'"), refused: "'z'"},
	}
)
