package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
)

const (
	// rangeBytes is how much of an object one request reads.
	rangeBytes = 16 << 20
	// listingLimit is how long an import waits to hear from a store at all. After that it rides out any outage.
	listingLimit = time.Minute
)

// listObjects is listPath for a URL, which names an object or, with a final slash, mydumper's directory.
func listObjects(ctx context.Context, rawURL string, csv bool) ([]file, error) {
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
	store := objstore.NewClient(bucket, objstore.Config{})
	fileOf := func(e objstore.Entry) file {
		return file{path: dir + e.Name, bytes: e.Bytes, modified: e.Modified, open: object{store, e}.open}
	}
	ctx, cancel := context.WithTimeout(ctx, listingLimit)
	defer cancel()
	if name != "" || csv {
		entries, err := store.List(ctx, name, "", 1)
		if err != nil {
			return nil, err
		} else if len(entries) == 0 || name == "" || entries[0].Name != name {
			return nil, fmt.Errorf("%s%s is not an object; only a directory of mydumper's may be named, with a final slash", dir, name)
		}
		return []file{fileOf(entries[0])}, nil
	}
	var files []file
	err = store.Walk(ctx, "", func(page []objstore.Entry) (after string, _ error) {
		for _, e := range page {
			after = e.Name
			if !strings.Contains(e.Name, "/") {
				files = append(files, fileOf(e))
			}
		}
		return after, nil
	})
	if err != nil {
		return nil, err
	}
	return orderMydumper(dir, files)
}

// object is a file in a store.
type object struct {
	store *objstore.Client
	objstore.Entry
}

// open fetches each range while the one before it is being used.
func (o object) open(ctx context.Context) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	r := &objectReader{ranges: make(chan []byte), cancel: cancel}
	go func() {
		defer close(r.ranges)
		for offset := int64(0); offset < o.Bytes; offset += rangeBytes {
			var data []byte
			if data, r.end = o.readRange(ctx, offset); r.end != nil {
				return
			}
			r.ranges <- data
		}
		r.end = io.EOF
	}()
	return r, nil
}

// readRange lists the object again after reading it, for the reason that fileReader gives.
func (o object) readRange(ctx context.Context, offset int64) ([]byte, error) {
	length := min(rangeBytes, o.Bytes-offset)
	data, readErr := o.store.Read(ctx, o.Name, objstore.Range{Offset: offset, Length: length}, nil)
	now, err := o.store.List(ctx, o.Name, "", 1)
	if err != nil {
		return nil, err
	} else if len(now) == 0 || now[0].Name != o.Name || now[0].Bytes != o.Bytes || !now[0].Modified.Equal(o.Modified) {
		return nil, errChanged
	}
	return data, readErr
}

type objectReader struct {
	ranges chan []byte
	end    error // set before ranges is closed
	cancel context.CancelFunc
	unread []byte
}

func (r *objectReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		var more bool
		if r.unread, more = <-r.ranges; !more {
			return 0, r.end
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *objectReader) Close() error {
	r.cancel()
	for range r.ranges {
	}
	return nil
}
