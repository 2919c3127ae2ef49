package azure

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

// errNotModified is for a reply that the library returns as a success with no body.
var errNotModified = errors.New("a read that had no condition got status 304")

// classify gives an error its meaning, and puts it on one line: the library's own takes a dozen.
func classify(err error) error {
	if token, ok := errors.AsType[*azidentity.AuthenticationFailedError](err); ok && token.RawResponse != nil {
		return remote.WithClass(err, remote.ClassOf(token.RawResponse.StatusCode))
	}
	reply, ok := errors.AsType[*azcore.ResponseError](err)
	if !ok {
		return err
	}
	return remote.WithClass(fmt.Errorf("%s: %s", reply.ErrorCode, reply.RawResponse.Status), classOf(reply))
}

func classOf(reply *azcore.ResponseError) error {
	switch bloberror.Code(reply.ErrorCode) {
	case bloberror.BlobNotFound:
		return objstore.ErrNotFound
	case bloberror.BlobArchived, bloberror.BlobBeingRehydrated:
		return objstore.ErrArchived
	case bloberror.ContainerNotFound, bloberror.ContainerBeingDeleted, bloberror.ContainerDisabled, bloberror.ResourceNotFound,
		bloberror.BlobImmutableDueToPolicy, bloberror.SnapshotsPresent, bloberror.LeaseIDMissing:
		return objstore.ErrRejected
	case bloberror.OperationTimedOut: // a 500, which a partition at its limit sends as well as 503
		return objstore.ErrThrottled
	case "Crc64Mismatch": // the upload was damaged on its way, and the next may not be
		return nil
	}
	return remote.ClassOf(reply.StatusCode)
}

// checkReply fails a success or a 404 that cannot be the store's.
func checkReply(_ *http.Request, resp *http.Response) error {
	if resp.Header.Get("X-Ms-Request-Id") == "" {
		return errors.New("it has no x-ms-request-id")
	}
	return nil
}
