package parse

import (
	"encoding/binary"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/codec"
)

// origin is what, besides its text, decides how a statement was parsed.
type origin byte

const (
	ansiQuotes origin = 1 << iota
	pipesAsConcat
	_ // release 0.1.0 used it
	prepared
	hasDatabase  // only in an encoded statement, where the name, after its length, then precedes the text
	hasCollation // likewise, and its number then comes first, as a uint16
	asWrite      // see AsWrite
)

func (o origin) with(flag origin, set bool) origin {
	if set {
		return o | flag
	}
	return o
}

func originOf(options sqlparser.ParserOptions) origin {
	return origin(0).with(ansiQuotes, options.AnsiQuotes).with(pipesAsConcat, options.PipesAsConcat)
}

func (o origin) options() sqlparser.ParserOptions {
	return sqlparser.ParserOptions{AnsiQuotes: o&ansiQuotes != 0, PipesAsConcat: o&pipesAsConcat != 0}
}

// Use returns the statement that makes a database the current one.
func Use(name string) *Statement {
	table := sqlparser.NewTableIdent(name)
	return (&Statement{Text: "use " + backquote(name), AST: &sqlparser.Use{DBName: table}}).classified()
}

// Reusable reports whether the statement was made to be run many times.
func (s *Statement) Reusable() bool { return s.origin&prepared != 0 }

// InDatabase returns a copy of a prepared statement that runs in the given database, or with none if
// that is empty, whichever is current when it is executed. A statement that acts on the session's own
// current database, or has no use for one, is returned as it is.
func (s *Statement) InDatabase(name string) *Statement {
	switch ast := s.AST.(type) {
	case *sqlparser.Use, *Begin, *End, *sqlparser.Kill, *sqlparser.Execute, *sqlparser.Deallocate:
		return s
	case *Drop:
		if ast.Object == DatabaseObject {
			return s
		}
	}
	bound := *s
	bound.database = &name
	return &bound
}

// Database returns what InDatabase was given. Any other statement runs in the current database.
func (s *Statement) Database(current string) string {
	if s.database == nil {
		return current
	}
	return *s.database
}

// InCollation returns a prepared statement whose strings have the given collation, whatever the connection's is when it
// is executed.
func (s *Statement) InCollation(collation sql.CollationID) *Statement {
	if s.collation == collation {
		return s
	}
	bound := *s
	bound.collation = collation
	return &bound
}

// Collation returns what InCollation was given.
func (s *Statement) Collation() sql.CollationID { return s.collation }

// IsPrepared reports whether a client prepared the statement, so that its placeholders are no lifted literals. Only such a one has a Collation.
func (s *Statement) IsPrepared() bool { return s.collation != sql.Collation_Unspecified }

// Options returns those that the statement was parsed with.
func (s *Statement) Options() sqlparser.ParserOptions { return s.origin.options() }

// Append appends what Decode needs to make the same statement in another process.
func (s *Statement) Append(dst []byte) []byte {
	dst = append(dst, byte(s.origin.with(hasDatabase, s.database != nil).with(hasCollation, s.collation != sql.Collation_Unspecified)))
	if s.collation != sql.Collation_Unspecified {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(s.collation))
	}
	if s.database != nil {
		dst = codec.AppendBytes(dst, []byte(*s.database))
	}
	return append(dst, s.Text...)
}

// EncodedBytes returns how much Append appends.
func (s *Statement) EncodedBytes() int {
	var room [128]byte // so that nothing is allocated
	textless := Statement{database: s.database, collation: s.collation}
	return len(textless.Append(room[:0])) + len(s.Text)
}

// Decode is the inverse of Append.
func Decode(data []byte) (*Statement, error) {
	return decode(data, func(int64) error { return nil }, parseOne)
}

// DecodeWithin is Decode. Before it parses anything, it passes the statement's TreeBytes to afford.
func DecodeWithin(data []byte, afford func(bytes int64) error) (*Statement, error) {
	return decode(data, afford, func(text string, from origin) (*Statement, error) {
		if err := afford(TreeBytes(text, from.options())); err != nil {
			return nil, err
		}
		return parseOne(text, from)
	})
}

// Decode is DecodeWithin, but shares the trees of prepared statements.
func (c *Cache) Decode(data []byte, afford func(bytes int64) error) (*Statement, error) {
	return decode(data, afford, func(text string, from origin) (*Statement, error) {
		cacheable := from&prepared != 0
		if s := usualBoundaries[text]; s != nil && !cacheable {
			return s, nil
		}
		if cacheable && len(text) <= maxCachedBytes {
			if s, _ := c.known.Get(cacheKey{text, from.options()}); s != nil {
				return s, nil
			}
		}
		if err := afford(TreeBytes(text, from.options())); err != nil {
			return nil, err
		} else if cacheable {
			return c.Prepare(text, from.options())
		}
		return parseOne(text, from)
	})
}

func decode(data []byte, afford func(int64) error, parse func(string, origin) (*Statement, error)) (*Statement, error) {
	if len(data) == 0 {
		return nil, errors.New("a statement is missing")
	}
	from, data := origin(data[0]), data[1:]
	s, err := decodeInCollation(data, from&^asWrite, afford, parse)
	if err == nil && from&asWrite != 0 {
		s = s.AsWrite()
	}
	return s, err
}

func decodeInCollation(data []byte, from origin, afford func(int64) error, parse func(string, origin) (*Statement, error)) (*Statement, error) {
	if from&hasCollation == 0 {
		return decodeInDatabase(data, from, afford, parse)
	} else if len(data) < 2 {
		return nil, errors.New("a statement's collation is cut short")
	}
	s, err := decodeInDatabase(data[2:], from&^hasCollation, afford, parse)
	if err != nil {
		return nil, err
	}
	return s.InCollation(sql.CollationID(binary.LittleEndian.Uint16(data))), nil
}

func decodeInDatabase(data []byte, from origin, afford func(int64) error, parse func(string, origin) (*Statement, error)) (*Statement, error) {
	if from&hasDatabase == 0 {
		return decodeText(string(data), from, afford, parse)
	}
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, errors.New("a statement's database is cut short")
	}
	database, text := data[n:][:length], data[n:][length:]
	s, err := decodeText(string(text), from&^hasDatabase, afford, parse)
	if err != nil {
		return nil, err
	}
	return s.InDatabase(string(database)), nil
}

func decodeText(text string, from origin, afford func(int64) error, parse func(string, origin) (*Statement, error)) (*Statement, error) {
	if from&prepared == 0 {
		var err error
		hasRoom := func(beginning string) bool {
			err = afford(TreeBytes(beginning, from.options()))
			return err == nil
		}
		s, rest := AbridgeIf(text, from.options(), hasRoom)
		if err != nil {
			return nil, err
		} else if s != nil && rest == "" {
			return s, nil
		}
	}
	return parse(text, from)
}
