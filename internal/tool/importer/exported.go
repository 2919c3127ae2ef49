package importer

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// Some dumps keep their rows as delimited text: Dumpling's in .csv files, mydumper's in the .dat files that its LOAD DATA statements
// name, and those of mysqldump --tab in .txt files. A server wrote the values, so they go to the server as they are, like an INSERT's.

// export is how one such file is read.
type export struct {
	recordReader
	table   string
	targets []target // of each field, or nil if the first line names them
	header  bool
	// bareAreNumbers says that all text is in quotes.
	bareAreNumbers bool
	// options, if it is not nil, is shown each record.
	options *tabOptions
}

// target is the column that a field is for, with what the INSERT has around its value. A field with no column is left out.
type target struct{ column, before, after string }

var bareNumber = regexp.MustCompile(`^-?[\d.]+([eE][-+]?\d+)?$`)

// read returns how many rows the file has.
func (e *export) read(r *lineReader, sc *script, k *chunker) (rows int64, _ error) {
	e.lineReader = r
	e.terminator = cmp.Or(e.terminator, terminatorOf(r.peek(lookAhead), e.escapes, e.quotes))
	if e.header && !e.atEnd() {
		if err := e.recordReader.read(); err != nil {
			return 0, err
		}
		for _, f := range e.fields[min(len(e.targets), len(e.fields)):] {
			e.targets = append(e.targets, target{column: string(e.text(f))})
		}
	}
	var names []string
	for _, t := range e.targets {
		if t.column != "" {
			names = append(names, QuoteName(t.column))
		}
	}
	head := "INSERT INTO " + QuoteName(e.table) + " (" + strings.Join(names, ",") + ") VALUES "
	if e.atEnd() && e.header { // a first line that is really a row must not pass for a header
		if i := slices.IndexFunc(e.targets, func(t target) bool { return !slices.Contains(sc.definedBy[e.table], t.column) }); i >= 0 {
			return 0, badInput(Place{e.File, 1}, "the first line must name columns of table %s, and it has %.60q", e.table, e.targets[i].column)
		}
	}
	for ; !e.atEnd(); rows++ {
		at := e.Place
		if err := e.recordReader.read(); err != nil || e.err != nil {
			return 0, cmp.Or(e.err, err)
		}
		if e.options != nil {
			e.options.note(&e.recordReader, at)
		}
		if rows == 0 {
			if err := sc.beginRows(at, e.table); err != nil {
				return 0, err
			}
		}
		if err := k.addRow(e.table, head, at, func(rows []byte) ([]byte, error) { return e.appendRow(rows, at) }); err != nil {
			return 0, err
		}
	}
	if e.err != nil { // a resumed import would take the open chunk for a full one
		return 0, e.err
	}
	return rows, k.flush()
}

func (e *export) appendRow(rows []byte, at Place) ([]byte, error) {
	if len(e.fields) != len(e.targets) {
		return nil, badInput(at, "this line has %d fields for %d columns, so the file is damaged, or was not written with its program's usual separators", len(e.fields), len(e.targets))
	}
	separator := byte('(')
	for i, f := range e.fields {
		t := e.targets[i]
		if t.column == "" {
			continue
		}
		rows, separator = append(append(rows, separator), t.before...), ','
		switch text := e.text(f); {
		case f.isBare() && string(text) == `\N`:
			rows = append(rows, "NULL"...)
		case !f.quoted && e.bareAreNumbers && !bareNumber.Match(text):
			return nil, badInput(at, `%.60q in column %s has no quotes, and is neither a number nor \N; export it again without --csv-null-value`, text, t.column)
		default:
			rows = appendString(rows, text)
		}
		rows = append(rows, t.after...)
	}
	return append(rows, ')'), nil
}

// readDumplingsRows reads a .csv file of a directory. Its table is the one that the schema file with the same stem has created.
func readDumplingsRows(r *lineReader, f file, k chunker, sc *script) error {
	e := export{table: sc.tables[f.stem()], header: true, bareAreNumbers: r.startsWith(`"`)}
	if e.table == "" {
		return badInput(r.Place, "the directory lacks %s-schema.sql, which would create the table for these rows", f.stem())
	} else if r.atEnd() {
		return badInput(r.Place, "the file is empty, so it was probably not copied whole; remove it if the table has no rows")
	}
	e.separator, e.escapes, e.quotes = ',', cmp.Or(sc.escapes, MySQLEscapes), None
	if e.bareAreNumbers {
		e.quotes = DoubleQuotes
	}
	if err := k.to.statement(statement{Place: r.Place, kind: setting, text: "SET NAMES utf8mb4"}); err != nil {
		return err
	}
	sc.keys.off = true
	rows, err := e.read(r, sc, &k)
	sc.tally.rows[f.stem()] += rows
	return err
}

