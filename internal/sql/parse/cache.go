package parse

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/memo"
)

// maxCachedBytes is the longest text whose tree is kept.
const maxCachedBytes = 16 << 10

// Cache keeps parsed statements for all of a node's sessions. A tree depends on nothing but
// its text and the parser's options, so tenants may share it.
type Cache struct {
	known  *memo.Cache[cacheKey, *Statement] // nil for a text that does not parse
	placed *memo.Cache[placement, *Statement]
}

type cacheKey struct {
	text    string
	options sqlparser.ParserOptions
}

// NewCache returns a cache that holds about so many bytes.
func NewCache(bytes int64) *Cache {
	return &Cache{memo.New[cacheKey, *Statement](bytes), memo.New[placement, *Statement](bytes / 8)}
}

// Match returns a prepared statement and arguments that mean the same as the first statement of text, and the rest as Parse
// does. Otherwise it returns nil. So statements that differ only in their constants are parsed and planned once.
func (c *Cache) Match(text string, options sqlparser.ParserOptions) (_ *Statement, args []sqltypes.Value, rest string) {
	l := lexer{text: text[:min(len(text), maxCachedBytes)], ansiQuotes: options.AnsiQuotes}
	if first, _, _ := strings.Cut(text[:min(len(text), len(startTransaction)+1)], ";"); usualBoundaries[first] != nil {
		return usualBoundaries[first], nil, strings.TrimLeft(text[len(first):], separators)
	}
	var few [48]Token
	tokens, err := tokenize(&l, few[:0])
	cutShort := l.at == len(l.text) && l.at < len(text)
	if err != nil || cutShort || len(tokens) == 0 || !tokens[0].Is(queriesAndWrites...) && !callsOwnProcedure(tokens) || l.wrapped {
		return nil, nil, ""
	}
	shape, args := template(text[:l.at], tokens)
	if s, _ := c.lookUp(shape, options); s != nil && s.Params == len(args) {
		return s, args, strings.TrimLeft(text[l.at:], separators)
	}
	return nil, nil, ""
}

// Prepare is the package's Prepare. Some drivers prepare a statement anew each time that they run it.
func (c *Cache) Prepare(text string, options sqlparser.ParserOptions) (*Statement, error) {
	if first, _ := newLexer(text, options).next(); len(text) > maxCachedBytes || !first.Is(queriesAndWrites...) && !first.Is("call") {
		return Prepare(text, options)
	}
	return c.Stored(text, options)
}

type placement struct {
	*Statement
	database  string
	collation sql.CollationID
}

// Placed is InDatabase and InCollation. Sessions share the copy, so that it stays in the processor's cache.
func (c *Cache) Placed(s *Statement, database string, collation sql.CollationID) *Statement {
	key := placement{s, database, collation}
	placed, ok := c.placed.Get(key)
	if !ok {
		placed = s.InDatabase(database).InCollation(collation)
		if c.Has(s.Text, s.origin.options()) {
			c.placed.Put(key, placed, 256+s.Bytes())
		}
	}
	return placed
}

// Stored parses the definition of a view or a routine. Its plans are found by the addresses
// of its nodes, so they are of use for as long as the tree is kept.
func (c *Cache) Stored(text string, options sqlparser.ParserOptions) (*Statement, error) {
	if s, err := c.lookUp(text, options); s != nil || err != nil {
		return s, err
	}
	return Prepare(text, options) // for its error
}

// Has reports whether Stored would need to parse nothing.
func (c *Cache) Has(text string, options sqlparser.ParserOptions) bool {
	s, _ := c.known.Get(cacheKey{text, options})
	return s != nil
}

func (c *Cache) lookUp(text string, options sqlparser.ParserOptions) (*Statement, error) {
	key := cacheKey{text, options}
	if s, seen := c.known.Get(key); seen {
		return s, nil
	}
	s, err := Prepare(text, options)
	bytes := int64(256 + len(text))
	if s != nil {
		bytes += s.Bytes()
	}
	c.known.Put(key, s, bytes)
	return s, err
}

var queriesAndWrites = []string{"select", "insert", "update", "delete", "replace", "with", "("}

// callsOwnProcedure is false for CALL varve.NAME(...), whose arguments belong in the log and the process list.
func callsOwnProcedure(tokens []Token) bool {
	return len(tokens) > 2 && tokens[0].Is("call") && tokens[2].Is("(")
}

// usualBoundaries are spelled as drivers do.
var usualBoundaries = func() map[string]*Statement {
	all := map[string]*Statement{}
	for _, text := range []string{"begin", startTransaction, "commit", "rollback"} {
		for _, spelled := range []string{strings.ToLower(text), strings.ToUpper(text)} {
			all[spelled], _ = parseOne(spelled, 0)
		}
	}
	return all
}()
