package catalog

// Partition is the btree.Partition for a database's keys. No two indexes share a leaf. At every level
// below the root the schema and the counters are apart from the data, since it takes both to drop a
// corrupt index.
func Partition(level int, key []byte) []byte {
	switch {
	case level == 0 && Data.Contains(key):
		_, prefix := CutID(Data, key)
		return prefix
	case Schema.Contains(key), Data.Contains(key), Marks.Contains(key):
		return key[:1]
	}
	return nil
}
