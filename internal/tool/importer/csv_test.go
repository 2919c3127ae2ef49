package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/varvedb/varve/internal/tool/importer"
)

// importCSV loads a file into a new table t, with the command's defaults unless format has others.
func (f *fixture) importCSV(columns, text string, cfg importer.Config, format importer.CSV) error {
	f.Helper()
	f.exec("create database if not exists shop; drop table if exists shop.t; create table shop.t (" + columns + ")")
	format.Table, format.Null, format.Header = "t", `\N`, true
	cfg.CSV = &format
	return f.newImport(cfg, f.write("t.csv", text)).Run(f.Context())
}

const people = "id int primary key, name varchar(20), price decimal(8,2)"

func TestACSVLoadsTheSameHoweverItWasSaved(t *testing.T) {
	f := newFixture(t)
	const clean = "id,name,price\n1,Zoë,1.50\n2,\"a, b\",\\N\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id\tname\tprice\r\n1\tZoë\t1.5\r\n2\ta, b\t\r\n")
	for name, text := range map[string]string{
		"clean":          clean,
		"CR":             strings.ReplaceAll(clean, "\n", "\r"),
		"CR CR LF":       strings.ReplaceAll(clean, "\n", "\r\r\n"),
		"blank lines":    "\n" + strings.ReplaceAll(clean, "\n", "\n\n"),
		"empty rows":     clean + ",,\n,,\n\x1a",
		"UTF-8 mark":     "\xef\xbb\xbf" + clean,
		"Unicode text":   utf16,
		"semicolons":     "id;name;price\n1;Zoë;1,5\n2;a, b;\n",
		"sep=":           "sep=|\r\nid|name|price\r\n1|Zoë|1.5\r\n2|a, b|\r\n",
		"header's space": " ID ,Name ,price \n 1 ,Zoë, 1.5\n2,\"a, b\",\"\"\n",
		"padded":         "id, name, price\n1, Zoë, 1.5\n2, \"a, b\", \n",
		"unused column":  "id,name,price,\n1.0,Zoë,1.5,\n2.0,\"a, b\",,\n",
	} {
		if err := f.importCSV(people, text, importer.Config{}, importer.CSV{}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		f.expect("select group_concat(concat_ws('|', id, name, price) order by id separator '/') from shop.t -- "+name, "1|Zoë|1.50/2|a, b")
	}
	f.must(f.importCSV(people, "id,name\n1,Zo\xeb\n", importer.Config{}, importer.CSV{Encoding: "windows-1252"}))
	f.expect("select name from shop.t", "Zoë")
}

func TestBytesThatAreNoTextAreRefused(t *testing.T) {
	f := newFixture(t)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("id,name\n1,a\n2,b")
	for text, encoding := range map[string]string{
		"id,name\n1,a\n2,M\x81ller\n": "windows-1252",
		"id,name\n1,a\n2,\x82":        "shift_jis",
		utf16 + "c":                   "",
		utf16 + "\x00\xd8c\x00":       "",
	} {
		t.Logf("%q", text)
		f.expectRefusal(f.importCSV(people, text, importer.Config{}, importer.CSV{Encoding: encoding}), "t.csv", 3)
	}
	f.must(f.importCSV(people, utf16+"\xfd\xff", importer.Config{}, importer.CSV{}))
	f.expect("select name from shop.t where id = 2", "b\ufffd")
}

func TestABlankLineAmongTheValuesOfOneColumnIsARow(t *testing.T) {
	f := newFixture(t)
	f.must(f.importCSV("n int", "n\n1\n\n2\n\n\n", importer.Config{}, importer.CSV{}))
	f.expect("select concat(count(*), ' ', count(n)) from shop.t", "3 2")
}