// readTabRows follows the CREATE TABLE of a file of mysqldump --tab. The rows then have that file's time zone, and come before its triggers.
func (d *dumpReader) readTabRows(create statement, name string) error {
	e := export{table: create.table}
	e.separator, e.terminator, e.escapes, e.quotes = '\t', "\n", MySQLEscapes, None
	if d.script.escapes != MySQLEscapes {
		e.options = &d.script.tabOptions
	}
	e.rawWidths = map[int]int{}
	for i, column := range definedColumns(d.script.modes.lex(create.text)) {
		if len(column) > 3 && column[1].Is("bit") && column[2].Is("(") {
			bits, _ := strconv.Atoi(column[3].Text)
			e.rawWidths[i] = (bits + 7) / 8
		}
		if column.has("generated") {
			e.targets = append(e.targets, target{})
		} else {
			e.targets = append(e.targets, target{column: column[0].Value()})
		}
	}
	const settings = "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO', character_set_client = @@character_set_connection"
	if err := d.to.statement(statement{Place: create.Place, kind: setting, text: settings}); err != nil {
		return err
	}
	d.script.keys.off = true
	return d.readRowsOf(create.Place, name, &e)
}

// definedColumns returns the columns' definitions in a CREATE TABLE that a server has printed.
func definedColumns(create tokens) []tokens {
	open := slices.IndexFunc(create, func(t parse.Token) bool { return t.Is("(") })
	return slices.DeleteFunc(splitAtCommas(create[open+1:]), func(part tokens) bool {
		return len(part) == 0 || part[0].Is("primary", "unique", "key", "index", "fulltext", "spatial", "constraint", "foreign", "check", "period")
	})
}

func (d *dumpReader) readRowsOf(at Place, name string, e *export) error {
	read, ok := d.script.unread[name]
	if !ok {
		return badInput(at, "the directory is incomplete: it lacks %s", name)
	}
	delete(d.script.unread, name)
	return read(func(r *lineReader) error {
		rows, err := e.read(r, d.script, &d.chunker)
		d.rows += rows
		return err
	})
}

// readLoadData takes a LOAD DATA of the form that mydumper writes, for a file in the same directory.
func (d *dumpReader) readLoadData(at Place, ts tokens) error {
	refusal := badInput(at, "an import takes LOAD DATA only as mydumper writes it, with one character between fields, and double quotes or none")
	options := map[string]string{"fields terminated by": "\t", "escaped by": `\`, "lines terminated by": "\n"}
	takeOption := func(name string, phrases ...string) {
		if ts.take(phrases...) && len(ts) > 0 {
			options[name], ts = ts[0].Value(), ts[1:]
		}
	}
	takeOption("infile", "load data local infile")
	ts.take("replace", "ignore")
	ts.take("into table")
	e := export{table: d.script.takeTable(&ts)}
	takeOption("character set", "character set")
	ts.take("fields")
	takeOption("fields terminated by", "terminated by")
	takeOption("enclosed by", "enclosed by", "optionally enclosed by")
	takeOption("escaped by", "escaped by")
	ts.take("lines")
	takeOption("starting by", "starting by")
	takeOption("lines terminated by", "terminated by")
	takeOption("ignore", "ignore")
	ts.take("lines")
	ignored, _ := strconv.Atoi(options["ignore"])
	e.header, e.terminator, e.targets = ignored == 1, options["lines terminated by"], loadTargets(ts)
	e.quotes = map[string]string{"": None, `"`: DoubleQuotes}[options["enclosed by"]]
	e.escapes = map[string]string{`\`: MySQLEscapes}[options["escaped by"]]
	if slices.Contains([]string{options["infile"], e.table, e.terminator, e.quotes, e.escapes}, "") ||
		len(options["fields terminated by"]) != 1 || options["starting by"] != "" || ignored > 1 || e.targets == nil {
		return refusal
	}
	e.separator = options["fields terminated by"][0]
	if charset := options["character set"]; charset != "" {
		if err := d.to.statement(statement{Place: at, kind: setting, text: "SET NAMES " + QuoteName(charset)}); err != nil {
			return err
		}
	}
	return d.readRowsOf(at, file{path: options["infile"]}.name(), &e)
}

// loadTargets reads "(a, @b) SET b = UNHEX(@b)". It returns nil unless each variable is used once, for one column.
func loadTargets(ts tokens) (targets []target) {
	end := slices.IndexFunc(ts, func(t parse.Token) bool { return t.Is(")") })
	if end < 0 || !ts[0].Is("(") {
		return nil
	}
	fields, rest := splitAtCommas(ts[1:end]), ts[end+1:]
	computed := map[string]target{}
	if rest.take("set") {
		for _, set := range splitAtCommas(rest) {
			i := slices.IndexFunc(set, func(t parse.Token) bool { return userVariable(t) != "" })
			if i < 2 || !set[1].Is("=") || computed[userVariable(set[i])] != (target{}) || strings.Contains(set[i+1:].String(), "@") || checkValues(Place{}, set[2:], true) != nil {
				return nil
			}
			computed[userVariable(set[i])] = target{set[0].Value(), strings.ReplaceAll(set[2:i].String(), " (", "("), " " + set[i+1:].String()}
		}
	} else if len(rest) > 0 {
		return nil
	}
	for _, f := range fields {
		if len(f) != 1 {
			return nil
		}
		t := target{column: f[0].Value()}
		if variable := userVariable(f[0]); variable != "" {
			t = computed[variable]
			delete(computed, variable)
		}
		targets = append(targets, t)
	}
	if len(computed) > 0 || slices.Contains(targets, target{}) {
		return nil
	}
	return targets
}
