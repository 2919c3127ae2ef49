package remote

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// impostorFilter is an HTTP client that fails a success or a 404 that cannot be the store's, such as a
// proxy's own page, or a gateway's promise to do the work later. A library would take it for a stored
// object, an empty listing, a finished delete or a missing object. Like a timeout, it says nothing of the outcome.
type impostorFilter struct {
	next  Sender
	check func(*http.Request, *http.Response) error
}

func (f impostorFilter) Do(req *http.Request) (*http.Response, error) {
	resp, err := f.next.Do(req)
	if err != nil || resp.StatusCode/100 != 2 && resp.StatusCode != http.StatusNotFound {
		return resp, err
	}
	if err := f.check(req, resp); err != nil {
		resp.Body.Close()
		return nil, fmt.Errorf("a reply with status %d may not be the store's: %w", resp.StatusCode, err)
	}
	return resp, nil
}

// ErrOnlyAccepted is why a 202 is no answer, on a store that never sends one.
var ErrOnlyAccepted = errors.New("it only promises to do the work")

// CheckDocument requires a body that names the given element, if one is given, or else is empty, if it may be. It leaves the body to be read again.
func CheckDocument(resp *http.Response, element string, mayBeEmpty bool) error {
	return CheckBody(resp, func(body []byte) bool {
		return mayBeEmpty && len(body) == 0 || element != "" && bytes.Contains(body, []byte(element))
	})
}

// CheckBody requires a body that is fit once the space around it is removed. It leaves the body to be read again.
func CheckBody(resp *http.Response, fit func([]byte) bool) error {
	body, err := io.ReadAll(io.LimitReader(resp.Body, trustedBytes))
	resp.Body.Close()
	resp.Body = io.NopCloser(bytes.NewReader(body))
	if err != nil || fit(bytes.TrimSpace(body)) {
		return err
	}
	return fmt.Errorf("its body begins %.60q", body)
}
