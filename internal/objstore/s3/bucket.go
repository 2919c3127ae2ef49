package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

type bucket struct {
	location
	client *sdk.Client
}

// Create leaves the body out of the signature, which would take SHA-256 over
// every byte, and has the store check a CRC instead: an upload corrupt on the
// way must not be acknowledged. The SDK detaches the body before it returns, so
// a cancelled request does not go on reading data.
func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	in := &sdk.PutObjectInput{
		Bucket:               &b.name,
		Key:                  aws.String(b.prefix + name),
		Body:                 bytes.NewReader(data),
		ContentLength:        aws.Int64(int64(len(data))),
		IfNoneMatch:          aws.String("*"),
		ServerSideEncryption: b.sse,
		SSEKMSKeyId:          b.kmsKey,
	}
	if b.sse == types.ServerSideEncryptionAwsKms { // or else each PUT and GET is a call to KMS, with its price and quota
		in.BucketKeyEnabled = aws.Bool(true)
	}
	if b.checksum {
		in.ChecksumCRC32C = aws.String(remote.CRC32C(data))
	}
	growStack(0)
	_, err := b.client.PutObject(ctx, in, sdk.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	if err == nil {
		return nil
	}
	// A 409 is not this: it reports another create in progress, which may fail.
	if statusOf(err) == http.StatusPreconditionFailed {
		return objstore.ErrExists
	}
	if remote.HungUpMidWrite(err) {
		if _, err := b.client.HeadObject(ctx, &sdk.HeadObjectInput{Bucket: in.Bucket, Key: in.Key}); err == nil {
			return objstore.ErrExists
		}
	}
	return classify(err)
}

// growStack gives a new goroutine at once the stack that the SDK's middleware needs. Go would
// otherwise copy it at each doubling, and walk a hundred frames to do so.
//
//go:noinline
func growStack(i int) byte {
	var frame [36 << 10]byte
	return frame[i]
}

func (b *bucket) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, _, err := b.GetDescribed(ctx, name, r)
	return data, err
}

func (b *bucket) GetDescribed(ctx context.Context, name string, r objstore.Range) (_ []byte, d objstore.Description, _ error) {
	out, err := b.client.GetObject(ctx, &sdk.GetObjectInput{Bucket: &b.name, Key: aws.String(b.prefix + name), Range: remote.RangeHeader(r)})
	switch status := statusOf(err); {
	case status == http.StatusNotFound && codeOf(err) != "NoSuchBucket":
		return nil, d, objstore.ErrNotFound
	case status == http.StatusRequestedRangeNotSatisfiable:
		return nil, d, nil
	case err != nil:
		return nil, d, classify(err)
	}
	defer out.Body.Close()
	data, err := remote.ReadBody(out.Body, out.ContentLength, r, aws.ToString(out.ContentRange))
	return data, describe(out), err
}

// describe takes an ETag that looks like an MD5 for one, except where S3 documents that it is none.
func describe(out *sdk.GetObjectOutput) objstore.Description {
	d := objstore.Description{Version: remote.VersionOf(aws.ToString(out.ETag))}
	keyed := out.SSECustomerAlgorithm != nil || out.ServerSideEncryption != "" && out.ServerSideEncryption != types.ServerSideEncryptionAes256
	if sum, err := hex.DecodeString(d.Version); err == nil && len(sum) == md5.Size && !keyed && out.StorageClass != types.StorageClassExpressOnezone {
		d.MD5 = sum
	}
	return d
}

func (b *bucket) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	in := &sdk.ListObjectsV2Input{Bucket: &b.name, Prefix: aws.String(b.prefix + prefix)}
	if after != "" {
		in.StartAfter = aws.String(b.prefix + after)
	}
	return remote.List(limit, func(token string, most int) (page remote.Page, _ error) {
		in.MaxKeys = aws.Int32(int32(most))
		if token != "" {
			in.ContinuationToken = &token
		}
		out, err := b.client.ListObjectsV2(ctx, in)
		if err != nil {
			return page, classify(err)
		}
		for _, o := range out.Contents {
			page.Entries = append(page.Entries, objstore.Entry{
				Name:     strings.TrimPrefix(aws.ToString(o.Key), b.prefix),
				Bytes:    aws.ToInt64(o.Size),
				Modified: aws.ToTime(o.LastModified),
				Version:  remote.VersionOf(aws.ToString(o.ETag)),
			})
		}
		if aws.ToBool(out.IsTruncated) {
			page.Next = aws.ToString(out.NextContinuationToken)
		}
		return page, nil
	})
}

func (b *bucket) Delete(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	objects := make([]types.ObjectIdentifier, len(names))
	for i, name := range names {
		objects[i].Key = aws.String(b.prefix + name)
	}
	in := &sdk.DeleteObjectsInput{Bucket: &b.name, Delete: &types.Delete{Objects: objects, Quiet: aws.Bool(true)}}
	var options []func(*sdk.Options)
	if b.Zone() == "" { // older stores insist on Content-MD5, which the SDK no longer sends, and directory buckets have no MD5
		options = append(options, sdk.WithAPIOptions(smithyhttp.AddContentChecksumMiddleware))
	}
	out, err := b.client.DeleteObjects(ctx, in, options...)
	if err != nil {
		return classify(err)
	}
	return b.deleteError(names, out.Errors)
}

// deleteError is needed because the request as a whole succeeds even if every name in it fails.
func (b *bucket) deleteError(names []string, failures []types.Error) error {
	failures = slices.DeleteFunc(failures, func(e types.Error) bool { return aws.ToString(e.Code) == "NoSuchKey" })
	if len(failures) == 0 {
		return nil
	}
	partial := &objstore.PartialDeleteError{Deleted: make(map[string]bool, len(names))}
	for _, name := range names {
		partial.Deleted[name] = true
	}
	for _, e := range failures {
		key, code := aws.ToString(e.Key), aws.ToString(e.Code)
		if partial.Err == nil || errors.Is(partial.Err, objstore.ErrRejected) { // any name that is worth another try decides
			partial.Err = remote.WithClass(fmt.Errorf("%s: %s: %s", key, code, aws.ToString(e.Message)), classOf(0, code))
		}
		name := strings.TrimPrefix(key, b.prefix)
		if !partial.Deleted[name] { // the reply does not say which name failed
			return partial.Err
		}
		delete(partial.Deleted, name)
	}
	return partial
}
