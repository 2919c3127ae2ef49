package importer

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A dump is written for one session that runs it once, in order. An import spreads it over several sessions, and may be
// resumed. So it takes only the statements that are known to have the same effect either way, and refuses all others.

// kind is what an import does with a statement.
type kind int

const (
	ignored kind = iota
	// A setting is run on every connection.
	setting
	// A definition is run once, when all the rows before it are in their tables.
	definition
	// createsTable is a definition that need not wait for rows.
	createsTable
	// databaseOptions is a definition whose text is only what follows ALTER DATABASE and a name.
	databaseOptions
)

// script follows a dump's statements through all its files, and says what each means for the import.
type script struct {
	modes modes
	keys  keyChecks

	target    string // the name that the import will have
	named     string // the database of the dump's USE or CREATE DATABASE
	commented string // the one in its opening comment

	bulkLoading bulkLoading

	// These are for directories that keep rows as delimited text.
	escapes    string
	tabOptions tabOptions
	tables     map[string]string                              // the name of the table that the files of a stem have created
	definedBy  map[string][]string                            // the columns of each of those
	unread     map[string]func(func(*lineReader) error) error // reads each file that awaits a statement, by its name

	collations        collations
	source            source
	acceptsMySQLsJSON bool

	// These have folded names.
	mayExist map[string]bool // every table, and perhaps other words
	filled   map[string]bool // the tables that have had rows
	filling  string          // the table whose rows came last, if no definition has come since

	// These are the evidence that the program which wrote the dump has finished. One that fails between two statements leaves no other sign.
	hasContent    bool  // beyond settings
	unmatched     Place // of mysqldump's first comment, until its last has come
	unrestored    Place // of the first SET that saves a setting in a variable @OLD_..., until one has read that
	oldVariable   string
	begun         Place // of a BEGIN, until its COMMIT has come
	uncommitted   Place // of the first row that waits for a COMMIT because autocommit is off
	autocommitOff bool
	neverRestores bool // as phpMyAdmin did not before its release 3.4
	fromMydumper  bool // which says in another way that it has finished, so its database may really have been empty
	tally         tally
}

func newScript(target string) *script {
	keys := keyChecks{saved: map[string]bool{}, due: map[string]Place{}}
	counts := tally{rows: map[string]int64{}, files: map[string]bool{}}
	return &script{
		target: target, keys: keys, tally: counts, mayExist: map[string]bool{}, filled: map[string]bool{},
		tables: map[string]string{}, definedBy: map[string][]string{}, unread: map[string]func(func(*lineReader) error) error{},
	}
}

// original returns the name by which the dump may refer to its own database.
func (sc *script) original() string { return cmp.Or(sc.named, sc.commented, sc.target) }

var databaseComment = regexp.MustCompile("^-- (?:Host: .* )?Database: `?(.*?)`?\\s*$")

var oldPhpMyAdmin = regexp.MustCompile(`^-- version (2\.\d+|3\.[0-3])\.`)

func (sc *script) comment(at Place, text string) error {
	switch {
	case !strings.HasPrefix(text, "/*") && strings.Contains(strings.TrimRight(text, "\r\n"), "\r"):
		return badInput(at, "this comment runs on past a carriage return, and would hide what follows; save the file with LF or CR LF line ends")
	case strings.HasPrefix(text, "-- MySQL dump "), strings.HasPrefix(text, "-- MariaDB dump "):
		if err := sc.checkMatched(); err != nil {
			return err
		}
		sc.unmatched = at
	case strings.HasPrefix(text, "-- version "):
		sc.neverRestores = oldPhpMyAdmin.MatchString(text)
	case strings.HasPrefix(text, "-- Server version"):
		sc.source.noteVersion(text)
	case strings.HasPrefix(text, "-- Dump completed"):
		sc.unmatched, sc.unrestored, sc.hasContent = Place{}, Place{}, true // the database may really have been empty
	}
	if match := databaseComment.FindStringSubmatch(text); match != nil {
		sc.commented = match[1]
	}
	return nil
}

func (sc *script) checkMatched() error {
	if sc.unmatched != (Place{}) {
		return badInput(sc.unmatched, `the dump that begins here has no line "-- Dump completed", so it was cut short; if you meant to cut it, add that line`)
	}
	return nil
}

// followSaved is given each part of a SET. With or without comments, dumps begin by saving
// the settings that they change, in variables such as @OLD_SQL_MODE, and end by restoring them.
func (sc *script) followSaved(at Place, target parse.Token, value tokens) error {
	open, variable := sc.unrestored != Place{}, userVariable(target)
	switch {
	case open && slices.ContainsFunc(value, func(t parse.Token) bool { return userVariable(t) == sc.oldVariable }):
		sc.unrestored = Place{}
	case sc.fromMydumper || sc.neverRestores || !strings.HasPrefix(variable, "old_") || len(value) != 1 || systemVariable(value[0]) == "":
	case !open:
		sc.unrestored, sc.oldVariable = at, variable
	case variable == sc.oldVariable: // another dump begins
		return sc.errUnrestored()
	}
	return nil
}

