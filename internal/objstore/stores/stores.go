// Package stores opens the Bucket that a URL names.
package stores

import (
	"context"
	"errors"
	"strings"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/azure"
	"github.com/varvedb/varve/internal/objstore/file"
	"github.com/varvedb/varve/internal/objstore/gcs"
	"github.com/varvedb/varve/internal/objstore/s3"
)

// Forms lists the kinds of URL, for messages.
const Forms = "s3://BUCKET/PREFIX, gs://BUCKET/PREFIX, azblob://CONTAINER/PREFIX or file://DIR"

// Open returns the Bucket at a URL that has one of the Forms. DIR is taken as
// it is written, so file:///srv/varve is absolute and file://data is relative.
// For benchmarks, simstore://HOST:PORT,... is several simulated stores as one.
func Open(ctx context.Context, url string) (objstore.Bucket, error) {
	switch scheme, rest, found := strings.Cut(url, "://"); {
	case !found:
	case scheme == "s3":
		return s3.Open(ctx, url)
	case scheme == "gs":
		return gcs.Open(ctx, url)
	case scheme == "azblob":
		return azure.Open(url)
	case scheme == "simstore":
		return openShards(ctx, strings.Split(rest, ","))
	case scheme == "file" && rest != "":
		return file.Open(rest)
	}
	return nil, errors.New("store URL: want " + Forms)
}
