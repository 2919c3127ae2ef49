package bind

import (
	"encoding/hex"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func (t translator) literal(v *sqlparser.SQLVal) (expr.Expr, error) {
	text := string(v.Val)
	switch v.Type {
	case sqlparser.StrVal:
		return t.build.String(text), nil
	case sqlparser.IntVal, sqlparser.FloatVal:
		return expr.Number(text)
	}
	raw, err := bytesOf(v)
	if err != nil {
		return nil, err
	}
	return expr.Hexadecimal(raw), nil
}

// bytesOf returns those of a string, or of a literal in hexadecimal or in bits.
func bytesOf(v *sqlparser.SQLVal) ([]byte, error) {
	switch text := string(v.Val); v.Type {
	case sqlparser.StrVal:
		return v.Val, nil
	case sqlparser.HexNum:
		text = strings.Repeat("0", len(text)%2) + text[len("0x"):]
		fallthrough
	case sqlparser.HexVal:
		raw, err := hex.DecodeString(text)
		if err != nil {
			return nil, sqlerr.Syntax.New("x'%.64s' is not a hexadecimal literal", text)
		}
		return raw, nil
	case sqlparser.BitVal:
		raw := make([]byte, (len(text)+7)/8)
		for i := range text {
			raw[len(raw)-1-i/8] |= (text[len(text)-1-i] - '0') << (i % 8)
		}
		return raw, nil
	}
	return nil, unknownSyntax(v)
}

// introduced binds _charset 'string'. The parser puts a COLLATE that follows inside it.
func (t translator) introduced(charset string, operand sqlparser.Expr) (expr.Expr, error) {
	collation, err := collationOfCharset(charset)
	if err != nil {
		return nil, err
	}
	collate, isCollated := operand.(*sqlparser.CollateExpr)
	if isCollated {
		operand = collate.Expr
	}
	e, err := t.build.Introduce(t.operand(operand), collation)
	if err != nil || !isCollated {
		return e, err
	}
	return t.collate(e, collate.Collation)
}

func (t translator) collate(e expr.Expr, name string) (expr.Expr, error) {
	collation, err := sql.ParseCollation("", name, false)
	if err != nil {
		return nil, err
	}
	return t.build.Collate(e, collation)
}

// collationOfCharset returns the default collation of a character set.
func collationOfCharset(name string) (sql.CollationID, error) {
	charset, err := sql.ParseCharacterSet(name)
	if err != nil {
		return 0, sqlerr.Code{Number: 1115, State: "42000"}.New("Unknown character set: '%.64s'", name)
	}
	return charset.DefaultCollation(), nil
}
