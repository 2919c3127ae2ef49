package s3

import (
	"errors"
	"net/http"
	"strings"

	"github.com/varvedb/varve/internal/objstore/remote"
)

// checkReply fails a success or a 404 that cannot be the store's.
func checkReply(req *http.Request, resp *http.Response) error {
	identified := resp.Header.Get("X-Amz-Request-Id") != ""
	switch status := resp.StatusCode; {
	case status == http.StatusNotFound && identified:
		return remote.CheckDocument(resp, "<Error", true)
	case status == http.StatusNotFound: // NoSuchKey or NoSuchBucket
		return remote.CheckDocument(resp, "<Code>NoSuch", false)
	case status == http.StatusAccepted:
		return remote.ErrOnlyAccepted
	case req.Method == http.MethodHead:
		return nil // it only sends the Client to read the object
	case req.Method == http.MethodPost:
		return remote.CheckDocument(resp, "DeleteResult", identified)
	case req.URL.Query().Has("list-type"):
		return remote.CheckDocument(resp, "ListBucketResult", false)
	case resp.Header.Get("ETag") == "" && (req.Method != http.MethodGet || !identified):
		// A store that serves files has no ETag for those that were copied there by other means.
		return errors.New("it has no ETag")
	case req.Method == http.MethodPut && status != http.StatusOK && status != http.StatusCreated && status != http.StatusNoContent:
		return errors.New("it does not say that the object is stored")
	case req.Method == http.MethodPut: // a web server gives its static pages an ETag too
		return remote.CheckDocument(resp, "", true)
	case strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html"):
		return errors.New("it is a web page")
	}
	return nil
}
