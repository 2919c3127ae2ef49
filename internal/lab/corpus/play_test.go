package corpus

import (
	"database/sql"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// verdict is how Varve's reply to a statement compares with a control's.
type verdict string

const (
	same     verdict = "same"
	open     verdict = "open"   // it differs only where SQL allows several answers
	listed   verdict = "listed" // it differs, for a reason that is listed
	wrong    verdict = "wrong"
	refused  verdict = "refused"
	crashed  verdict = "crashed"
	unset    verdict = "unset"    // a table that it names is not alike in both, so it does not count
	accepted verdict = "accepted" // the control refuses it and Varve does not, so it does not count
)

// kind is what a statement does.
type kind string

const (
	read   kind = "read"
	write  kind = "write"
	define kind = "define"
)

// outcome is the verdict on one statement.
type outcome struct {
	statement
	kind      kind
	verdict   verdict
	detail    string
	byMariaDB bool
}

// pair keeps a control and a Varve in step.
type pair struct {
	name           string // the control's
	control, varve *client
	shuffler       *client // a second session of the control

	known    map[string]*table // by name; it is emptied by whatever may change the tables
	unlike   map[string]bool   // tables and views whose definitions may differ
	prepared map[string]string
	outcomes []outcome
}

// table is what is known of a name. It is nil if the control has no such table or view.
type table struct {
	view  string // its CREATE VIEW, if it is one
	alike bool
}

// Both servers get a collation that they share, and allow the bare columns in groups that the suite is full of.
const (
	collation   = "utf8mb4_general_ci"
	defaultMode = "'STRICT_TRANS_TABLES,ERROR_FOR_DIVISION_BY_ZERO'"
)

func pattern(text string) *regexp.Regexp { return regexp.MustCompile("(?is)" + text) }

var (
	isRead   = pattern(`^[(\s]*(select|with|values)\b`)
	isWrite  = pattern(`^(insert|replace|update|delete|truncate)\b`)
	isDefine = pattern(`^(create|alter|drop|rename)\s+(or\s+replace\s+|unique\s+|algorithm\s*=\s*\w+\s+)*(tables?|view|index)\b`)
	isShared = pattern(`^(begin$|start transaction|commit|rollback|set\s+(@\w+\s*:?=[^@]*$|(@@)?(session[ .])?(group_concat_max_len|time_zone)\s*=\s*[^@]*$))`)
	defined  = pattern(`^(?:create|alter)\b.*?\b(?:table|view|on)\s+(?:if not exists\s+)?(?:test\.)?\x60?(\w+)`)
	setsMode = pattern(`^set\s+(@@)?(session[ .]|local[ .])?sql_mode\s*=\s*(.*)`)
	prepares = pattern(`^prepare\s+(\w+)\s+from\s+["']([^?\\]*)["']$`)
	executes = pattern(`^execute\s+(\w+)$`)

	replacesTable = pattern(`^create\s+or\s+replace\s+table\s+(\w+)`)

	// ofMariaDB matches what says how MariaDB is to store a table or run a statement, and is left out.
	ofMariaDB   = pattern(`\bengine\s*=?\s*(myisam|innodb|aria|maria|memory|heap)\b|\btemporary\b|^set\s+statement\s.*?\sfor\s`)
	otherEngine = pattern(`\bengine\s*=\s*(merge|mrg_myisam)\b`) // whose tables have the rows of others
	// ofServer matches a statement that asks about the server, the session or the time, and not about tables.
	ofServer = pattern(`@@|\b(information_schema|performance_schema|mysql)\s*\.|\binto\s+(out|dump)file|\b(current_\w+|localtime\w*)\b|` +
		`\b(now|sysdate|cur(date|time)|utc_\w+|uuid\w*|sleep|benchmark|\w*user|version|connection_id|row_count|get_lock|load_file|convert_tz)\s*\(|\b(rand|unix_timestamp)\s*\(\s*\)`)
	sequence = pattern(`\bseq_(\d+)_to_(\d+)\b`)
)

func (p *pair) both(text string) (want, got reply) { return p.control.run(text), p.varve.run(text) }

func (p *pair) begin() {
	p.prepared, p.unlike = map[string]string{}, map[string]bool{}
	p.both("set names utf8mb4 collate " + collation)
	p.both("set time_zone = '+00:00', group_concat_max_len = 1024")
	p.setMode(defaultMode)
	p.both("set max_execution_time = 20000")
	p.shuffler.run("set max_execution_time = 20000")
	p.shuffler.run("set names utf8mb4 collate " + collation + ", sql_mode = '', time_zone = '+00:00'")
	p.emptyDatabase()
}

func (p *pair) emptyDatabase() {
	p.both("drop database if exists test")
	p.both("create database test collate " + collation)
	p.both("use test")
	p.known = nil
}

func (p *pair) play(s statement) {
	s.text = strings.TrimSpace(ofMariaDB.ReplaceAllString(s.text, ""))
	if parts := executes.FindStringSubmatch(s.text); parts != nil {
		s.text = p.prepared[parts[1]]
		delete(p.prepared, parts[1])
	}
	switch {
	case !utf8.ValidString(s.text), otherEngine.MatchString(s.text):
	case setsMode.MatchString(s.text):
		p.setMode(setsMode.FindStringSubmatch(s.text)[3])
	case prepares.MatchString(s.text):
		parts := prepares.FindStringSubmatch(s.text)
		p.prepared[parts[1]] = strings.TrimSpace(parts[2])
	case isShared.MatchString(s.text), s.repeated && isWrite.MatchString(s.text):
		p.both(s.text)
		p.known = nil
	case replacesTable.MatchString(s.text): // which only MariaDB can do in one statement
		p.both("drop table if exists " + replacesTable.FindStringSubmatch(s.text)[1])
		s.text, p.known = replacesTable.ReplaceAllString(s.text, "create table $1"), nil
		p.define(s)
	case isDefine.MatchString(s.text):
		p.define(s)
	case ofServer.MatchString(s.text):
	case isRead.MatchString(s.text):
		p.read(s)
	case isWrite.MatchString(s.text):
		p.write(s)
	case strings.HasPrefix(strings.ToLower(s.text), "drop database"): // every USE was passed over
		p.emptyDatabase()
	}
}

// setMode takes any mode but a plain string, and any that Varve refuses, for a return to the default.
func (p *pair) setMode(mode string) {
	if strings.ContainsAny(mode, "@(") || strings.EqualFold(mode, "default") || p.varve.run("set sql_mode = "+mode).err != nil {
		mode = defaultMode
	}
	p.both("set sql_mode = " + mode)
	p.control.run("/*M! set sql_mode = concat(@@sql_mode, ',TIME_ROUND_FRACTIONAL') */") // MariaDB then does as MySQL does
}

func (p *pair) record(s statement, k kind, v verdict, want, got reply) {
	o := outcome{statement: s, kind: k, verdict: v}
	if v != same && v != unset {
		ordered := k == read && isOrdered(s.text)
		o.detail = fmt.Sprintf("%-8s %s\n\tVarve:   %s", p.name+":", want.describe(ordered), got.describe(ordered))
	}
	p.outcomes = append(p.outcomes, o)
}

// compareErrors returns the verdict on a statement that failed somewhere or does not count, and otherwise "".
func compareErrors(alike bool, want, got reply) verdict {
	switch {
	case got.err != nil && int(got.err.Number) == sqlerr.Internal.Number:
		return crashed
	case want.err != nil && got.err == nil && alike:
		return accepted
	case want.err != nil, !alike:
		return unset
	case got.err != nil:
		return refused
	}
	return ""
}

func (p *pair) read(s statement) {
	names := p.tablesOf(s.text)
	want, got := p.both(s.text)
	v := compareErrors(p.alike(names), want, got)
	switch {
	case v != "":
	case want.same(got, isOrdered(s.text)):
		v = same
	case p.isOpen(s.text, names, want, got):
		v = open
	default:
		v = wrong
	}
	p.record(s, read, v, want, got)
}

// write compares the tables that a write names, and then puts Varve's right, for the sake of what follows.
func (p *pair) write(s statement) {
	v, want, got := p.change(s)
	if v == wrong && len(want.rows) == len(got.rows) && p.takesRowsInOrder(s.text) {
		v = open
	}
	p.record(s, write, v, want, got)
	p.resynchronize(s.text)
}

// define keeps account of what only one of the servers has defined.
func (p *pair) define(s statement) {
	v, want, got := p.change(s)
	if ofServer.MatchString(s.text) && v != crashed {
		v = unset
	} else if v == wrong && len(want.rows) == len(got.rows) && takesSome.MatchString(s.text) && !isOrdered(s.text) {
		v = open
	}
	name := defined.FindStringSubmatch(strings.ToLower(s.text))
	if name != nil && (v == refused || v == accepted || v == unset && (want.err == nil || got.err == nil)) {
		p.unlike[name[1]] = true
	}
	p.record(s, define, v, want, got)
	p.resynchronize(s.text)
	for name := range p.unlike {
		if _, exists := p.known[name]; !exists {
			delete(p.unlike, name)
		}
	}
	for _, row := range p.varve.run("show full tables").rows {
		if _, exists := p.known[strings.ToLower(row[0])]; !exists && !sequence.MatchString(row[0]) {
			p.varve.run("drop " + strings.TrimPrefix(row[1], "BASE ") + " `" + row[0] + "`")
		}
	}
}

// change plays a statement. If that leaves a table different, it returns the rows of the table.
func (p *pair) change(s statement) (v verdict, want, got reply) {
	alike := p.alike(p.tablesOf(s.text))
	want, got = p.both(s.text)
	p.known = nil
	if v = compareErrors(alike, want, got); v != "" {
		return v, want, got
	}
	for _, name := range p.tablesOf(s.text) {
		if t := p.known[name]; !t.alike && t.view == "" {
			if rows, others := p.both("select * from `" + name + "`"); rows.err == nil {
				return wrong, rows, others
			}
		}
	}
	return same, want, got
}

// resynchronize copies the control's rows to each of a statement's tables that differs.
func (p *pair) resynchronize(text string) {
	for _, name := range p.tablesOf(text) {
		if t := p.known[name]; !t.alike && t.view == "" && p.varve.run("delete from `"+name+"`").err == nil {
			var rows []string
			for _, row := range p.control.run("select * from `" + name + "`").raw {
				rows = append(rows, literals(row))
			}
			p.varve.run("insert ignore into `" + name + "` values " + strings.Join(rows, ","))
			p.known[name] = p.inspect(name)
		}
	}
}

func literals(row []sql.NullString) string {
	all := make([]string, len(row))
	for i, v := range row {
		all[i] = fmt.Sprintf("unhex('%x')", v.String)
		if !v.Valid {
			all[i] = "null"
		}
	}
	return "(" + strings.Join(all, ",") + ")"
}

func (p *pair) alike(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !p.known[name].alike || p.unlike[name] })
}

