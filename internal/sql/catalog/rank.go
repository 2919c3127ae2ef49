package catalog

// MySQL lists a table's indexes, and looks in them for a duplicate, by these ranks, and otherwise in the order that they were made.
const (
	IsPrimary = iota
	CouldBePrimary
	UniqueOnPrefix
	UniqueWithNulls
	UniqueOnPrefixWithNulls
	NotUnique
	OfWords
)

// IndexRank returns the rank of one of a table's indexes.
func IndexRank(def *Table, ix Index) int {
	prefixed, nullable := false, false
	for _, part := range ix.Parts {
		c := def.Columns[def.ColumnWithID(part.Column)]
		prefixed, nullable = prefixed || part.Prefix > 0, nullable || c.Nullable || c.Virtual
	}
	switch {
	case ix.Name == PrimaryName:
		return IsPrimary
	case ix.FullText != 0:
		return OfWords
	case !ix.Unique:
		return NotUnique
	case prefixed && nullable:
		return UniqueOnPrefixWithNulls
	case nullable:
		return UniqueWithNulls
	case prefixed:
		return UniqueOnPrefix
	}
	return CouldBePrimary
}
