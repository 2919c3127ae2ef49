// Package stores opens the Bucket that a URL names.
package stores

import (
	"context"
	"errors"
	"strings"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/file"
	"github.com/varvedb/varve/internal/objstore/s3"
)

// Open returns the Bucket at s3://BUCKET/PREFIX or file://DIR. DIR is taken as
// it is written, so file:///srv/varve is absolute and file://data is relative.
// For benchmarks, simstore://HOST:PORT,... is several simulated stores as one.
func Open(ctx context.Context, url string) (objstore.Bucket, error) {
	if strings.HasPrefix(url, "s3://") {
		return s3.Open(ctx, url)
	}
	if addresses, ok := strings.CutPrefix(url, "simstore://"); ok {
		return openShards(ctx, strings.Split(addresses, ","))
	}
	if dir, ok := strings.CutPrefix(url, "file://"); ok && dir != "" {
		return file.Open(dir)
	}
	return nil, errors.New("store URL: want s3://BUCKET/PREFIX or file://DIR")
}