func (sc *script) errUnrestored() error {
	return badInput(sc.unrestored, `the dump never restores the setting that it saves here, so it was cut short; if it is whole, end it with a line "-- Dump completed"`)
}

// end checks that the whole input has been a complete dump.
func (sc *script) end(first Place) error {
	switch open := cmp.Or(sc.begun, sc.uncommitted); {
	case sc.unmatched != Place{}:
		return sc.checkMatched()
	case sc.unrestored != Place{}:
		return sc.errUnrestored()
	case open != Place{}:
		return badInput(open, "the transaction that begins here has no COMMIT, so the dump was probably cut short")
	case len(sc.unread) > 0:
		return badInput(first, "no .sql file of the directory says what to do with %.400s; add the files that are missing, or move out those that are no part of the dump",
			strings.Join(slices.Sorted(maps.Keys(sc.unread)), ", "))
	case sc.tabOptions.suspected() != nil:
		return sc.tabOptions.suspected()
	case !sc.hasContent && !sc.fromMydumper:
		return badInput(first, "the dump is empty")
	}
	return sc.tally.check()
}

// tokens is the rest of a statement, as the server's lexer divides it.
type tokens []parse.Token

// take passes over a phrase if that comes next.
func (ts *tokens) take(phrases ...string) bool {
	for _, phrase := range phrases {
		words := strings.Fields(phrase)
		if len(words) <= len(*ts) && slices.EqualFunc((*ts)[:len(words)], words, func(t parse.Token, word string) bool { return t.Is(word) }) {
			*ts = (*ts)[len(words):]
			return true
		}
	}
	return false
}

// takeName returns "" if no name comes next.
func (ts *tokens) takeName() string {
	if len(*ts) == 0 || (*ts)[0].Kind > parse.Name && (*ts)[0].Text[0] != '"' { // which is a name under ANSI_QUOTES
		return ""
	}
	name := (*ts)[0].Value()
	*ts = (*ts)[1:]
	return name
}

func (ts tokens) has(words ...string) bool {
	return slices.ContainsFunc(ts, func(t parse.Token) bool { return t.Is(words...) })
}

func (ts tokens) String() string {
	var texts []string
	for _, t := range ts {
		texts = append(texts, t.Text)
	}
	return strings.Join(texts, " ")
}

// takeTable returns "" unless a table of the dump's own database comes next.
func (sc *script) takeTable(ts *tokens) string {
	name := ts.takeName()
	if !ts.take(".") {
		return name
	} else if system.SameName(name, sc.original()) {
		return ts.takeName()
	}
	return ""
}

// insert reads an INSERT up to its VALUES. It returns the table, and the same text without a database.
func (sc *script) insert(at Place, text string) (table, head string, _ error) {
	ts := sc.modes.lex(text)
	for ts.take("insert", "replace", "ignore", "delayed", "low_priority", "high_priority") {
	}
	ts.take("into")
	name := ts
	table = sc.takeTable(&ts)
	if table == "" || len(ts) > 0 && (!ts[0].Is("(") || !ts[len(ts)-1].Is(")")) || ts.has("select", ";") {
		return "", "", errInsert(at)
	}
	name = name[:len(name)-len(ts)]
	head = text[:name[0].Start] + QuoteName(table) + text[name[len(name)-1].End():] + " VALUES "
	return table, head, sc.beginRows(at, table)
}

// beginRows precedes each run of a table's rows.
func (sc *script) beginRows(at Place, table string) error {
	folded := catalog.Fold(table)
	if sc.filled[folded] && sc.filling != folded {
		return badInput(at, "the rows of table %s must all be together, and these come after other statements", table)
	}
	sc.filled[folded], sc.filling = true, folded
	sc.keys.note(folded, at)
	if sc.autocommitOff {
		sc.uncommitted = cmp.Or(sc.uncommitted, at)
	}
	return nil
}

func errInsert(at Place) error {
	return badInput(at, "an import takes only INSERT INTO table VALUES, for a table of the dump's own database")
}

// statement reads any statement but an INSERT.
func (sc *script) statement(at Place, text string) (s statement, err error) {
	ts := sc.modes.lex(text)
	if replaced := sc.collations.replace(text, ts); replaced != text {
		text, ts = replaced, sc.modes.lex(replaced)
	}
	for len(ts) > 0 && ts[len(ts)-1].Is(";") {
		ts = ts[:len(ts)-1]
	}
	s = statement{Place: at, text: text, original: sc.original()}
	if s.kind, err = sc.classify(&s, ts); err == nil && s.kind >= definition {
		sc.filling, sc.uncommitted = "", Place{}
		sc.hasContent = sc.hasContent || s.kind != databaseOptions
		sc.source.noteDefinition(s, ts)
		if changed := sc.source.checkJSON(ts); changed != nil && !sc.acceptsMySQLsJSON {
			return s, &BadInput{at, changed}
		}
	}
	return s, err
}