func TestAFileThatIsNotTheTablesIsRefused(t *testing.T) {
	f := newFixture(t)
	for text, line := range map[string]int{
		"":                                     1,
		"\xef\xbb\xbf":                         1,
		"<html>503 Service Unavailable</html>": 1,
		"1,Anna,1.50\n":                        1,
		"id,name,ID\n":                         1,
		"id,name\r1,Anna\r\r2\r":               4,
		"id,name,\n1,Anna,x\n":                 2,
		"id,name\n1,Zo\xeb\n":                  2,
		"name,id\nAnna,1\nname,id\n":           3,
		"name,id\nAnna,1\n\ufeffBo,2\n":        3,
		"id;price\n1;1.234\n":                  2,
		"id;price\n1;1,5\n2;1.5\n":             3,
	} {
		t.Logf("%q", text)
		f.expectRefusal(f.importCSV(people, text, importer.Config{}, importer.CSV{}), "t.csv", line)
	}
}

func TestAValueIsKeptOrElseRefusedWithItsCure(t *testing.T) {
	f := newFixture(t)
	var plain importer.CSV
	for _, c := range []struct {
		column, field string
		format        importer.CSV
		want          string // the value, or after "!" a part of the refusal
	}{
		{"date", "03/04/24", plain, "!four digits"},
		{"date", "25.12.23", importer.CSV{DateOrder: "dmy"}, "!four digits"},
		{"date", "03/04/2024", plain, "!--date-order"},
		{"date", "3/4/2024", importer.CSV{DateOrder: "mdy"}, "2024-03-04"},
		{"date", "03.04.2024", importer.CSV{DateOrder: "dmy"}, "2024-04-03"},
		{"date", "2024/3/4 0:00", plain, "2024-03-04"},
		{"date", "20240304", plain, "2024-03-04"},
		{"date", "240304", plain, "!not a date"},
		{"date", "2024-03-04 10:11:12", plain, "!--allow-warnings"},
		{"datetime", "2024-03-04 12:05 AM", plain, "2024-03-04 00:05:00"},
		{"datetime", "2024-03-04T10:11:12.000Z", plain, "2024-03-04 10:11:12"},
		{"timestamp null", "2024-03-04 10:11:12+02", plain, "2024-03-04 08:11:12"},
		{"datetime", "2024-03-04 10:11:12.5", plain, "!--allow-warnings"},
		{"datetime(3)", "2024-03-04 10:11:12.5", plain, "2024-03-04 10:11:12.500"},
		{"time", "9:30 pm", plain, "21:30:00"},
		{"time", "-1:30", plain, "-01:30:00"},
		{"time", "930", plain, "!not a time"},
		{"year", "24", plain, "!four digits"},
		{"int", "12.500", plain, "!--decimal"},
		{"int", "12.000", plain, "!--decimal"},
		{"int", "1,234", plain, "!--decimal"},
		{"int", "12.500", importer.CSV{Decimal: ','}, "12500"},
		{"int", "1,234,567", plain, "1234567"},
		{"int", "12.5", plain, "!--allow-warnings"},
		{"int", "1e+05", plain, "100000"},
		{"bigint", "1.23457E+11", plain, "!spreadsheet"},
		{"int", "NULL", plain, "!--null"},
		{"boolean", "TRUE", plain, "1"},
		{"decimal(8,2)", "1.234", plain, "!--allow-warnings"},
		{"decimal(8,3)", "1.234", plain, "1.234"},
		{"decimal(8,2)", "1.234,5", plain, "1234.50"},
		{"decimal(8,2)", "-.500", plain, "-0.50"},
		{"decimal(8,2)", "1.900E+01", plain, "19.00"},
		{"double(8,2)", "1.2345", plain, "!--allow-warnings"},
		{"double(10,0)", "19.49", plain, "!--allow-warnings"},
		{"double(10,0)", "19.00", plain, "19"},
		{"float(10,2)", "1234567.89", plain, "!--allow-warnings"},
		{"float", "16777217", plain, "!--allow-warnings"},
		{"float", "1e-60", plain, "!--allow-warnings"},
		{"float", "-0.100", plain, "-0.1"},
		{"float", "0", plain, "0"},
		{"double", "9007199254740993", plain, "!--allow-warnings"},
		{"double", "0.10000000000000001", plain, "0.1"},
		{"double", "1.5E-3", plain, "0.0015"},
		{"bit(8)", "1", plain, "\x01"},
		{"bit(8)", "00000101", plain, "!decimal number"},
		{"enum('a','b')", "2", plain, "!position"},
		{"enum('2','1')", "1", plain, "1"},
		{"enum('-1','0','1')", "+1", plain, "!position"},
		{"enum('+44','+1')", "+1", plain, "+1"},
		{"set('a','b')", "+3", plain, "!position"},
		{"varchar(3)", "abc  ", plain, "!--allow-warnings"},
		{"varchar(3)", "éé ", plain, "éé "},
		{"datetime", "2024-03-04 -05:00", plain, "!not a date"},
		{"year", "0024", plain, "!four digits"},
		{"varchar(9)", " 007 ", plain, " 007 "},
	} {
		err := f.importCSV("v "+c.column, fmt.Sprintf("v\n%q\n", c.field), importer.Config{}, c.format)
		cure, refused := strings.CutPrefix(c.want, "!")
		switch {
		case refused != (err != nil), refused && !(strings.Contains(err.Error(), cure) && strings.Contains(err.Error(), fmt.Sprintf("t.csv:2: %q", c.field))):
			t.Errorf("%s for a %s: %v", c.field, c.column, err)
		case !refused:
			f.expect("select v from shop.t -- "+c.field, c.want)
		}
	}
	f.must(f.importCSV("v decimal(8,2)", "v\n1.236\n", importer.Config{AllowWarnings: true}, plain))
	f.expect("select v from shop.t", "1.24")
}

