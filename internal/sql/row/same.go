package row

import (
	"context"

	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// Same reports whether two values of one column are stored alike. That is
// stricter than comparing equal: 'a' is not 'A'. It fetches no blob, so it may
// deny that a large value is the same as a copy of it: see SameContents.
func Same(ctx context.Context, a, b value.Value) bool {
	switch {
	case value.Identical(a, b):
		return true
	case a.Form() == value.FormDatetime && b.Form() == value.FormDatetime:
		return a.Ticks() == b.Ticks() && !zone.OtherPass(a.Time(), b.Time())
	case a.Form() != value.FormDocument && b.Form() != value.FormDocument:
		return false
	case a.IsNull() || b.IsNull() || IsLarge(a) || IsLarge(b):
		return false
	}
	x, errX := Parse(ctx, a)
	y, errY := Parse(ctx, b)
	return errX == nil && errY == nil && sameDocument(ctx, x, y)
}

// IsLarge reports whether a value is in a blob.
func IsLarge(v value.Value) bool { return v.Form() == value.FormBlob }

// SameContents is Same, but fetches a blob if the other value is just as long.
func SameContents(ctx context.Context, a, b value.Value) (bool, error) {
	if !IsLarge(a) {
		a, b = b, a
	}
	if same := Same(ctx, a, b); same || !IsLarge(a) || b.IsNull() {
		return same, nil
	} else if IsLarge(b) && b.Blob().Ref.Bytes != a.Blob().Ref.Bytes {
		return false, nil
	}
	b, err := Stored(ctx, b)
	if err != nil || int64(len(b.Bytes())) != a.Blob().Ref.Bytes {
		return false, err
	}
	a, err = Stored(ctx, a)
	return err == nil && value.Identical(a, b), err
}
