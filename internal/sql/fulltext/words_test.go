package fulltext

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
)

// If this fails after an upgrade of Go or of a library, stored indexes no longer have the keys of their rows. Keep the old keys.
func TestKeysAreThoseThatIndexesHold(t *testing.T) {
	var text strings.Builder
	for r := range rune(1<<16 + 256) {
		fmt.Fprintf(&text, "Th%c wor%[1]cds ", r)
	}
	for collation, want := range map[sql.CollationID]string{
		sql.Collation_utf8mb4_0900_ai_ci: "f224f81767dc0ac8",
		sql.Collation_utf8mb4_0900_as_cs: "a74d8391b9611eec",
		sql.Collation_utf8mb4_unicode_ci: "41f4b4bf1f3077ac",
		sql.Collation_utf8mb4_general_ci: "0ce655aca6c38478",
		sql.Collation_utf8mb4_bin:        "4785ed1386fa4f56",
		sql.Collation_latin1_swedish_ci:  "be792d02d3548986",
	} {
		digest := sha256.New()
		for key := range SplitterFor(collation).Keys(text.String()) {
			digest.Write(key)
		}
		if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != want {
			t.Errorf("the keys of %s have the digest %s, and had %s", collation.Name(), got, want)
		}
	}
}

func TestAnOversizedQueryIsRefused(t *testing.T) {
	s := SplitterFor(sql.Collation_utf8mb4_0900_ai_ci)
	for _, piece := range []string{"(", "fern ", "fern.", ". "} {
		if _, err := s.Parse(strings.Repeat(piece, 1<<20), Boolean); err == nil || !strings.Contains(err.Error(), "more than") {
			t.Errorf("a million of %q: %v", piece, err)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	text := []string{strings.Repeat("A fern beside the old river path, photographed early in the morning of 12 May. ", 100)}
	for _, collation := range []sql.CollationID{sql.Collation_utf8mb4_0900_ai_ci, sql.Collation_utf8mb4_unicode_ci, sql.Collation_utf8mb4_general_ci} {
		b.Run(collation.Name(), func(b *testing.B) {
			q, _ := SplitterFor(collation).Parse("river moss", Natural)
			e := q.NewEvidence()
			b.SetBytes(int64(len(text[0])))
			for b.Loop() {
				if err := e.Read(b.Context(), text); err != nil || !e.Matches() {
					b.Fatal(err)
				}
			}
		})
	}
}
