package sortkey

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// TestCollationsNeverChange pins the weights of every collation. They come from
// go-mysql-server, but are in our stored keys: if an upgrade changed one, lookups
// would miss rows that are there. So lines may be added to the file, never changed.
func TestCollationsNeverChange(t *testing.T) {
	golden, err := os.ReadFile("testdata/collations.txt")
	if err != nil {
		t.Fatal(err)
	}
	pinned := map[string]string{}
	for line := range strings.Lines(string(golden)) {
		name, digest, _ := strings.Cut(strings.TrimSpace(line), " ")
		pinned[name] = digest
	}
	all := sql.NewCollationsIterator()
	for c, ok := all.Next(); ok; c, ok = all.Next() {
		if c.Sorter == nil || c.CharacterSet.Encoder() == nil || c.ID == sql.Collation_Unspecified {
			continue // no column can have it
		}
		if got := digestOfKeys(t, c.ID); got != pinned[c.Name] {
			t.Errorf("%s %s, but the file has %q", c.Name, got, pinned[c.Name])
		}
		delete(pinned, c.Name)
	}
	for name := range pinned {
		t.Errorf("%s is gone, and stored tables may use it", name)
	}
}

// digestOfKeys covers every character in the default collation, and in others
// the first plane and a sample of the rest.
func digestOfKeys(t *testing.T, collation sql.CollationID) string {
	var text []byte
	for r := rune(0); r <= unicode.MaxRune; r++ {
		if r <= 0xffff || r%61 == 0 || collation == sql.Collation_utf8mb4_0900_ai_ci {
			text = utf8.AppendRune(text, r)
		}
	}
	codec, _ := For(types.MustCreateString(sqltypes.VarChar, 1, collation))
	key, err := codec.Unpadded().Append(t.Context(), nil, text, 0)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(key))
}

func TestPaddedKeysNeverChange(t *testing.T) {
	codec, _ := For(types.MustCreateString(sqltypes.VarChar, 9, sql.Collation_utf8mb4_bin))
	key, err := codec.Append(t.Context(), nil, "a b \t  ", 0)
	if got, want := fmt.Sprintf("%x", key), "01642365210a2200"; got != want || err != nil {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
}
