package service

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"

	"github.com/johannesboyne/gofakes3"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// maxObjectBytes bounds a body, which is held in memory until it takes effect.
const maxObjectBytes = 1 << 30

// PutObject implements gofakes3.Backend. It goes around the reader that it is
// given, which would take the MD5 of every byte.
func (x *exchange) PutObject(bucket, key string, _ map[string]string, _ io.Reader, _ int64, conditions *gofakes3.PutConditions) (gofakes3.PutObjectResult, error) {
	data, err := readBody(x.request)
	if err != nil {
		return gofakes3.PutObjectResult{}, err
	}
	entry, err := x.conn.Put(x.context(), bucket+"/"+key, data, conditions != nil)
	if err == nil {
		x.etag = gofakes3.FormatETag(fingerprint(entry))
	}
	return gofakes3.PutObjectResult{}, x.translate(err, key)
}

func readBody(r *http.Request) ([]byte, error) {
	body, size := io.Reader(r.Body), r.ContentLength
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		// aws-chunked is HTTP's chunking, with signatures as chunk extensions.
		body = httputil.NewChunkedReader(body)
		var err error
		if size, err = strconv.ParseInt(r.Header.Get("X-Amz-Decoded-Content-Length"), 10, 64); err != nil {
			return nil, gofakes3.ErrMissingContentLength
		}
	}
	if size < 0 || size > maxObjectBytes {
		return nil, gofakes3.ErrorMessage(gofakes3.ErrInvalidArgument, "an object is at most 1 GiB")
	}
	data, err := gofakes3.ReadAll(body, size)
	if err != nil {
		return nil, gofakes3.ErrIncompleteBody
	}
	// net/http watches for the client leaving only once the body has ended.
	if _, err := io.Copy(io.Discard, r.Body); err != nil {
		return nil, gofakes3.ErrIncompleteBody
	}
	return data, checkDigests(r.Header, data)
}

// checkDigests checks the digests that the client chose to send in headers.
func checkDigests(header http.Header, data []byte) error {
	for name, newHash := range digests {
		if want := header.Get(name); want != "" {
			h := newHash()
			h.Write(data)
			if base64.StdEncoding.EncodeToString(h.Sum(nil)) != want {
				return gofakes3.ErrBadDigest
			}
		}
	}
	return nil
}

var digests = map[string]func() hash.Hash{
	"Content-Md5":           md5.New,
	"X-Amz-Checksum-Crc32":  func() hash.Hash { return crc32.NewIEEE() },
	"X-Amz-Checksum-Crc32c": func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
}

// fingerprint is the ETag. Its length shows clients that it is not an MD5.
func fingerprint(e objstore.Entry) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(e.Modified.UnixNano())), uint32(e.Bytes))
}

// GetObject implements gofakes3.Backend. A truncated body falls short of its
// Content-Length, which makes net/http close the connection.
func (x *exchange) GetObject(bucket, key string, wanted *gofakes3.ObjectRangeRequest) (*gofakes3.Object, error) {
	var start int64
	if wanted != nil {
		start = wanted.Start
	}
	var part *gofakes3.ObjectRange
	var rangeErr error
	object, err := x.conn.Read(x.context(), bucket+"/"+key, start, func(size int64) (offset, length int64) {
		switch part, rangeErr = wanted.Range(size); {
		case rangeErr != nil:
			return 0, 0
		case part == nil:
			return 0, size
		}
		part.Length = min(part.Length, size-part.Start)
		return part.Start, part.Length
	})
	if err != nil {
		return nil, x.translate(err, key)
	} else if rangeErr != nil {
		return nil, rangeErr
	}
	return x.describe(key, object, part), nil
}

// HeadObject implements gofakes3.Backend.
func (x *exchange) HeadObject(bucket, key string) (*gofakes3.Object, error) {
	object, err := x.conn.Read(x.context(), bucket+"/"+key, 0, func(int64) (offset, length int64) { return 0, 0 })
	if err != nil {
		return nil, x.translate(err, key)
	}
	return x.describe(key, object, nil), nil
}

func (x *exchange) describe(key string, object simstore.Object, part *gofakes3.ObjectRange) *gofakes3.Object {
	return &gofakes3.Object{
		Name:     key,
		Size:     object.Bytes,
		Range:    part,
		Hash:     fingerprint(object.Entry),
		Contents: io.NopCloser(bytes.NewReader(object.Data)),
		Metadata: map[string]string{
			"Content-Type":  "application/octet-stream",
			"Last-Modified": x.lastModified(object.Modified),
		},
	}
}

// CopyObject implements gofakes3.Backend.
func (x *exchange) CopyObject(_, _, _, _ string, _ map[string]string) (gofakes3.CopyObjectResult, error) {
	return gofakes3.CopyObjectResult{}, gofakes3.ErrorMessage(gofakes3.ErrNotImplemented, "The simulated store does not support copies")
}

// DeleteObject implements gofakes3.Backend.
func (x *exchange) DeleteObject(bucket, key string) (gofakes3.ObjectDeleteResult, error) {
	_, err := x.DeleteMulti(bucket, key)
	return gofakes3.ObjectDeleteResult{}, err
}

// DeleteMulti implements gofakes3.Backend.
func (x *exchange) DeleteMulti(bucket string, keys ...string) (result gofakes3.MultiDeleteResult, err error) {
	// As in readBody; the XML decoder stops at the closing tag.
	if _, err := io.Copy(io.Discard, x.request.Body); err != nil {
		return result, gofakes3.ErrIncompleteBody
	}
	names := make([]string, len(keys))
	for i, key := range keys {
		names[i] = bucket + "/" + key
	}
	err = x.conn.Delete(x.context(), names)
	partial, _ := errors.AsType[*objstore.PartialDeleteError](err)
	if err != nil && (partial == nil || len(keys) == 1) {
		return result, x.translate(err, "")
	}
	for i, key := range keys {
		if err == nil || partial.Deleted[names[i]] {
			result.Deleted = append(result.Deleted, gofakes3.ObjectID{Key: key})
		} else {
			result.Error = append(result.Error, gofakes3.ErrorResult{Key: key, Code: "SlowDown"})
		}
	}
	return result, nil
}
