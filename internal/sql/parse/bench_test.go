package parse

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Match is all the parsing that a statement needs if its shape is known.
func BenchmarkMatch(b *testing.B) {
	cache := NewCache(1 << 24)
	b.ReportAllocs()
	for b.Loop() {
		for _, text := range []string{
			"SELECT p.owner, p.price, p.title, p.sold, a.name FROM photos p JOIN accounts a ON a.id = p.owner WHERE p.id = 81234",
			"UPDATE customers SET spent = spent + 499 WHERE id = 1234",
			"INSERT INTO orders (id, photo, edition, buyer, price, placed) VALUES (1234567, 81234, 12, 'somebody', 499, NOW(6))",
		} {
			if s, _, _ := cache.Match(text, sqlparser.ParserOptions{}); s == nil {
				b.Fatal(text)
			}
		}
	}
}

func BenchmarkParse(b *testing.B) {
	const row = "(1234567, 'a caption of some words', -4.99, NULL, NOW(6)),"
	for name, text := range map[string]string{
		"point":  "SELECT owner, price, title FROM photos WHERE id = 81234",
		"join":   "SELECT p.owner, COUNT(*) n FROM photos p LEFT JOIN accounts a ON a.id = p.owner WHERE p.price BETWEEN 1 AND 500 GROUP BY p.owner ORDER BY n DESC LIMIT 10 FOR SHARE",
		"insert": "INSERT INTO photos VALUES " + strings.Repeat(row, 16<<20/len(row)) + "(1, '', 0, NULL, NULL)",
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				if _, _, err := Parse(text, sqlparser.ParserOptions{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