func (sc *script) classify(s *statement, all tokens) (kind, error) {
	ts, forRocksDB := all, sc.bulkLoading.ignores(all)
	if ts.take("create", "alter", "drop", "rename") {
		return sc.define(s, all[0], ts)
	}
	switch {
	case len(ts) == 0, forRocksDB:
		return ignored, nil
	case ts.has(";"): // several statements, under another delimiter
	case ts.take("set"):
		return sc.set(s.Place, ts)
	case ts.take("use"):
		return ignored, sc.nameDatabase(s.Place, ts.takeName())
	case ts.take("begin", "start transaction"):
		sc.begun, sc.uncommitted = s.Place, Place{}
		return ignored, nil
	case ts.take("commit"):
		sc.begun, sc.uncommitted = Place{}, Place{}
		return ignored, nil
	case ts.take("lock table", "lock tables", "unlock table", "unlock tables", "analyze", "optimize", "flush"):
		sc.uncommitted = Place{}
		return ignored, nil
	case ts.take("change master", "change replication", "stop slave", "start slave", "stop replica", "start replica"):
		return ignored, nil
	case ts.take("truncate"):
		return definition, nil
	case ts.take("delete from"): // which some tools write before a table's rows
		if table := sc.takeTable(&ts); table != "" && len(ts) == 0 {
			s.text, s.empties = "DELETE FROM "+QuoteName(table), table
			return definition, nil
		}
	}
	return 0, errStatement(s)
}

func errStatement(s *statement) error {
	return badInput(s.Place, "an import takes only definitions, settings and INSERTs of rows; remove this statement, and run it afterwards: %.60s", s.text)
}

// define reads the rest of a CREATE, ALTER, DROP or RENAME.
func (sc *script) define(s *statement, verb parse.Token, ts tokens) (kind, error) {
	for ts.take("or replace", "unique", "fulltext", "spatial", "sql security definer", "sql security invoker") || takeOption(&ts) {
	}
	switch {
	case ts.take("trigger", "procedure", "function", "event"):
		return definition, nil
	case ts.has(";"):
	case ts.take("database", "schema"):
		return sc.defineDatabase(s, verb, ts)
	case ts.take("index", "view"):
		return definition, nil
	case ts.take("table", "tables"):
		return sc.defineTable(s, verb, ts)
	}
	return 0, errStatement(s)
}

// takeOption passes over the ALGORITHM or the DEFINER of a view or a routine.
func takeOption(ts *tokens) bool {
	if !ts.take("algorithm =", "definer =") || len(*ts) == 0 {
		return false
	}
	*ts = (*ts)[1:]
	if !ts.take("( )") && len(*ts) > 0 && (*ts)[0].Kind == parse.AtName {
		*ts = (*ts)[1:]
	}
	return true
}

func (sc *script) defineTable(s *statement, verb parse.Token, ts tokens) (kind, error) {
	conditional := ts.take("if exists", "if not exists")
	rest := ts
	name := sc.takeTable(&rest)
	table := catalog.Fold(name)
	switch {
	case verb.Is("create") && ts.has("select", "table"), rest.take("start import", "finish import", "cancel import"):
		return 0, errStatement(s)
	case verb.Is("create"):
		sc.mayExist[table], s.table = true, name
		return createsTable, nil
	case table != "" && verb.Is("drop") && conditional && len(rest) == 0 && !sc.mayExist[table]:
		return ignored, nil
	case table != "" && verb.Is("alter") && len(rest) == 2 && rest.take("disable keys", "enable keys"):
		return ignored, nil
	case verb.Is("rename") || ts.has("rename"):
		for _, t := range ts {
			sc.mayExist[catalog.Fold(t.Value())] = true
		}
		sc.keys.rename(ts)
	case verb.Is("alter") && rest.has("references"):
		sc.keys.note(table, s.Place)
	}
	return definition, nil
}

// defineDatabase keeps only the options, since an import has a database of its own.
func (sc *script) defineDatabase(s *statement, verb parse.Token, ts tokens) (kind, error) {
	ts.take("if exists", "if not exists")
	if !verb.Is("alter") || len(ts) > 0 && !ts[0].Is("default", "character", "charset", "collate", "encryption", "read") {
		if err := sc.nameDatabase(s.Place, ts.takeName()); err != nil {
			return 0, err
		}
	}
	switch {
	case verb.Is("drop") && sc.hasContent:
		return 0, badInput(s.Place, "the dump drops its database after it has begun to fill it")
	case len(ts) == 0, verb.Is("create") && sc.hasContent:
		return ignored, nil
	}
	s.text = ts.String()
	return databaseOptions, nil
}

func (sc *script) nameDatabase(at Place, name string) error {
	switch {
	case name == "":
		return badInput(at, "this statement lacks the name of a database")
	case sc.named != "" && sc.named != name:
		return badInput(at, "the dump has the databases %s and %s, and an import takes one", sc.named, name)
	}
	sc.named = name
	return nil
}
