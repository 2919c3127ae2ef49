package row

import (
	"bytes"
	"encoding/json"
	"io"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
)

// ParsePrintedJSON returns a document that prints as MySQL has printed one. A number that no
// double or integer prints as, such as 1.50, was a DECIMAL. An empty text, which a lenient write leaves, is null.
func ParsePrintedJSON(text []byte) (types.JSONDocument, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var doc any
	if err := decoder.Decode(&doc); err != nil && err != io.EOF {
		return types.JSONDocument{}, err
	}
	return types.JSONDocument{Val: document.MapScalars(doc, func(v any) any {
		if number, ok := v.(json.Number); ok && wasDecimal(number) {
			return restoreType(v, document.Decimal)
		}
		return parseNumbers(v)
	})}, nil
}

func wasDecimal(number json.Number) bool {
	f, isFloat := parseNumbers(number).(float64)
	if !isFloat && !strings.Contains(string(number), ".") || strings.ContainsAny(string(number), "eE") {
		return false
	} else if !isFloat {
		f, _ = number.Float64()
	}
	return strconv.FormatFloat(f, 'f', -1, 64) != strings.TrimSuffix(string(number), ".0")
}
