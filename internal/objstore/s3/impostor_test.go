package s3_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/varvedb/varve/internal/objstore"
)

func TestAProxysOwnPageSaysNothing(t *testing.T) {
	for _, c := range []struct {
		status           int
		kind, etag, body string
	}{
		{200, "text/html", "", "<html><body>Back soon</body></html>"},
		{200, "text/html", `"static"`, "<html><body>Back soon</body></html>"},
		{200, "application/json", "", `{"status": "maintenance"}`},
		{202, "", "", ""},
		{404, "text/html", "", "<html><body>No such site</body></html>"},
		{404, "", "", ""},
		{200, "", "", ""},
		{404, "application/xml", "", "<Error><Code>NoRoute</Code></Error>"},
	} {
		b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", c.kind)
			w.Header().Set("ETag", c.etag)
			w.WriteHeader(c.status)
			fmt.Fprint(w, c.body)
		})
		_, getErr := b.Get(t.Context(), "x", objstore.Range{})
		_, listErr := b.List(t.Context(), "", "", 1)
		for call, err := range map[string]error{
			"create": b.Create(t.Context(), "x", []byte("x")), "get": getErr, "list": listErr, "delete": b.Delete(t.Context(), []string{"x"}),
		} {
			if err == nil || meaning(err) != nil {
				t.Errorf("%s, answered with %v: %v", call, c, err)
			}
		}
	}
}

// A store that keeps objects as files has no ETag for those that were copied there without their extended attributes.
func TestAnObjectWithNoETagCanBeRead(t *testing.T) {
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		fmt.Fprint(w, "page")
	})
	if data, err := b.Get(t.Context(), "x", objstore.Range{}); string(data) != "page" {
		t.Errorf("got %q, error %v", data, err)
	}
}
