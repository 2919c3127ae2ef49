package row

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
)

// TestStoredTypesOfADocument pins the bytes, which users' buckets hold.
func TestStoredTypesOfADocument(t *testing.T) {
	const text = `{"b": [7, "x", 1.50], "aa": "2027-01-04"}`
	const stored = text + "\x00du.n"
	doc := types.JSONDocument{Val: map[string]any{
		"aa": document.Typed{Type: document.Date, Value: "2027-01-04"},
		"b":  []any{document.Typed{Type: document.Unsigned, Value: uint64(7)}, "x", document.Typed{Type: document.Decimal, Value: apd.New(150, -2)}},
	}}
	if got, err := formatJSON(t.Context(), doc); string(got) != stored || string(TextOf(got)) != text {
		t.Fatalf("stored as %q (%v)", got, err)
	}
	read, err := ParseJSON([]byte(stored))
	if again, _ := formatJSON(t.Context(), read); err != nil || string(again) != stored {
		t.Errorf("read back as %q (%v)", again, err)
	}
	if plain, _, _ := WithoutTypes(t.Context(), doc); document.HasTypes(plain.(types.JSONDocument).Val) {
		t.Errorf("before the upgrade is finalised it is stored as %v", plain)
	}
	if _, err := ParseJSON([]byte(text + "\x00du")); err == nil {
		t.Error("too few types were accepted")
	}
}

func TestANegativeZeroHasNoSignUntilDocumentsHaveTypes(t *testing.T) {
	doc, _ := ParseJSON([]byte("[-0.0]"))
	plain, changed, err := WithoutTypes(t.Context(), doc)
	if got := fmt.Sprint(doc.Val, plain.(types.JSONDocument).Val); got != "[-0.0] [0.0]" || !changed || err != nil {
		t.Error(got, changed, err)
	}
}
