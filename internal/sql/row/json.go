package row

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// formatJSON returns a document as a client would see it. The encoding that
// go-mysql-server offers for storage would turn its decimals into strings.
func formatJSON(ctx context.Context, doc sql.JSONWrapper) ([]byte, error) {
	text, err := types.JsonToMySqlBytes(ctx, doc)
	if err == nil && !json.Valid(text) {
		return types.MarshallJson(ctx, doc)
	}
	return text, err
}

// ParseJSON reads a stored document. go-mysql-server's parser makes a float of
// every number, which would round an id that JSON_OBJECT had kept exact.
func ParseJSON(text []byte) (types.JSONDocument, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var v any
	if err := decoder.Decode(&v); err != nil {
		return types.JSONDocument{}, err
	}
	return types.JSONDocument{Val: parseNumbers(v)}, nil
}

// KeepIntegers parses v if it is JSON text that may hold an integer too long for a float, or a double that would pass for an integer.
// It returns anything else as it is.
func KeepIntegers(v any) any {
	text, _ := v.([]byte)
	if s, ok := v.(string); ok {
		text = []byte(s)
	}
	if needsCare(text) && json.Valid(text) {
		if doc, err := ParseJSON(text); err == nil {
			return doc
		}
	}
	return v
}

func needsCare(text []byte) bool {
	const exactDigits = 15
	digits := 0
	for _, c := range text {
		if digits > 0 && (c == '.' || c == 'e' || c == 'E') {
			return true
		} else if c < '0' || c > '9' {
			digits = 0
		} else if digits++; digits > exactDigits {
			return true
		}
	}
	return false
}

// IsWholeDouble reports whether v is how a parsed document holds a number such as 1.0.
func IsWholeDouble(v any) bool {
	d, ok := v.(*apd.Decimal)
	return ok && strings.HasSuffix(d.Text('f'), ".0")
}

func parseNumbers(v any) any {
	switch v := v.(type) {
	case map[string]any:
		for name, member := range v {
			v[name] = parseNumbers(member)
		}
	case []any:
		for i, element := range v {
			v[i] = parseNumbers(element)
		}
	case json.Number:
		const exactInFloat = 1 << 53
		f, _ := v.Float64()
		if f > -exactInFloat && f < exactInFloat {
			if f == math.Trunc(f) && strings.ContainsAny(string(v), ".eE") {
				return apd.New(int64(f)*10, -1) // a float would print as an integer
			}
			return f
		}
		if n, err := v.Int64(); err == nil {
			return n
		}
		if n, err := strconv.ParseUint(string(v), 10, 64); err == nil {
			return n
		}
		return f
	}
	return v
}
