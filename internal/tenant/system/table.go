package system

import (
	"encoding/json"
	"strings"

	"github.com/tidwall/btree"
)

// table is the decoded rows of one kind, by key and by a second key. Its trees
// are copied on write, so the next State shares all that a change leaves alone.
type table[V any] struct{ rows, index btree.Map[string, V] }

func (t *table[V]) clone() table[V] { return table[V]{*t.rows.Copy(), *t.index.Copy()} }

// apply stores a row under its key without the tag. A row whose second key is empty is not indexed.
func (t *table[V]) apply(row Row, second func(key string, v V) string) error {
	key := string(row.Key[1:])
	if old, ok := t.rows.Delete(key); ok {
		t.index.Delete(second(key, old))
	}
	if row.Deleted {
		return nil
	}
	var v V
	if err := json.Unmarshal(row.Value, &v); err != nil {
		return err
	}
	t.rows.Load(key, v)
	if indexed := second(key, v); indexed != "" {
		t.index.Set(indexed, v)
	}
	return nil
}

func withPrefix[V any](tree *btree.Map[string, V], prefix string) (found []V) {
	tree.Ascend(prefix, func(key string, v V) bool {
		matches := strings.HasPrefix(key, prefix)
		if matches {
			found = append(found, v)
		}
		return matches
	})
	return found
}
