package keypart

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/apd/v3"
)

func FuzzCut(f *testing.F) {
	f.Add([]byte{List, 0xff, 1})
	f.Add(AppendInt(AppendDecimal(nil, apd.New(-15, -1)), -300))
	f.Fuzz(func(t *testing.T, key []byte) {
		part, rest := Cut(key)
		Integer(part)
		if len(part) > 0 && !bytes.Equal(append(part[:len(part):len(part)], rest...), key) {
			t.Fatalf("%x was cut into %x and %x", key, part, rest)
		}
	})
}
