package gcs

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"cloud.google.com/go/auth"
	"google.golang.org/api/googleapi"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

func statusOf(err error) int {
	if reply, ok := errors.AsType[*googleapi.Error](err); ok {
		return reply.Code
	}
	return 0
}

// brokePolicy tells the 412 of an organisation's policy, such as one that demands a KMS key, from that of a taken name.
func brokePolicy(err error) bool {
	reply, ok := errors.AsType[*googleapi.Error](err)
	return ok && (strings.Contains(reply.Message, "constraints/") ||
		slices.ContainsFunc(reply.Errors, func(e googleapi.ErrorItem) bool { return e.Reason == "orgPolicyConstraintFailed" }))
}

// classify marks an error as throttling or as a rejection, if it is either. A 404 is taken to be about the bucket.
func classify(err error) error {
	if token, ok := errors.AsType[*auth.Error](err); ok && token.Response != nil && !token.Temporary() {
		return remote.WithClass(err, remote.ClassOf(token.Response.StatusCode))
	}
	switch status := statusOf(err); {
	case status == http.StatusNotFound, brokePolicy(err):
		return remote.WithClass(err, objstore.ErrRejected)
	case status == http.StatusBadRequest && strings.Contains(strings.ToUpper(err.Error()), "CRC32C"):
		return err // the upload was damaged on its way, and the next may not be
	default:
		return remote.WithClass(err, remote.ClassOf(status))
	}
}

// classifyOfObject is classify for a request that needs an object to exist. Only its text tells which was not found.
func classifyOfObject(err error) error {
	if statusOf(err) == http.StatusNotFound && !strings.Contains(err.Error(), "bucket does not exist") {
		return objstore.ErrNotFound
	}
	return classify(err)
}

// missingNotice matches the API's error document, and the line of text that a download gets instead.
var missingNotice = regexp.MustCompile(`(?s)^\{\s*"error":\s*\{.*"code":\s*404|No such object|bucket does not exist`)

// checkReply fails a success or a 404 that cannot be the store's.
func (b *bucket) checkReply(req *http.Request, resp *http.Response) error {
	switch {
	case resp.StatusCode == http.StatusNotFound:
		return remote.CheckBody(resp, func(body []byte) bool {
			return missingNotice.Match(body) || (b.emulated || resp.Header.Get("X-Guploader-Uploadid") != "") && string(body) == "Not Found"
		})
	case resp.StatusCode == http.StatusAccepted:
		return remote.ErrOnlyAccepted
	case req.Method == http.MethodDelete:
		return remote.CheckBody(resp, func(body []byte) bool { return len(body) == 0 || string(body) == "null" })
	case req.URL.Query().Get("alt") != "media": // the kind of an object, and the start of a listing's
		return remote.CheckDocument(resp, `"storage#object`, false)
	case resp.Header.Get("X-Goog-Generation") == "":
		return errors.New("it has no x-goog-generation")
	}
	return nil
}
