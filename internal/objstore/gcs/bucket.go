package gcs

import (
	"bytes"
	"context"
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/api/googleapi"
	storage "google.golang.org/api/storage/v1"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

type bucket struct {
	endpoint, name string
	prefix         string // empty, or ends in a slash
	kmsKey         string
	profile        string
	emulated       bool
	objects        *storage.ObjectsService
}

// Create asks for generation 0, which only an absent object has: GCS does not apply If-None-Match to writes.
// With no chunks, the upload is one request, which the library does not retry.
func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	object := &storage.Object{Name: b.prefix + name, Crc32c: remote.CRC32C(data), ContentType: "application/octet-stream"}
	call := b.objects.Insert(b.name, object).IfGenerationMatch(0).Media(bytes.NewReader(data), googleapi.ChunkSize(0))
	if b.kmsKey != "" {
		call.KmsKeyName(b.kmsKey)
	}
	_, err := call.Context(ctx).Do()
	if statusOf(err) == http.StatusPreconditionFailed && !brokePolicy(err) {
		return objstore.ErrExists
	}
	if remote.HungUpMidWrite(err) {
		if _, err := b.objects.Get(b.name, object.Name).Context(ctx).Do(); err == nil {
			return objstore.ErrExists
		}
	}
	return classify(err)
}

func (b *bucket) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, _, err := b.GetDescribed(ctx, name, r)
	return data, err
}

func (b *bucket) GetDescribed(ctx context.Context, name string, r objstore.Range) (_ []byte, d objstore.Description, _ error) {
	call := b.objects.Get(b.name, b.prefix+name).Context(ctx)
	if header := remote.RangeHeader(r); header != nil {
		call.Header().Set("Range", *header)
	}
	resp, err := call.Download()
	if statusOf(err) == http.StatusRequestedRangeNotSatisfiable {
		return nil, d, nil
	} else if err != nil {
		return nil, d, classifyOfObject(err)
	}
	defer resp.Body.Close()
	data, err := remote.ReadBody(resp.Body, &resp.ContentLength, r, resp.Header.Get("Content-Range"))
	return data, describe(resp.Header), err
}

func describe(header http.Header) objstore.Description {
	d := objstore.Description{Version: header.Get("X-Goog-Generation")}
	for hash := range strings.SplitSeq(strings.Join(header.Values("X-Goog-Hash"), ","), ",") {
		if sum, ok := strings.CutPrefix(strings.TrimSpace(hash), "crc32c="); ok {
			d.CRC32C, _ = base64.StdEncoding.DecodeString(sum) // a garbled one will not match
		}
	}
	return d
}

func (b *bucket) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	call := b.objects.List(b.name).Prefix(b.prefix+prefix).Fields("kind", "nextPageToken", "items(name,size,updated,generation)").Context(ctx)
	if after > prefix {
		call.StartOffset(b.prefix + after)
	}
	return remote.ListAfter(after, limit, func(token string, most int) (page remote.Page, _ error) {
		if token != "" {
			call.PageToken(token)
		}
		out, err := call.MaxResults(int64(most)).Do()
		if err != nil {
			return page, classify(err)
		}
		for _, o := range out.Items {
			modified, _ := time.Parse(time.RFC3339, o.Updated)
			entry := objstore.Entry{Name: strings.TrimPrefix(o.Name, b.prefix), Bytes: int64(o.Size), Modified: modified}
			if o.Generation != 0 {
				entry.Version = strconv.FormatInt(o.Generation, 10)
			}
			page.Entries = append(page.Entries, entry)
		}
		page.Next = out.NextPageToken
		return page, nil
	})
}

func (b *bucket) Delete(ctx context.Context, names []string) error {
	return remote.DeleteEach(ctx, names, func(name string) error {
		return classifyOfObject(b.objects.Delete(b.name, b.prefix+name).Context(ctx).Do())
	})
}
