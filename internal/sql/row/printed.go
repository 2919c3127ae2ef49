package row

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
)

// ParseSentJSON is ParseJSON for what an importer has put in the stored form. An empty text, which a lenient write leaves, is null.
func ParseSentJSON(sent []byte) (types.JSONDocument, error) {
	if len(sent) == 0 {
		return types.JSONDocument{}, nil
	}
	doc, err := ParseJSON(sent)
	doc.Val = document.MapScalars(doc.Val, func(v any) any {
		switch t, typed := v.(document.Typed); {
		case typed && !isOfItsType(t):
			err = fmt.Errorf("a document has a value that is not of the type %q", t.Type)
		case t.Type == document.Blob:
			return document.Typed{Type: t.Type, Value: InLines(t.Value.(string))}
		}
		return v
	})
	return doc, err
}

func isOfItsType(t document.Typed) bool {
	const mostDigits = 81 // of any decimal that MySQL computes
	switch v := t.Value.(type) {
	case int64, uint64:
		return true
	case *apd.Decimal:
		return t.Type == document.Decimal && v != nil && -mostDigits <= v.Exponent && v.Exponent <= 0 && v.NumDigits() <= mostDigits
	case string:
		return slices.Contains([]document.Type{document.Date, document.Time, document.Datetime, document.Timestamp, document.Bit, document.Blob}, t.Type)
	}
	return false
}

// InLines breaks the data of base64:typeCODE:DATA into lines, as MySQL prints bytes in a document.
func InLines(opaque string) string {
	const lineLength = 76
	start := strings.LastIndexByte(opaque, ':') + 1
	data := []byte(strings.ReplaceAll(opaque[start:], "\n", ""))
	return opaque[:start] + string(bytes.Join(slices.Collect(slices.Chunk(data, lineLength)), []byte("\n")))
}
