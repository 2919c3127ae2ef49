package row

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
)

// jsonWriter makes the text of a stored document.
type jsonWriter struct {
	text  []byte
	typed bool // some scalar is a document.Typed
	err   error
}

// storedDocument returns the stored form of a document.
func storedDocument(root any) ([]byte, error) {
	w := jsonWriter{text: make([]byte, 0, 128)}
	w.value(root)
	if w.typed {
		w.text = append(w.text, endOfText)
		document.MapScalars(root, func(v any) any {
			typed, _ := v.(document.Typed)
			w.text = append(w.text, cmp.Or(byte(typed.Type), untyped))
			return nil
		})
	}
	return w.text, w.err
}

func (w *jsonWriter) value(v any) {
	switch v := v.(type) {
	case nil:
		w.text = append(w.text, "null"...)
	case bool:
		w.text = strconv.AppendBool(w.text, v)
	case string:
		w.text = document.AppendQuoted(w.text, v)
	case int64:
		w.text = strconv.AppendInt(w.text, v, 10)
	case uint64:
		w.text = strconv.AppendUint(w.text, v, 10)
	case float64:
		w.double(v)
	case *apd.Decimal:
		w.text = v.Append(w.text, 'f')
	case document.Typed:
		w.typed = true
		w.value(v.Value)
	case []any:
		w.text = append(w.text, '[')
		for i, element := range v {
			w.separate(i)
			w.value(element)
		}
		w.text = append(w.text, ']')
	case map[string]any:
		w.text = append(w.text, '{')
		for i, name := range document.AppendNames(make([]string, 0, 16), v) {
			w.separate(i)
			w.text = append(document.AppendQuoted(w.text, name), ": "...)
			w.value(v[name])
		}
		w.text = append(w.text, '}')
	default: // only go-mysql-server makes any other Go type
		text, err := types.JsonToMySqlBytes(context.Background(), types.JSONDocument{Val: v})
		w.text, w.err = append(w.text, text...), cmp.Or(w.err, err)
	}
}

func (w *jsonWriter) separate(position int) {
	if position > 0 {
		w.text = append(w.text, ", "...)
	}
}

// double gives a large number an exponent, since it would otherwise be read back as an integer.
func (w *jsonWriter) double(f float64) {
	switch size := math.Abs(f); {
	case math.IsInf(f, 0) || math.IsNaN(f):
		w.err = errors.New("a document cannot hold a number that is not finite")
	case size < exactInFloat && f == math.Trunc(f):
		w.text = strconv.AppendInt(w.text, int64(f), 10)
	case size < 1e-15 || size >= 1e15:
		w.text = append(w.text, strings.Replace(strconv.FormatFloat(f, 'e', -1, 64), "+", "", 1)...)
	default:
		w.text = strconv.AppendFloat(w.text, f, 'f', -1, 64)
	}
}