func TestAFileWithNoHeaderIsReadInOneWayOrRefused(t *testing.T) {
	f := newFixture(t)
	for _, c := range []struct{ columns, text, want string }{ // the rows, or after "!" a part of the refusal
		{"v text, price decimal(8,2)", "Apfel;1,50\n", "!--separator"},
		{"v text, price decimal(8,2)", "Apfel;1.50\n", "Apfel"},
		{"v text", "f(a, b)\nreturn x;\n", "!--separator"},
		{"v text", "a\nb\x1a", "a,b"},
		{"v text", "\xff\xfe\x00\x00a\x00\x00\x00", "!UTF-32"},
		{"v text", "\x00a\x00b\x00\n", "!UTF-16"},
		{"n int, v bit(8)", "1,\x01\n2,0\n", "!raw bytes"},
		{"n int, v bit(8)", "1, \n2,\x01\n", "!raw bytes"},
	} {
		f.exec("create database if not exists shop; drop table if exists shop.t; create table shop.t (" + c.columns + ")")
		err := f.newImport(importer.Config{CSV: &importer.CSV{Table: "t", Null: `\N`}}, f.write("t.csv", c.text)).Run(t.Context())
		if cure, refused := strings.CutPrefix(c.want, "!"); refused != (err != nil) || refused && !strings.Contains(err.Error(), cure) {
			t.Errorf("%q: %v", c.text, err)
		} else if !refused {
			f.expect("select group_concat(v order by v) from shop.t", c.want)
		}
	}
}

// expectRows loads a file into a table of an id and a text. want is the texts, or after "!" a part of the refusal.
func (f *fixture) expectRows(text string, cfg importer.Config, format importer.CSV, want string) {
	f.Helper()
	f.exec("create database if not exists shop; drop table if exists shop.t; create table shop.t (id int primary key, v text)")
	format.Table, format.Null, cfg.CSV = "t", `\N`, &format
	err := f.newImport(cfg, f.write("t.csv", text)).Run(f.Context())
	if cure, refused := strings.CutPrefix(want, "!"); refused != (err != nil) || refused && !strings.Contains(err.Error(), cure) {
		f.Errorf("%q: want %q, got %v", text, want, err)
	} else if !refused {
		f.expect(fmt.Sprintf("select group_concat(coalesce(v, 'null') order by id separator '|') from shop.t -- %q", text), want)
	}
}

