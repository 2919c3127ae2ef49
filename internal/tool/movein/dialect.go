package movein

import (
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// These reword a source's definition where Varve would take the same words to mean something else.

// tableClauses returns the columns, keys and other clauses of a CREATE TABLE or an ALTER TABLE.
func (s statement) tableClauses() (table string, clauses []statement) {
	kind := s.kind()
	if !s.at(kind).Is("table") || !s.at(0).Is("create", "alter") {
		return "", nil
	}
	name := s.names(kind)[0]
	if s.at(0).Is("create") {
		return name.name, s.from(name.end).inside().list()
	}
	for _, clause := range s.from(name.end).list() {
		if clause.at(clause.find("(")-1).Is("add", "column") {
			clauses = append(clauses, clause.inside().list()...)
		} else {
			clauses = append(clauses, clause)
		}
	}
	return name.name, clauses
}

func before(t parse.Token) parse.Extent { return parse.Extent{Start: t.Start, End: t.Start} }
func behind(t parse.Token) parse.Extent { return parse.Extent{Start: t.End(), End: t.End()} }

// fromMySQL8 leaves out what that server ignores: a column's REFERENCES, and a large type's default that is not an expression.
func fromMySQL8(s statement) string {
	edits := parse.Edits{}
	_, clauses := s.tableClauses()
	for _, clause := range clauses {
		at := clause.find("default")
		if clause.at(at+1).Kind == parse.String && !clause.at(0).Is("alter") && largeType.MatchString(clause.declaredType().Text) {
			edits[extentOf(clause.at(at), clause.at(at+1))] = ""
		}
		if !clause.has("foreign") {
			reference := clause.from(clause.find("references"))
			end := reference.nameAt(1).end
			for _, t := range reference.upTo(end + reference.from(end).find("first", "after")).tokens {
				edits[extentOf(t, t)] = ""
			}
		}
	}
	return edits.Apply(s.text)
}

var largeType = regexp.MustCompile(`(?i)^((tiny|medium|long)?(text|blob)|json)$`)

// declaredType returns the first word of the type in a clause that defines a column.
func (s statement) declaredType() parse.Token {
	i := 0
	for s.at(i).Is("add", "modify", "change", "column") {
		i++
	}
	if s.at(0).Is("change") {
		i++
	}
	return s.at(i + 1)
}

// castingTo has a table's CAST(x AS CHAR) name the character set of the connection that it came from.
func castingTo(collation string, s statement) string {
	edits := parse.Edits{}
	charset, _, _ := strings.Cut(collation, "_")
	for i, t := range s.tokens {
		end := i
		if s.at(i + 1).Is("(") {
			end += len("(1)")
		}
		if s.at(1).Is("table", "index", "unique") && charset != "utf8mb4" && s.at(i-1).Is("as") && t.Is("char") && s.at(end+1).Is(")") {
			edits[behind(s.at(end))] = " CHARACTER SET " + charset
		}
	}
	return edits.Apply(s.text)
}

const mariaDBsJSON = "LONGTEXT CHARACTER SET utf8mb4 COLLATE utf8mb4_bin"

// fromMariaDB spells out JSON, utf8mb4 with no collation, and the name that a foreign key takes from its index.
func fromMariaDB(s statement) string {
	edits := parse.Edits{}
	table, clauses := s.tableClauses()
	if s.at(1).Is("online") {
		edits[extentOf(s.at(1), s.at(1))] = ""
	}
	if table != "" || s.at(1).Is("database") {
		s.collate(edits)
	}
	for i, t := range s.tokens {
		if name := s.at(i - 1); table != "" && t.Is("json") && name.Kind <= parse.Name && s.beginsColumn(i-1) {
			edits[extentOf(t, t)] = mariaDBsJSON
			if rest := s.from(i); !rest.upTo(rest.find(",", ")")).has("check") { // a column has only one
				edits[extentOf(t, t)] += " CHECK (json_valid(" + name.Text + "))"
			}
		}
	}
	for _, clause := range clauses {
		at := clause.find("foreign")
		if index := clause.at(at + 2); index.Kind <= parse.Name && !index.Is("if") && !clause.has("drop") {
			if !clause.has("constraint") {
				edits[before(clause.at(at))] = "CONSTRAINT " + index.Text + " "
			} else if clause.at(at - 1).Is("constraint") {
				edits[before(clause.at(at))] = index.Text + " "
			}
		}
	}
	for _, variable := range s.variables() {
		variable.collate(edits)
		if last := variable.at(len(variable.tokens) - 1); last.Is("json") {
			edits[extentOf(last, last)] = mariaDBsJSON
		}
	}
	return edits.Apply(s.text)
}

// variables returns those of a routine or a trigger, and its parameters, each up to the end of its type.
func (s statement) variables() (declared []statement) {
	kind := s.kind()
	if s.at(kind).Is("procedure", "function") {
		declared = s.from(kind).inside().list()
	}
	for i, t := range s.tokens {
		if t.Is("declare") {
			rest := s.from(i)
			declared = append(declared, rest.upTo(rest.find(";", "default", "for")))
		}
	}
	return declared
}

// beginsColumn reports whether a token is the name in the definition of a column.
func (s statement) beginsColumn(i int) bool {
	isKeyword := s.at(i).Is("add", "column", "modify", "change", "drop", "alter", "key", "index", "unique", "constraint", "exists", "not")
	return !isKeyword && (s.at(i-1).Is("(", ",", "add", "column", "modify", "exists") || s.at(i-2).Is("change") || s.at(i-3).Is("change") && s.at(i-2).Is("column"))
}

// collate gives MariaDB's default collation to each utf8mb4 whose clause chooses none. A CAST cannot have one.
func (s statement) collate(edits parse.Edits) {
	for i, t := range s.tokens {
		named := s.at(i-1).Is("set", "charset") || s.at(i-1).Is("=") && s.at(i-2).Is("set", "charset")
		if !named || !strings.EqualFold(t.Value(), "utf8mb4") {
			continue
		}
		const longestCast = 7 // AS CHAR ( 1 ) CHARACTER SET
		inCast := s.at(i+1).Is(")") && slices.ContainsFunc(s.tokens[max(0, i-longestCast):i], func(t parse.Token) bool { return t.Is("as") })
		next := s.from(i).from(s.from(i).find(",", ")", "collate", "binary"))
		asOption := next.at(0).Is(",") && (next.at(1).Is("collate") || next.at(1).Is("default") && next.at(2).Is("collate"))
		if !inCast && !asOption && !next.at(0).Is("collate", "binary") {
			edits[behind(t)] = " COLLATE utf8mb4_general_ci"
		}
	}
}
