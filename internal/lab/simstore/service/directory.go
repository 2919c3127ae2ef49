package service

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// A bucket whose name ends as those of S3's directory buckets do has their habits. Each request needs the token of
// a session, and only whole folders are listed, in no order.

const (
	directorySuffix = "--x-s3"
	sessionLife     = 5 * time.Minute
)

// bucketOf returns the bucket that a request names, in its host or in its path.
func bucketOf(r *http.Request) string {
	if bucket, _, inHost := strings.Cut(r.Host, ".localhost"); inHost {
		return bucket
	}
	bucket, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	return bucket
}

// answeredAsDirectory starts a session, or refuses a request that a directory bucket would. It returns false for any other request.
func (x *exchange) answeredAsDirectory() bool {
	r := x.request
	if !strings.HasSuffix(bucketOf(r), directorySuffix) {
		return false
	}
	query := r.URL.Query()
	// A token is the time at which it expires, and a session has its creator's key, by which clients are told apart.
	expires, err := strconv.ParseInt(r.Header.Get("X-Amz-S3session-Token"), 10, 64)
	switch prefix := query.Get("prefix"); {
	case query.Has("session"):
		end := time.Now().Add(sessionLife)
		x.reply(http.StatusOK, `<CreateSessionResult><Credentials><AccessKeyId>%s</AccessKeyId><SecretAccessKey>session</SecretAccessKey>`+
			`<SessionToken>%d</SessionToken><Expiration>%s</Expiration></Credentials></CreateSessionResult>`, accessKey(r), end.Unix(), end.UTC().Format(time.RFC3339))
	case err != nil:
		x.refuse(http.StatusForbidden, "AccessDenied", "A directory bucket needs the token of a session")
	case expires < time.Now().Unix():
		x.refuse(http.StatusBadRequest, "ExpiredToken", "The session has expired")
	case query.Has("start-after"):
		x.refuse(http.StatusNotImplemented, "NotImplemented", "A directory bucket does not support start-after")
	case prefix != "" && !strings.HasSuffix(prefix, "/"):
		x.refuse(http.StatusBadRequest, "InvalidRequest", "A directory bucket supports only prefixes that end in a slash")
	default:
		return false
	}
	return true
}

// disorder reverses a page of a directory bucket's listing.
func disorder(bucket string, list *gofakes3.ObjectList) {
	if strings.HasSuffix(bucket, directorySuffix) {
		slices.Reverse(list.Contents)
	}
}

// answeredSettings answers a request for a bucket's lifecycle rules or its versioning. It returns false for any other request.
func (x *exchange) answeredSettings(faults simstore.Faults) bool {
	switch query := x.request.URL.Query(); {
	case x.request.Method != http.MethodGet:
		return false
	case query.Has("lifecycle") && faults.ExpiryRule:
		x.reply(http.StatusOK, `<LifecycleConfiguration><Rule><ID>expire-everything</ID><Filter><Prefix></Prefix></Filter>`+
			`<Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>`)
	case query.Has("lifecycle"):
		x.refuse(http.StatusNotFound, "NoSuchLifecycleConfiguration", "The bucket has no lifecycle rules")
	case query.Has("versioning"):
		x.reply(http.StatusOK, `<VersioningConfiguration></VersioningConfiguration>`)
	default:
		return false
	}
	return true
}

func (x *exchange) refuse(status int, code, message string) {
	x.reply(status, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

func (x *exchange) reply(status int, format string, args ...any) {
	x.Header().Set("Content-Type", "application/xml")
	x.Header().Set("X-Amz-Request-Id", "simstore")
	x.WriteHeader(status)
	fmt.Fprintf(x, format, args...)
}