func TestABackslashIsTextOrAnEscapeOnlyIfThatIsSure(t *testing.T) {
	f := newFixture(t)
	const mysql, none, unsure = importer.MySQLEscapes, importer.None, "!or --escapes mysql"
	for _, c := range []struct{ text, escapes, quotes, want string }{
		{"1\tD:\\\\shoots\n2\t\\N\n", "", "", unsure},
		{"1\tD:\\\\shoots\n2\t\\N\n", mysql, "", `D:\shoots|null`},
		{"1\tD:\\\\shoots\n2\t\\N\n", none, "", `D:\\shoots|null`},
		{"1\ta\\\nb\n", "", "", unsure},
		{"1\ta\\nb\n", "", "", unsure},
		{"1,a\\,b\n", "", "", unsure},
		{"1,\"a \\\"b\\\"\"\n", "", "", unsure},
		{"1,\"a\\nb\"\n", "", "", unsure},
		{"1,a\\0\n", "", "", unsure},
		{"1\ta\\\nb\\\tc\\0\n2\t\\\\N\n3\td\r\n4\t\n", mysql, "", "a\nb\tc\x00|\\N|d\r|"},
		{"1,\"a \\\"b\\\"\"\r\n2,c\nd\r\n", mysql, "", "a \"b\"|c\nd"},
		{"1,D:\\shoots\n", mysql, "", "!--escapes none"},
		{"1\tcut sho", mysql, "", "!cut short"},
		{"1\t\"Fern\"\n", "", "", "!--quotes none"},
		{"1\t\"Fern\" II\n", mysql, "", "!--quotes none"},
		{"1\t\"Fern\"\n", mysql, none, `"Fern"`},
		{"1\t\"Fern\"\n", "", importer.DoubleQuotes, "Fern"},
		{"1,D:\\shoots\\nov\n2,\\N\n", "", "", `D:\shoots\nov|null`},
		{"1,C:\\temp\\new\n", "", "", `C:\temp\new`},
		{"1,\\\\nas\n2,\\\\nas\\photos\\\n", "", "", `\\nas|\\nas\photos\`},
		{`1,"{""a"":""b\nc""}"`, "", "", `{"a":"b\nc"}`},
	} {
		f.expectRows(c.text, importer.Config{Escapes: c.escapes}, importer.CSV{Quotes: c.quotes}, c.want)
	}
}

func TestTitlesAndExtraColumnsAreLeftOutOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	const titled, extra = "Our \"best photos\r\n\r\nid;v\r\n1;a\r\n", "id,Notes,v\n1,x,a\n"
	for _, c := range []struct {
		text   string
		format importer.CSV
		want   string
	}{
		{titled, importer.CSV{Header: true}, "!give --skip-lines 2"},
		{titled, importer.CSV{Header: true, SkipLines: 2}, "a"},
		{titled, importer.CSV{Header: true, SkipLines: 9}, "!ends within"},
		{"Title\rid,v\r1,a\rx,b\r", importer.CSV{Header: true, SkipLines: 1}, "!t.csv:4:"},
		{extra, importer.CSV{Header: true}, `!--ignore-column "Notes"`},
		{extra, importer.CSV{Header: true, IgnoreColumns: []string{"notes"}}, "a"},
		{",id,v\n0,1,a\n", importer.CSV{Header: true}, "!--ignore-column ''"},
		{",id,v\n0,1,a\n", importer.CSV{Header: true, IgnoreColumns: []string{""}}, "a"},
		{"x;1;y;a\n", importer.CSV{IgnoreColumns: []string{"3", "1"}}, "a"},
		{"x,1,a\n", importer.CSV{IgnoreColumns: []string{"x"}}, "!position from 1 to 3"},
	} {
		f.expectRows(c.text, importer.Config{}, c.format, c.want)
	}
}

func TestAnExportsFirstRowIsNotTakenForExcelsHint(t *testing.T) {
	f := newFixture(t)
	f.exec("create database shop; create table shop.t (s text)")
	cfg := importer.Config{Escapes: importer.MySQLEscapes, CSV: &importer.CSV{Table: "t", Quotes: importer.None}}
	f.must(f.newImport(cfg, f.write("t.txt", "sep=;\nfern\n")).Run(t.Context()))
	f.expect("select group_concat(s order by s) from shop.t", "fern,sep=;")
}