// tablesOf returns every table and view that a statement may use, each view after all that it uses.
func (p *pair) tablesOf(text string) (names []string) {
	p.makeSequences(text)
	if p.known == nil {
		p.known = map[string]*table{}
		for _, row := range p.control.run("show tables").rows {
			p.known[row[0]] = nil
		}
	}
	seen := map[string]bool{}
	var visit func(text string)
	visit = func(text string) {
		for _, name := range word.FindAllString(strings.ToLower(text), -1) {
			if t, exists := p.known[name]; exists && !seen[name] {
				if t == nil {
					p.known[name] = p.inspect(name)
				}
				seen[name] = true
				visit(p.known[name].view)
				names = append(names, name)
			}
		}
	}
	visit(text)
	return names
}

// inspect compares a table's rows. A view need only exist, since what it returns is under test.
func (p *pair) inspect(name string) *table {
	if created := p.control.run("show create view `" + name + "`"); created.err == nil {
		return &table{view: created.rows[0][1], alike: p.varve.run("show create view `"+name+"`").err == nil}
	}
	want, got := p.both("select * from `" + name + "`")
	return &table{alike: want.same(got, false)}
}

// makeSequences gives the others a real table for each of MariaDB's virtual tables of numbers that a statement names.
func (p *pair) makeSequences(text string) {
	const maxRows = 20_000
	for _, parts := range sequence.FindAllStringSubmatch(text, -1) {
		first, _ := strconv.Atoi(parts[1])
		last, _ := strconv.Atoi(parts[2])
		var rows []string
		for n := first; n <= last && len(rows) <= maxRows; n++ {
			rows = append(rows, fmt.Sprintf("(%d)", n))
		}
		for _, c := range []*client{p.control, p.varve} {
			if len(rows) > 0 && len(rows) <= maxRows && c.run("select 1 from "+parts[0]+" limit 0").err != nil {
				c.run("create table " + parts[0] + " (seq bigint unsigned primary key)")
				c.run("insert into " + parts[0] + " values " + strings.Join(rows, ","))
			}
		}
	}
}
