package storage

import (
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// All text is stored as UTF-8, so only these checks keep a column to its character set.

// isNarrow reports whether t is text that cannot hold every character.
func isNarrow(t sql.Type) bool {
	return types.IsTextOnly(t) && t.(sql.StringType).CharacterSet() != sql.CharacterSet_utf8mb4
}

// checkCharacters is for a row about to be written, in place of before unless that is nil.
// It lets a value stay that an earlier release let in.
func (l *layout) checkCharacters(ctx *sql.Context, before, r sql.Row) error {
	for _, i := range l.narrow {
		if before != nil && row.Same(ctx, before[i], r[i]) {
			continue
		}
		if err := checkCharacters(ctx, l.schema[i].Name, l.schema[i].Type, r[i]); err != nil {
			return err
		}
	}
	return nil
}

func checkCharacters(ctx *sql.Context, column string, t sql.Type, v any) error {
	if !isNarrow(t) {
		return nil
	}
	v, err := sql.UnwrapAny(ctx, v)
	text, _ := v.(string)
	charset := t.(sql.StringType).CharacterSet()
	for _, c := range text {
		if c >= utf8.RuneSelf && !holds(charset, c) {
			return sqlerr.WrongString.New("Incorrect string value: %U for column '%s', whose character set is %s", c, column, charset.Name())
		}
	}
	return err
}

func holds(charset sql.CharacterSetID, c rune) bool {
	switch charset {
	case sql.CharacterSet_utf8mb3:
		return c <= 0xFFFF
	case sql.CharacterSet_latin1:
		if c == 0x81 || c == 0x8D || c == 0x8F || c == 0x90 || c == 0x9D { // MySQL fills the gaps of cp1252
			return true
		}
	}
	_, ok := charset.Encoder().EncodeRune(utf8.AppendRune(nil, c))
	return ok
}
