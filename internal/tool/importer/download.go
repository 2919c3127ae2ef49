package importer

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"

	"github.com/varvedb/varve/internal/objstore"
)

// rangeBytes is how much of an object one request reads.
const rangeBytes = 16 << 20

var (
	errReplaced = fmt.Errorf("%w: %w", objstore.ErrRejected, errChanged) // which a Client does not retry
	errUnsteady = errors.New("the store gives other bytes each time")
	errDamaged  = errors.New("the object does not match the store's checksum of it, so it is damaged, in the store or on its way here")
)

// object is a file in a store.
type object struct {
	bucket objstore.Describer
	objstore.Entry
}

// open fetches each range while the one before it is being used.
func (o object) open(ctx context.Context) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	r := &objectReader{ranges: make(chan []byte), cancel: cancel}
	go func() {
		defer close(r.ranges)
		r.end = o.download(ctx, r.ranges)
	}()
	return r, nil
}

// download returns io.EOF if it has sent the whole object, undamaged and in the version that was listed.
func (o object) download(ctx context.Context, ranges chan<- []byte) error {
	bucket := &pinned{Describer: o.bucket, version: o.Version}
	store := objstore.NewClient(bucket, objstore.Config{})
	md5Sum, crc := md5.New(), crc32.New(crc32.MakeTable(crc32.Castagnoli))
	for offset := int64(0); offset < o.Bytes; offset += rangeBytes {
		var data []byte
		err := store.WhileAnswering(ctx, func(ctx context.Context) (err error) {
			data, err = readTwice(ctx, store, o.Name, objstore.Range{Offset: offset, Length: min(rangeBytes, o.Bytes-offset)})
			return err
		})
		if errors.Is(err, errChanged) {
			return errChanged
		} else if err != nil {
			return err
		}
		md5Sum.Write(data)
		crc.Write(data)
		if said := bucket.said.Load(); offset+rangeBytes >= o.Bytes && (contradicts(said.MD5, md5Sum.Sum(nil)) || contradicts(said.CRC32C, crc.Sum(nil))) {
			return errDamaged
		}
		ranges <- data
	}
	return io.EOF
}

func contradicts(said, computed []byte) bool { return len(said) > 0 && !bytes.Equal(said, computed) }

// readTwice returns bytes that two reads in a row have given. The checksum of the whole object is not enough: many
// objects have none, and an import that is resumed keeps the rows that it read before it could compute that.
func readTwice(ctx context.Context, store *objstore.Client, name string, part objstore.Range) ([]byte, error) {
	last, err := store.Read(ctx, name, part, nil)
	if err != nil {
		return nil, err
	}
	return store.Read(ctx, name, part, func(data []byte) error {
		if bytes.Equal(data, last) {
			return nil
		}
		last = data
		return errUnsteady
	})
}

// pinned gives only bytes of one version of an object, for the reason that fileReader gives.
type pinned struct {
	objstore.Describer
	version string
	said    atomic.Pointer[objstore.Description] // with the last bytes
}

func (p *pinned) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, said, err := p.GetDescribed(ctx, name, r)
	switch {
	case err != nil:
		return nil, err
	case said.Version != p.version && said.Version != "" && p.version != "":
		return nil, errReplaced
	}
	p.said.Store(&said)
	return data, nil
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
