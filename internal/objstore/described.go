package objstore

import "context"

// Describer is a Bucket that passes on what a store says of an object. Varve's own objects need none
// of that: they are never replaced, and hold their own checksums. Other programs' objects do.
type Describer interface {
	Bucket
	// GetDescribed is Get, and describes the whole object that the bytes came from.
	GetDescribed(ctx context.Context, name string, r Range) ([]byte, Description, error)
}

// Description is what a store says of an object. Each field is empty if the store does not say.
type Description struct {
	Version     string // as in an Entry
	MD5, CRC32C []byte
}
