package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

var jsonFunction = regexp.MustCompile(`^JSON_(ARRAY(AGG|_APPEND|_INSERT|_INTERSECT)?|COMPACT|CONTAINS(_PATH)?|DEPTH|DETAILED|EQUALS|EXISTS|EXTRACT|INSERT|KEYS|LENGTH|LOOSE|` +
	`MERGE(_PATCH|_PRESERVE)?|NORMALIZE|OBJECT(AGG)?|OVERLAPS|PRETTY|QUERY|QUOTE|REMOVE|REPLACE|SCHEMA_VALID|SEARCH|SET|TABLE|TYPE|UNQUOTE|VALID|VALUE)$`)

var callInText = regexp.MustCompile("(\\w+)`?\\s*\\(")

// CheckMariaDBsJSON fails if a definition from MariaDB calls a JSON function, other than the one that checks each JSON column.
// There they take and give text, so they order keys, spell values and compare results otherwise.
func CheckMariaDBsJSON(definition []parse.Token) error {
	var called []string
	note := func(spelled string) {
		if name := strings.ToUpper(spelled); jsonFunction.MatchString(name) && !slices.Contains(called, name) {
			called = append(called, name)
		}
	}
	runsText := tokens(definition).has("prepare", "execute")
	for i, t := range definition {
		isCheck := i >= 2 && t.Is("json_valid") && definition[i-2].Is("check")
		if i+1 < len(definition) && definition[i+1].Is("(") && !isCheck {
			note(strings.Trim(t.Text, "`\""))
		} else if runsText {
			for _, call := range callInText.FindAllStringSubmatch(t.Text, -1) {
				note(call[1])
			}
		}
	}
	if called == nil {
		return nil
	}
	return fmt.Errorf("it uses %s, which can answer otherwise in Varve than in MariaDB; --accept-mysql-json gives it MySQL's meaning", strings.Join(called, ", "))
}

// source is the kind of server whose database was dumped, as far as the dump has shown it.
type source int

const (
	unknownSource source = iota
	fromMySQL            // or from Varve
	fromMariaDB
)

func (s *source) noteVersion(comment string) {
	*s = fromMySQL
	if strings.Contains(comment, "MariaDB") {
		*s = fromMariaDB
	}
}

// noteDefinition looks for a JSON column, which each server shows in its own way.
func (s *source) noteDefinition(st statement, ts tokens) {
	if strings.Contains(st.text, " CHECK (json_valid(`") {
		*s = fromMariaDB
	}
	for i := 1; i < len(ts) && *s == unknownSource && st.kind == createsTable; i++ {
		if ts[i].Is("json") && strings.HasPrefix(ts[i-1].Text, "`") {
			*s = fromMySQL
		}
	}
}

// checkJSON does not guess: a definition passes only if it is sure to keep its meaning.
func (s source) checkJSON(definition tokens) error {
	changed := CheckMariaDBsJSON(definition)
	switch {
	case changed == nil, s == fromMySQL:
		return nil
	case s == unknownSource:
		return fmt.Errorf("the dump does not say whether this is MySQL's or MariaDB's, and %w", changed)
	}
	return changed
}
