package logstore

import (
	"context"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/objstore"
)

// Sorted returns a Bucket that lists in order and from any name, even if its store can do neither, as S3's directory
// buckets cannot. Each listing then reads the whole folder that its prefix is in. A log store's folders are small.
func Sorted(b objstore.Bucket) objstore.Bucket {
	if folders, ok := b.(objstore.FolderLister); ok {
		return sorted{b, folders}
	}
	return b
}

type sorted struct {
	objstore.Bucket
	folders objstore.FolderLister
}

func (s sorted) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	entries, err := s.folders.ListFolder(ctx, prefix[:strings.LastIndex(prefix, "/")+1])
	entries = slices.DeleteFunc(entries, func(e objstore.Entry) bool { return !strings.HasPrefix(e.Name, prefix) || e.Name <= after })
	slices.SortFunc(entries, func(a, b objstore.Entry) int { return strings.Compare(a.Name, b.Name) })
	entries = slices.CompactFunc(entries, func(a, b objstore.Entry) bool { return a.Name == b.Name })
	return entries[:min(len(entries), limit)], err
}
