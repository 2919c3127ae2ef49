package remote

import (
	"net/http"
	"strings"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
)

// dateReporter is an HTTP client that reports the dates in the replies that it passes on.
type dateReporter struct{ next Sender }

func (d dateReporter) Do(req *http.Request) (*http.Response, error) {
	resp, err := d.next.Do(req)
	// A reply with an Age has been in a cache, and bears the date of an earlier request.
	if err != nil || resp.Header.Get("Age") != "" {
		return resp, err
	}
	dating, success := datingOf(resp.Header.Get("Server")), resp.StatusCode/100 == 2
	header := "Date"
	if dating == clock.Stale && req.Method == http.MethodPut && success && resp.Header.Get("Last-Modified") != "" {
		header, dating = "Last-Modified", clock.RoundedDown // this request wrote the object, whose date is the more exact
	}
	if date, err := http.ParseTime(resp.Header.Get(header)); err == nil {
		objstore.ReportDate(req.Context(), clock.Date{Time: date, Dating: dating, Success: success})
	}
	if modified, err := http.ParseTime(resp.Header.Get("Last-Modified")); err == nil {
		objstore.ReportModified(req.Context(), modified)
	}
	return resp, nil
}

// datingOf returns what a Server header says of its reply's Date.
func datingOf(server string) clock.Dating {
	switch {
	case server == "AmazonS3":
		return clock.ClaimsAmazon
	case strings.Contains(server, "Windows-Azure-Blob"), strings.Contains(server, "Microsoft-HTTPAPI"):
		return clock.Stale
	case server == "VERSITYGW": // its library, fasthttp, renews the date once a second, and not on the tick
		return clock.Stale
	}
	return clock.Unknown
}
