package parse

import (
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
