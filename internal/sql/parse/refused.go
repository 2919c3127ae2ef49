package parse

import (
	"strings"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// refusals are statements of MySQL's that the grammar lacks, by their first words. They are no errors of syntax.
var refusals = []struct{ words, instead string }{
	{"check table", "use varve check"},
	{"repair table", "use varve check"},
	{"handler", "use SELECT"},
	{"xa", "use an ordinary transaction"},
	{"set password", "use ALTER USER ... IDENTIFIED BY"},
	{"load xml", "use LOAD DATA LOCAL"},
	{"lock instance", "for a consistent dump, use --single-transaction"},
}

func refuseByFirstWords(tokens []Token) error {
	for _, r := range refusals {
		if first, _, _ := strings.Cut(r.words, " "); len(tokens) == 0 || !tokens[0].Is(first) {
			continue
		}
		if g := (&grammar{tokens: tokens}); g.take(r.words) {
			return sqlerr.Unsupported.New("%s is not supported; %s", strings.ToUpper(r.words), r.instead)
		}
	}
	return nil
}
