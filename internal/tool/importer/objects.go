package importer

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
)

// listingLimit is how long an import waits for a listing. While it reads, it rides out any outage.
const listingLimit = time.Minute

// listObjects is listPath for a URL, which names an object or, with a final slash, a dump's directory.
func listObjects(ctx context.Context, rawURL string, csv bool, lag time.Duration) ([]file, error) {
	u, err := url.Parse(rawURL)
	if err != nil {
		return nil, errors.Unwrap(err) // the URL may hold a secret
	}
	if u.Scheme == "file" { // a store in a directory has a layout of its own
		return nil, fmt.Errorf("%s: name a local file by its path", rawURL)
	}
	var name string
	u.Path, name = path.Split(u.Path)
	bucket, err := stores.Open(ctx, u.String())
	if err != nil {
		return nil, err
	}
	dir, _, _ := strings.Cut(u.String(), "?")
	describer, ok := bucket.(objstore.Describer)
	if !ok {
		return nil, fmt.Errorf("%s: an import reads only from s3://, gs:// and azblob://", dir)
	}
	store := objstore.NewClient(bucket, objstore.Config{})
	fileOf := func(e objstore.Entry) file {
		return file{path: dir + e.Name, bytes: e.Bytes, modified: e.Modified, version: e.Version, open: object{describer, e}.open}
	}
	if name != "" || csv {
		ctx, cancel := context.WithTimeout(ctx, listingLimit)
		defer cancel()
		entries, err := store.List(ctx, name, "", 1)
		if err != nil {
			return nil, err
		} else if len(entries) == 0 || name == "" || entries[0].Name != name {
			return nil, fmt.Errorf("%s%s is not an object; only a dump's directory may be named, with a final slash", dir, name)
		}
		return []file{fileOf(entries[0])}, nil
	}
	entries, err := listUntilSettled(ctx, store, lag)
	if err != nil {
		return nil, err
	}
	var files []file
	for _, e := range entries {
		files = append(files, fileOf(e))
	}
	return orderDirectory(dir, files)
}

var errStillCopied = errors.New("files have been added, changed or replaced since the import began; run it again once they are all in place")

// listUntilSettled returns a listing that has every object which was stored before it was called, if listings lag by no more than lag.
func listUntilSettled(ctx context.Context, store *objstore.Client, lag time.Duration) ([]objstore.Entry, error) {
	const mostWaits = 4
	entries, err := listDirectory(ctx, store)
	for settled, waits := lag == 0, 0; err == nil && !settled; waits++ {
		if waits == mostWaits {
			return nil, errStillCopied
		}
		if err := clock.Sleep(ctx, lag); err != nil {
			return nil, err
		}
		before := entries
		entries, err = listDirectory(ctx, store)
		settled = slices.EqualFunc(before, entries, func(a, b objstore.Entry) bool { return a.Name == b.Name && a.Version == b.Version })
	}
	return entries, err
}

func listDirectory(ctx context.Context, store *objstore.Client) (entries []objstore.Entry, err error) {
	ctx, cancel := context.WithTimeout(ctx, listingLimit)
	defer cancel()
	err = store.Walk(ctx, "", func(page []objstore.Entry) (after string, _ error) {
		for _, e := range page {
			after = e.Name
			if e.Bytes > 0 || !strings.HasSuffix(e.Name, "/") && e.Name != "" { // consoles mark a directory with an empty object
				entries = append(entries, e)
			}
		}
		return after, nil
	})
	return entries, err
}
