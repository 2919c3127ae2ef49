package objstore

import (
	"context"
	"errors"
	"strings"
)

// Under returns the part of a Bucket whose names start with a prefix, without that prefix.
func Under(b Bucket, prefix string) Bucket { return under{b, prefix} }

type under struct {
	whole  Bucket
	prefix string
}

func (u under) Create(ctx context.Context, name string, data []byte) error {
	return u.whole.Create(ctx, u.prefix+name, data)
}

func (u under) Get(ctx context.Context, name string, r Range) ([]byte, error) {
	return u.whole.Get(ctx, u.prefix+name, r)
}

func (u under) List(ctx context.Context, prefix, after string, limit int) ([]Entry, error) {
	entries, err := u.whole.List(ctx, u.prefix+prefix, u.prefix+after, limit)
	for i := range entries {
		entries[i].Name = strings.TrimPrefix(entries[i].Name, u.prefix)
	}
	return entries, err
}

func (u under) Delete(ctx context.Context, names []string) error {
	whole := make([]string, len(names))
	for i, name := range names {
		whole[i] = u.prefix + name
	}
	err := u.whole.Delete(ctx, whole)
	if partial, ok := errors.AsType[*PartialDeleteError](err); ok {
		deleted := make(map[string]bool)
		for i, name := range names {
			deleted[name] = partial.Deleted[whole[i]]
		}
		return &PartialDeleteError{Deleted: deleted, Err: partial.Err}
	}
	return err
}
