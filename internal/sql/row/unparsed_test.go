package row

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/value"
)

var awkwardTexts = []string{"", "a", "b", `"`, `\`, `a\"`, "},", "[", ": ", "é", "\x00", "a\x00", "\n", "<", "😀"}

func drawDocument(draw *rand.Rand, depth int) any {
	text := func() string { return awkwardTexts[draw.IntN(len(awkwardTexts))] }
	switch kind := draw.IntN(8); {
	case kind < 4 && depth > 0:
		object := map[string]any{}
		for range draw.IntN(12) {
			object[text()] = drawDocument(draw, depth-1)
		}
		return object
	case kind == 4 && depth > 0:
		array := []any{}
		for range draw.IntN(12) {
			array = append(array, drawDocument(draw, depth-1))
		}
		return array
	}
	return []any{nil, true, false, text(), float64(draw.IntN(40)-20) / 4, 1e300}[draw.IntN(6)]
}

func TestAPathFindsInTheTextWhatItFindsInTheDocument(t *testing.T) {
	draw, hits := rand.New(rand.NewPCG(1, 2)), 0
	for range 6000 {
		doc := drawDocument(draw, 3)
		text, _ := json.MarshalIndent(doc, "", " ")
		if parsed, err := ParseJSON(text); err != nil || !reflect.DeepEqual(parsed.Val, doc) {
			t.Fatalf("%s is parsed as %v, %v", text, parsed.Val, err)
		}
		spelled := "$"
		for range draw.IntN(4) {
			name, _ := json.Marshal(awkwardTexts[draw.IntN(len(awkwardTexts))])
			spelled += []string{"[0]", "[last]", ".*", "." + string(name)}[min(draw.IntN(12), 3)]
		}
		path, err := document.ParsePath(spelled)
		if err != nil {
			t.Fatal(spelled, err)
		}
		var packer Packer // as if it had been spilled
		stored := UnparsedOf(Searchable(packer.Read(codec.NewReader(packer.Append(nil, Searchable(value.Bytes(text)))))))
		for range 10 { // after which it has been parsed
			var got []any
			part, rest, found, err := stored.Narrow(t.Context(), path)
			if found {
				got = rest.Values(part)
			}
			if want := path.Values(doc); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s in %s: got %v, %v; want %v", spelled, text, got, err, want)
			}
			hits += min(len(got), len(path)-len(rest))
		}
	}
	if hits < 1000 {
		t.Errorf("only %d members were found", hits)
	}
}

func TestADamagedDocumentIsAnError(t *testing.T) {
	for _, text := range []string{"", `{"a`, `{"a" 1}`, `{"b": [1, "}`, `{"b": 1`, `{"a": [1,]}`, `{"a": NaN}`, `{"a": "\x"}`, `{"a": [1 2]}`, strings.Repeat("[", 1<<20)} {
		path, _ := document.ParsePath("$.a")
		if !strings.HasPrefix(text, "{") {
			path = nil
		}
		if _, _, _, err := (&Unparsed{stored: []byte(text)}).Narrow(t.Context(), path); err == nil {
			t.Errorf("%.20q is searched", text)
		} else if _, err := ParseJSON([]byte(text)); err == nil {
			t.Errorf("%.20q is parsed", text)
		}
	}
}

func TestScalarsCompareAsTheirKeysDo(t *testing.T) {
	scalars := []any{nil, true, 0.0, int64(0), -0.5, 1.0, int64(1), WholeDouble(1), float64(1 << 53), int64(1<<53 - 1), int64(1 << 53), int64(1<<53 + 1), 1e300}
	for _, text := range awkwardTexts {
		scalars = append(scalars, text)
	}
	for _, a := range scalars {
		for _, b := range scalars {
			if got, want := document.Compare(a, b), bytes.Compare(document.AppendKey(nil, a), document.AppendKey(nil, b)); got != want {
				t.Errorf("%#v and %#v: got %d, want %d", a, b, got, want)
			}
		}
	}
}

func TestDocumentsAreTheSameJustIfTheirStoredFormsAre(t *testing.T) {
	var docs []any
	for _, v := range []any{nil, true, "1", "a", "A", 1.0, int64(1), WholeDouble(1), 0.0, math.Copysign(0, -1), document.Typed{Type: document.Unsigned, Value: uint64(1)}} {
		docs = append(docs, v, []any{v}, []any{1.0, v}, map[string]any{"a": v}, map[string]any{"b": v}, map[string]any{"a": 1.0, "b": []any{v}})
	}
	for _, a := range docs {
		for _, b := range docs {
			if got := Same(t.Context(), Document(a), Document(b)); got != formattedAlike(t.Context(), a, b) {
				t.Errorf("%#v and %#v: got %v", a, b, got)
			}
		}
	}
}
