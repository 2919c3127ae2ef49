package azure

import (
	"bytes"
	"context"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

type bucket struct {
	account   string // as the URL gives it
	profile   string
	prefix    string // empty, or ends in a slash
	scope     *blob.CPKScopeInfo
	container *container.Client
}

// Create goes by the error's code. The loser usually gets a 409, but other 409s say nothing of the name.
func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	object := b.container.NewBlockBlobClient(b.prefix + name)
	_, err := object.Upload(ctx, streaming.NopCloser(bytes.NewReader(data)), &blockblob.UploadOptions{
		AccessConditions:        &blob.AccessConditions{ModifiedAccessConditions: &blob.ModifiedAccessConditions{IfNoneMatch: new(azcore.ETagAny)}},
		TransactionalValidation: blob.TransferValidationTypeComputeCRC64(),
		CPKScopeInfo:            b.scope,
	})
	if bloberror.HasCode(err, bloberror.BlobAlreadyExists, bloberror.ConditionNotMet) {
		return objstore.ErrExists
	}
	if remote.HungUpMidWrite(err) {
		if _, err := object.GetProperties(ctx, nil); err == nil {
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
	out, err := b.container.NewBlobClient(b.prefix+name).DownloadStream(ctx, &blob.DownloadStreamOptions{Range: blob.HTTPRange{Offset: r.Offset, Count: r.Length}})
	switch {
	case bloberror.HasCode(err, bloberror.InvalidRange):
		return nil, d, nil
	case err != nil:
		return nil, d, classify(err)
	case out.Body == nil:
		return nil, d, errNotModified
	}
	defer out.Body.Close()
	data, err := remote.ReadBody(out.Body, out.ContentLength, r, valueOf(out.ContentRange))
	return data, objstore.Description{Version: remote.VersionOf(string(valueOf(out.ETag))), MD5: out.BlobContentMD5}, err
}

func (b *bucket) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	options := &container.ListBlobsFlatOptions{Prefix: new(b.prefix + prefix)}
	if after > prefix {
		options.StartFrom = new(b.prefix + after)
	}
	return remote.ListAfter(after, limit, func(token string, most int) (page remote.Page, _ error) {
		options.MaxResults = new(int32(most))
		if token != "" {
			options.Marker = &token
		}
		out, err := b.container.NewListBlobsFlatPager(options).NextPage(ctx)
		if err != nil {
			return page, classify(err)
		}
		for _, o := range valueOf(out.Segment).BlobItems {
			page.Entries = append(page.Entries, objstore.Entry{
				Name:     strings.TrimPrefix(valueOf(o.Name), b.prefix),
				Bytes:    valueOf(valueOf(o.Properties).ContentLength),
				Modified: valueOf(valueOf(o.Properties).LastModified),
				Version:  remote.VersionOf(string(valueOf(valueOf(o.Properties).ETag))),
			})
		}
		page.Next = valueOf(out.NextMarker)
		return page, nil
	})
}

func valueOf[T any](p *T) (value T) {
	if p != nil {
		value = *p
	}
	return value
}

func (b *bucket) Delete(ctx context.Context, names []string) error {
	return remote.DeleteEach(ctx, names, func(name string) error {
		_, err := b.container.NewBlobClient(b.prefix+name).Delete(ctx, nil)
		return classify(err)
	})
}
