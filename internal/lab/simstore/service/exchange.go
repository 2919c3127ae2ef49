package service

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/johannesboyne/gofakes3"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// exchange is one request and its reply. To gofakes3 it is both the backend and
// the ResponseWriter, so that it can give replies that gofakes3 has no word for.
type exchange struct {
	http.ResponseWriter
	request *http.Request
	conn    *simstore.Conn
	habit   simstore.Habit

	status int    // if set, replaces the status that gofakes3 chooses
	etag   string // of the object that a PUT wrote
}

func (x *exchange) context() context.Context { return x.request.Context() }

// WriteHeader implements http.ResponseWriter.
func (x *exchange) WriteHeader(status int) {
	if x.context().Err() != nil { // gofakes3 reports a failed write with a second header, which net/http would log
		panic(http.ErrAbortHandler)
	}
	if x.status != 0 {
		status = x.status
	}
	x.date(status)
	x.ResponseWriter.WriteHeader(status)
}

// Write implements http.ResponseWriter.
func (x *exchange) Write(body []byte) (int, error) {
	x.date(http.StatusOK)
	return x.ResponseWriter.Write(body)
}

// date signs and dates the reply, unless that has been done.
func (x *exchange) date(status int) {
	if header := x.Header(); header.Get("Date") == "" {
		header.Set("Date", x.habit.ReplyDate(time.Now(), status/100 == 2).Time.UTC().Format(http.TimeFormat))
		header.Set("Server", x.habit.Server())
		if x.habit == simstore.Azure && x.request.Method == http.MethodPut && status == http.StatusOK {
			header.Set("Last-Modified", x.lastModified(time.Now()))
		}
	}
}

func (x *exchange) lastModified(written time.Time) string {
	return x.habit.ObjectDate(written).UTC().Format(http.TimeFormat)
}

// translate turns the store's error into S3's. If the client is to hear nothing,
// it does not return: net/http's way to drop a connection is a panic.
func (x *exchange) translate(err error, key string) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, simstore.ErrReset), x.context().Err() != nil:
		panic(http.ErrAbortHandler)
	case errors.Is(err, objstore.ErrNotFound):
		return gofakes3.KeyNotFound(key)
	case errors.Is(err, objstore.ErrExists):
		return gofakes3.ResourceError(gofakes3.ErrPreconditionFailed, key)
	case errors.Is(err, simstore.ErrConflict):
		return gofakes3.ResourceError(gofakes3.ErrConditionalRequestConflict, key)
	case errors.Is(err, objstore.ErrThrottled):
		x.status = http.StatusServiceUnavailable
		return gofakes3.ErrorMessage("SlowDown", "Please reduce your request rate.")
	case errors.Is(err, simstore.ErrForbidden):
		x.status = http.StatusForbidden
		return gofakes3.ErrorMessage("AccessDenied", "Access Denied")
	case errors.Is(err, objstore.ErrRejected):
		return gofakes3.ErrorMessage(gofakes3.ErrInvalidArgument, err.Error())
	}
	return gofakes3.ErrorMessage(gofakes3.ErrInternal, err.Error())
}
