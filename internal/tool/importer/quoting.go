package importer

import (
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// quoting is what double quotes enclose under a value of sql_mode. That decides
// where they end, since a backslash escapes a quote in a string and not in a name.
type quoting int

const (
	quotesStrings quoting = iota
	quotesNames           // by ANSI_QUOTES
	quotesEither          // only the server knows, as the value is computed
)

// plainModes matches a list that has only the names of modes.
var plainModes = regexp.MustCompile(`^[a-z_, ]*$`)

// modes follows sql_mode through a dump's SETs, and through the user variables in which it is saved.
type modes struct {
	quoting quoting
	saved   map[string]quoting
}

// lex divides a text as the server will, as far as that is known.
func (m *modes) lex(text string) tokens {
	ansi := m.quoting == quotesNames
	return parse.LexQuoting(parse.LowerVersions(text, ansi), ansi)
}

// quotingOf returns what a value would mean as the sql_mode.
func (m *modes) quotingOf(value tokens) quoting {
	if len(value) != 1 {
		return quotesEither
	}
	t := value[0]
	if saved, ok := m.saved[userVariable(t)]; ok {
		return saved
	} else if systemVariable(t) == "sql_mode" && !strings.HasPrefix(strings.ToLower(t.Text), "@@global") {
		return m.quoting
	}
	list := strings.ToLower(t.Value())
	switch {
	case t.Is("default"), !plainModes.MatchString(list):
		return quotesEither
	case slices.ContainsFunc(strings.Split(list, ","), func(mode string) bool { return mode == "ansi" || mode == "ansi_quotes" }):
		return quotesNames
	case strings.Contains(list, "ansi"):
		return quotesEither
	}
	return quotesStrings
}

// assign follows one part of a SET. name is that of a system variable, or "".
func (m *modes) assign(target parse.Token, name string, to quoting) {
	if name == "sql_mode" {
		m.quoting = to
	} else if variable := userVariable(target); variable != "" {
		if m.saved == nil {
			m.saved = map[string]quoting{}
		}
		m.saved[variable] = to
	}
}

// userVariable returns the name in a token such as @OLD_SQL_MODE, or else "".
func userVariable(t parse.Token) string {
	if t.Kind != parse.AtName || strings.HasPrefix(t.Text, "@@") {
		return ""
	}
	return strings.Trim(strings.ToLower(t.Text[1:]), "`'\"")
}
