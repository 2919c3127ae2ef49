package service

import (
	"math"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"
)

// A bucket is only the first element of a name: every one exists, and one that
// holds nothing is not listed.

// ListBucket implements gofakes3.Backend.
func (x *exchange) ListBucket(bucket string, prefix *gofakes3.Prefix, from gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	root, after := bucket+"/", ""
	if from.Marker != "" {
		after = root + from.Marker
	}
	page, err := x.conn.Browse(x.context(), root+prefix.Prefix, prefix.Delimiter, after, int(from.MaxKeys))
	if err != nil {
		return nil, x.translate(err, "")
	}
	list := &gofakes3.ObjectList{IsTruncated: page.Next != "", NextMarker: strings.TrimPrefix(page.Next, root)}
	for _, directory := range page.Directories {
		list.AddPrefix(strings.TrimPrefix(directory, root))
	}
	for _, entry := range page.Objects {
		list.Add(&gofakes3.Content{
			Key:          strings.TrimPrefix(entry.Name, root),
			Size:         entry.Bytes,
			LastModified: gofakes3.NewContentTime(entry.Modified.UTC()),
			ETag:         gofakes3.FormatETag(fingerprint(entry)),
		})
	}
	disorder(bucket, list)
	return list, nil
}

// ListBuckets implements gofakes3.Backend.
func (x *exchange) ListBuckets() (buckets []gofakes3.BucketInfo, err error) {
	page, err := x.conn.Browse(x.context(), "", "/", "", math.MaxInt32)
	for _, directory := range page.Directories {
		buckets = append(buckets, gofakes3.BucketInfo{
			Name:         strings.TrimSuffix(directory, "/"),
			CreationDate: gofakes3.NewContentTime(time.Unix(0, 0).UTC()),
		})
	}
	return buckets, x.translate(err, "")
}

// BucketExists implements gofakes3.Backend.
func (x *exchange) BucketExists(string) (bool, error) { return true, nil }

// CreateBucket implements gofakes3.Backend.
func (x *exchange) CreateBucket(string) error { return nil }

// DeleteBucket implements gofakes3.Backend.
func (x *exchange) DeleteBucket(bucket string) error {
	entries, err := x.conn.List(x.context(), bucket+"/", "", 1)
	if len(entries) > 0 {
		return gofakes3.ResourceError(gofakes3.ErrBucketNotEmpty, bucket)
	}
	return x.translate(err, "")
}

// ForceDeleteBucket implements gofakes3.Backend.
func (x *exchange) ForceDeleteBucket(string) error { return gofakes3.ErrNotImplemented }
