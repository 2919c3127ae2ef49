package remote

import (
	"net/http"

	"github.com/varvedb/varve/internal/objstore"
)

// dateReporter is an HTTP client that reports the Date header of the replies that it passes on.
type dateReporter struct{ next Sender }

func (d dateReporter) Do(req *http.Request) (*http.Response, error) {
	resp, err := d.next.Do(req)
	// A reply with an Age has been in a cache, and bears the date of an earlier request.
	if err != nil || resp.Header.Get("Age") != "" {
		return resp, err
	}
	if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		objstore.ReportDate(req.Context(), date)
	}
	if modified, err := http.ParseTime(resp.Header.Get("Last-Modified")); err == nil {
		objstore.ReportModified(req.Context(), modified)
	}
	return resp, nil
}
