package remote

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/objstore"
)

// CRC32C returns the checksum of an upload, as S3 and GCS spell it.
func CRC32C(data []byte) string {
	sum := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum))
}

// RangeHeader returns nil for a whole object.
func RangeHeader(r objstore.Range) *string {
	if r == (objstore.Range{}) {
		return nil
	}
	header := "bytes=" + strconv.FormatInt(r.Offset, 10) + "-"
	if r.Length > 0 {
		header += strconv.FormatInt(r.Offset+r.Length-1, 10)
	}
	return &header
}

// VersionOf returns an ETag without the marks that a listing and a header may or may not put around it.
func VersionOf(etag string) string { return strings.Trim(strings.TrimPrefix(etag, "W/"), `"`) }

// trustedBytes is the most that is allocated on a header's word alone.
const trustedBytes = 256 << 20

// ReadBody reads the reply to a GET of r, given its Content-Length and its Content-Range.
func ReadBody(body io.Reader, length *int64, r objstore.Range, contentRange string) (data []byte, err error) {
	switch {
	case r.Offset > 0 && contentRange == "":
		return nil, fmt.Errorf("%w: it ignores the Range header", objstore.ErrRejected)
	case contentRange != "" && !strings.HasPrefix(contentRange, "bytes "+strconv.FormatInt(r.Offset, 10)+"-"):
		return nil, fmt.Errorf("asked for the bytes from %d, and got %q", r.Offset, contentRange)
	case length == nil || *length < 0 || *length > trustedBytes:
		data, err = io.ReadAll(body)
	default:
		data = make([]byte, *length)
		_, err = io.ReadFull(body, data)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	return data, nil
}
