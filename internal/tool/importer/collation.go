package importer

import (
	"maps"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// nearestCollations has, for MariaDB 11's collations of Unicode 14, those of MySQL's that treat case, accents and
// trailing spaces alike. The better known utf8mb4_0900_ai_ci would let a unique key have both 'a' and 'a '.
// The others have no such match, so the user must choose. See journal/mariadbs-collations.md.
var nearestCollations = map[string]string{
	"utf8mb4_uca1400_ai_ci":       "utf8mb4_unicode_520_ci",
	"utf8mb3_uca1400_ai_ci":       "utf8mb3_unicode_520_ci",
	"utf8mb4_uca1400_nopad_ai_ci": "utf8mb4_0900_ai_ci",
	"utf8mb4_uca1400_nopad_as_ci": "utf8mb4_0900_as_ci",
	"utf8mb4_uca1400_nopad_as_cs": "utf8mb4_0900_as_cs",
}

// collations replaces those that a dump names and the server lacks.
type collations struct {
	replacements map[string]string
	replaced     map[string]string // those that the dump has had
}

func newCollations(chosen map[string]string) collations {
	c := collations{maps.Clone(nearestCollations), map[string]string{}}
	for from, to := range chosen {
		c.replacements[strings.ToLower(from)] = to
	}
	return c
}

// replace changes a name only where it follows COLLATE or a collation's variable, so that it leaves text and comments alone.
func (c collations) replace(text string, ts tokens) string {
	for i, t := range slices.Backward(ts) {
		from := strings.ToLower(t.Value())
		to, ok := c.replacements[from]
		before := ts[:i]
		if len(before) > 0 && before[len(before)-1].Is("=") {
			before = before[:len(before)-1]
		}
		if ok && len(before) > 0 && introducesCollation(before[len(before)-1]) {
			text, c.replaced[from] = text[:t.Start]+to+text[t.End():], to
		}
	}
	return text
}

func introducesCollation(t parse.Token) bool {
	return t.Is("collate", "collation_connection", "collation_server", "collation_database") || strings.HasPrefix(systemVariable(t), "collation_")
}

// ReplacedCollations returns those of the dump that have given way to others. It is for after Run or DryRun.
func (im *Import) ReplacedCollations() map[string]string { return im.collations.replaced }
