package remote

import (
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/varvedb/varve/internal/objstore"
)

// WithClass marks an error with its class, if it has one.
func WithClass(err, class error) error {
	if class != nil {
		return fmt.Errorf("%w: %w", class, err)
	}
	return err
}

// ClassOf returns ErrThrottled or ErrRejected, if a status means either on every store.
func ClassOf(status int) error {
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return objstore.ErrThrottled
	case http.StatusMovedPermanently, http.StatusTemporaryRedirect, http.StatusPermanentRedirect,
		http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden,
		http.StatusMethodNotAllowed, http.StatusLengthRequired, http.StatusRequestEntityTooLarge, http.StatusNotImplemented:
		return objstore.ErrRejected
	}
	return nil
}

// HungUpMidWrite reports whether a create may have lost unheard. A store may refuse it without reading the
// body, and hang up. The write then fails before the reply is seen, and may do so on every try.
func HungUpMidWrite(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return ok && (op.Op == "write" || op.Op == "readfrom")
}
