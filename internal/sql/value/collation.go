package value

// Collation is a character set and an order of its strings. Text is held in UTF-8 whatever its character set.
// There is one Collation for each ID, so pointers to them can be compared. Package sortkey has all but Binary.
type Collation struct {
	ID           uint16 // as in MySQL's protocol
	Name         string
	Charset      string
	MaxCharBytes int // in Charset
	Weights      Weights
}

// Weights orders the strings of one collation. Two strings compare as their keys do.
type Weights interface {
	Compare(a, b string) int
	// AppendKey appends the part of a key. If prefix is not 0, the part is for an index on that many characters.
	AppendKey(dst []byte, s string, prefix int) []byte
}

// Binary is the collation of strings of bytes. It has no Weights, since each byte is its own.
var Binary = &Collation{ID: 63, Name: "binary", Charset: "binary", MaxCharBytes: 1}
