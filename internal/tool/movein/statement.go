package movein

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/tool/importer"
)

// statement is one that the log has as text. It is judged by its tokens, since another database's need not be one that Varve can parse.
type statement struct {
	text    string
	tokens  []parse.Token
	current string // the database of the session that ran it
	isOurs  func(database string) bool
}

// versionComment matches the beginning of one, by whether the server is MariaDB.
var versionComment = map[bool]*regexp.Regexp{false: regexp.MustCompile(`/\*!\d{5,6}`), true: regexp.MustCompile(`/\*M?!(\d{5,6})?`)}

// withoutVersions makes SQL of every version comment. The source has run them all, since it logs the others as plain comments.
func withoutVersions(text string, ansiQuotes, mariaDB bool) string {
	edits, from := parse.Edits{}, 0
	for _, t := range append(parse.LexQuoting(text, ansiQuotes), parse.Token{Start: len(text)}) {
		for _, at := range versionComment[mariaDB].FindAllStringIndex(text[from:t.Start], -1) {
			edits[parse.Extent{Start: from + at[0], End: from + at[1]}] = "/*! "
		}
		from = t.End()
	}
	return edits.Apply(text)
}

// withoutSettings blanks MariaDB's SET STATEMENT ... FOR. The event has those settings that matter.
func (s statement) withoutSettings() statement {
	if rest := s.after("for"); s.at(0).Is("set") && s.at(1).Is("statement") && len(rest.tokens) > 0 {
		rest.text = strings.Repeat(" ", rest.at(0).Start) + s.text[rest.at(0).Start:]
		return rest
	}
	return s
}

// errWritesRows is the verdict on any statement that is not known to leave rows alone.
var errWritesRows = errors.New("it may write rows")

func errStatement(text string) error {
	return fmt.Errorf("the log has a statement in place of its rows; every session needs binlog_format = ROW: %.200q", text)
}

var (
	ofDatabase = []string{"table", "tables", "view", "trigger", "procedure", "function", "event", "index", "sequence", "package"}
	ofServer   = []string{"user", "role", "server", "tablespace", "logfile", "instance", "resource", "reference"}
)

// ours returns what the statement does to the database that is moving, as DDL, or "" if that is nothing.
func (s statement) ours() (string, error) {
	switch verb := s.at(0); {
	case len(s.tokens) == 0, verb.Is("grant", "revoke", "flush", "analyze", "optimize", "repair"), verb.Is("set") && s.at(1).Is("password", "default"):
		return "", nil
	case verb.Is("truncate") && !s.at(1).Is("table"):
		return s.ofObject(0)
	case !verb.Is("create", "alter", "drop", "rename", "truncate"):
		return "", errWritesRows
	}
	for i, t := range s.tokens {
		switch {
		case s.at(i - 1).Is("="): // the name of a definer
		case t.Is("temporary"), t.Is(ofServer...):
			return "", nil
		case t.Is("database", "schema"):
			return s.ofWholeDatabase(s.skipCondition(i + 1))
		case t.Is(ofDatabase...):
			return s.ofObject(i)
		}
	}
	return "", errWritesRows
}

func (s statement) skipCondition(i int) int {
	for s.at(i).Is("if", "not", "exists") {
		i++
	}
	return i
}

func (s statement) ofWholeDatabase(i int) (string, error) {
	name := s.current
	if !s.at(i).Is("default", "character", "charset", "collate", "encryption", "read", "comment") {
		name = s.at(i).Value()
		i++
	}
	switch {
	case !s.isOurs(name):
		return "", nil
	case s.at(0).Is("drop") || s.at(1).Is("or"):
		return "", errors.New("the source has dropped the database")
	case s.at(0).Is("create") || !s.mentions("character", "charset", "collate"):
		return "", nil
	}
	return "ALTER DATABASE " + s.text[s.at(i).Start:], nil
}

// kind returns the token that says what kind of object the statement defines.
func (s statement) kind() int {
	return slices.IndexFunc(s.tokens, func(t parse.Token) bool { return t.Is(ofDatabase...) })
}

// objectName is a name that a statement has.
type objectName struct {
	name string
	ours bool
	end  int // the token after it
}

func (s statement) nameAt(i int) objectName {
	if s.at(i + 1).Is(".") {
		return objectName{s.at(i + 2).Value(), s.isOurs(s.at(i).Value()), i + 3}
	}
	return objectName{s.at(i).Value(), s.isOurs(s.current), i + 1}
}

// names returns those of the objects that the statement defines, given the token that says of what kind they are.
func (s statement) names(kind int) []objectName {
	if s.at(kind).Is("index") {
		kind = slices.IndexFunc(s.tokens, func(t parse.Token) bool { return t.Is("on") })
	}
	last := s.nameAt(s.skipCondition(kind + 1))
	names := []objectName{last}
	for s.at(0).Is("drop", "rename") && s.at(last.end).Is(",", "to") {
		last = s.nameAt(last.end + 1)
		names = append(names, last)
	}
	for i := last.end; s.at(0).Is("alter") && i < len(s.tokens); i++ {
		if s.at(i).Is("rename") && s.at(i+1).Is("to", "as") {
			names = append(names, s.nameAt(i+2))
		} else if s.at(i).Is("table") || s.at(i).Is("rename") && !s.at(i+1).Is("column", "index", "key") { // a table can trade places with a partition
			names = append(names, s.nameAt(i+1))
		}
	}
	for _, i := range []int{last.end, last.end + 1} {
		if last.ours && s.at(i).Is("like") {
			names = append(names, s.nameAt(i+1))
		}
	}
	return names
}

func (s statement) ofObject(kind int) (string, error) {
	var own []string
	names := s.names(kind)
	for _, n := range names {
		if n.ours {
			own = append(own, importer.QuoteName(n.name))
		}
	}
	switch {
	case len(own) == 0, s.from(names[0].end).onlyArrangesPartitions():
		return "", nil
	case len(own) == len(names):
		return strings.TrimSuffix(s.text, " START TRANSACTION"), nil // which MySQL adds to a CREATE TABLE whose rows follow
	case s.at(0).Is("drop"):
		return "DROP " + s.at(kind).Text + " IF EXISTS " + strings.Join(own, ", "), nil
	}
	return "", errSpans
}

// onlyArrangesPartitions reports whether the rest of an ALTER TABLE leaves its rows alone, and changes only what Varve does not have.
func (s statement) onlyArrangesPartitions() bool {
	ofRanges := s.at(0).Is("reorganize") && s.mentions("than") // lists lose the rows whose values they lose
	return s.at(1).Is("partition", "partitioning") && (ofRanges || s.at(0).Is("add", "coalesce", "rebuild", "analyze", "optimize", "repair", "remove"))
}

var errSpans = errors.New("a statement spans two databases")
