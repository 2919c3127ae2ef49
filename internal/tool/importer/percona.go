package importer

import (
	"regexp"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// Percona Server's mysqldump begins and ends every dump with statements that look for the RocksDB engine, and turn its
// bulk loading on and off. Each is chosen by a SET and run by PREPARE, so the script follows just that pattern.

var (
	rocksDBProbe = regexp.MustCompile(`^select count \( \* \) into @\w*rocksdb\w* from (information|performance)_schema \. \w+ where [\w ='?]+$`)
	rocksDBText  = regexp.MustCompile(`^(select 0|set (session |@)\w*rocksdb\w* = (\d|@@?\w*rocksdb\w*))$`)
)

// bulkLoading is how far a dump has got with that pattern.
type bulkLoading struct {
	chosen   string // the variable in which the last statement has put a text that only concerns RocksDB
	prepared bool   // so has the prepared statement s, since the script takes no other PREPARE
}

// ignores must be given every statement but the INSERTs. It reports whether one is of the pattern, and can be left out.
func (b *bulkLoading) ignores(ts tokens) bool {
	chosen := b.chosen
	b.chosen = ""
	switch {
	case len(ts) == 0:
		return false
	case ts[0].Is("select"):
		return onlyConcernsRocksDB(ts)
	case ts.take("set"):
		b.chosen = chosenForRocksDB(ts)
	case ts.take("prepare s from"):
		b.prepared = chosen != "" && ts.String() == chosen
		return b.prepared
	case ts.take("execute s", "deallocate prepare s"):
		return b.prepared && !ts.has(";")
	}
	return false
}

// chosenForRocksDB returns the variable of "@variable = IF (@found, 'text', 'text')", if both texts only concern RocksDB.
func chosenForRocksDB(ts tokens) (variable string) {
	if len(ts) != 10 || ts[1:4].String() != "= IF (" || !ts[5].Is(",") || !ts[7].Is(",") || !ts[9].Is(")") {
		return ""
	}
	for _, text := range []parse.Token{ts[6], ts[8]} {
		if text.Kind != parse.String || !onlyConcernsRocksDB(parse.Lex(text.Value())) {
			return ""
		}
	}
	return ts[0].Text
}

func onlyConcernsRocksDB(ts tokens) bool {
	text := strings.ToLower(ts.String())
	return rocksDBProbe.MatchString(text) || rocksDBText.MatchString(text)
}
