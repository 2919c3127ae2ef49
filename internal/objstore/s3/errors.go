package s3

import (
	"errors"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

// classify marks an error as throttling or as a rejection, if it is either.
func classify(err error) error { return remote.WithClass(err, classOf(statusOf(err), codeOf(err))) }

func classOf(status int, code string) error {
	switch code {
	case "SlowDown", "Throttling", "ThrottlingException", "KMS.ThrottlingException", "RequestLimitExceeded":
		return objstore.ErrThrottled
	case "InvalidObjectState":
		return objstore.ErrArchived
	case "NoSuchBucket", "AccessDenied":
		return objstore.ErrRejected
	case "RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch", "XAmzContentChecksumMismatch",
		"ExpiredToken", "TokenRefreshRequired", "RequestTimeTooSkewed":
		// These have the status of a rejection, but the next try may well work.
		return nil
	}
	return remote.ClassOf(status)
}

// fromStore returns the store's reply within err, or nil if err is about
// something else, such as the service that issues credentials.
func fromStore(err error) *smithyhttp.ResponseError {
	if outer, ok := errors.AsType[*smithy.OperationError](err); ok {
		if _, nested := errors.AsType[*smithy.OperationError](outer.Err); nested {
			return nil
		}
	}
	reply, _ := errors.AsType[*smithyhttp.ResponseError](err)
	return reply
}

func statusOf(err error) int {
	if reply := fromStore(err); reply != nil {
		return reply.HTTPStatusCode()
	}
	return 0
}

func codeOf(err error) string {
	if reply := fromStore(err); reply != nil {
		if api, ok := errors.AsType[smithy.APIError](reply); ok {
			return api.ErrorCode()
		}
	}
	return ""
}
