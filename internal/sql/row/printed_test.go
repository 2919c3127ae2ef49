package row

import "testing"

func TestASentDocumentMustHaveTheTypesThatItClaims(t *testing.T) {
	for _, sent := range []string{"1\x00d", "null\x00b", "\"a\"\x00n", "\"a\"\x00u", "1e999999\x00n", "1e99\x00n", "1\x00?", "[1, 2]\x00u", "1\x00uu", "["} {
		if doc, err := ParseSentJSON([]byte(sent)); err == nil {
			t.Errorf("%q is taken for %v", sent, doc.Val)
		}
	}
}
