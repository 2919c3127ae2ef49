package stores_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/objstore"
)

// These tests give the drivers of GCS and Azure the replies that their emulators never do.

const gs, azblob = "gs://bucket/p", "azblob://bucket/p"

func mock(t *testing.T, url string, handle http.HandlerFunc) objstore.Bucket {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("STORAGE_EMULATOR_HOST", server.URL)
	t.Setenv("AZURE_STORAGE_CONNECTION_STRING", "BlobEndpoint="+server.URL+"/account;SharedAccessSignature=sig=hunter2")
	return open(t, url)
}

func meaning(err error) error {
	for _, class := range []error{objstore.ErrExists, objstore.ErrNotFound, objstore.ErrThrottled, objstore.ErrArchived, objstore.ErrRejected} {
		if errors.Is(err, class) {
			return class
		}
	}
	return nil
}

func call(t *testing.T, b objstore.Bucket, name string) (err error) {
	switch name {
	case "create":
		err = b.Create(t.Context(), "x", []byte("123456789"))
	case "get":
		_, err = b.Get(t.Context(), "x", objstore.Range{})
	case "list":
		_, err = b.List(t.Context(), "", "", 1)
	case "delete":
		err = b.Delete(t.Context(), []string{"x"})
	}
	return err
}

func TestEachFailureHasItsMeaningAndIsNotRetried(t *testing.T) {
	for _, c := range []struct {
		url, call     string
		status        int
		code, message string
		want          error
	}{
		{gs, "create", 412, "conditionNotMet", "", objstore.ErrExists},
		{gs, "create", 412, "orgPolicyConstraintFailed", "", objstore.ErrRejected},
		{gs, "create", 412, "conditionNotMet", "Request violates constraint 'constraints/gcp.restrictNonCmekServices'", objstore.ErrRejected},
		{gs, "create", 409, "conflict", "", nil},
		{gs, "create", 429, "rateLimitExceeded", "", objstore.ErrThrottled},
		{gs, "create", 500, "backendError", "", nil},
		{gs, "create", 400, "invalid", "Provided CRC32C doesn't match calculated CRC32C", nil},
		{gs, "create", 404, "notFound", "", objstore.ErrRejected},
		{gs, "get", 404, "notFound", "No such object", objstore.ErrNotFound},
		{gs, "get", 404, "notFound", "The specified bucket does not exist.", objstore.ErrRejected},
		{gs, "get", 503, "backendError", "", objstore.ErrThrottled},
		{gs, "list", 503, "backendError", "", objstore.ErrThrottled},
		{gs, "delete", 403, "retentionPolicyNotMet", "", objstore.ErrRejected},
		{azblob, "create", 409, "BlobAlreadyExists", "", objstore.ErrExists},
		{azblob, "create", 412, "ConditionNotMet", "", objstore.ErrExists},
		{azblob, "create", 409, "PendingCopyOperation", "", nil},
		{azblob, "create", 409, "ContainerBeingDeleted", "", objstore.ErrRejected},
		{azblob, "create", 503, "ServerBusy", "", objstore.ErrThrottled},
		{azblob, "create", 500, "InternalError", "", nil},
		{azblob, "create", 400, "Crc64Mismatch", "", nil},
		{azblob, "get", 404, "BlobNotFound", "", objstore.ErrNotFound},
		{azblob, "get", 404, "ContainerNotFound", "", objstore.ErrRejected},
		{azblob, "get", 409, "BlobArchived", "", objstore.ErrArchived},
		{azblob, "get", 304, "", "", nil},
		{azblob, "list", 500, "OperationTimedOut", "", objstore.ErrThrottled},
		{azblob, "delete", 403, "AuthorizationPermissionMismatch", "", objstore.ErrRejected},
	} {
		var requests atomic.Int64
		err := call(t, mock(t, c.url, func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			io.Copy(io.Discard, r.Body)
			w.Header().Set("X-Ms-Request-Id", "1")
			w.Header().Set("X-Ms-Error-Code", c.code)
			w.WriteHeader(c.status)
			fmt.Fprintf(w, `{"error": {"code": %d, "message": %q, "errors": [{"reason": %q}]}}`, c.status, c.message, c.code)
		}), c.call)
		if err == nil || meaning(err) != c.want || requests.Load() != 1 {
			t.Errorf("%v: %v, after %d requests", c, err, requests.Load())
		}
	}
}

func TestAProxysOwnPageSaysNothing(t *testing.T) {
	for _, c := range []struct {
		status int
		body   string
	}{{200, "<html>Back soon</html>"}, {200, `{"status": "maintenance"}`}, {201, "{}"}, {202, ""}, {404, "<html>No such site</html>"},
		{404, ""}, {404, "404 page not found"}, {404, "default backend - 404"}, {404, `{"message": "no Route matched with those values"}`}} {
		for _, url := range []string{gs, azblob} {
			b := mock(t, url, func(w http.ResponseWriter, r *http.Request) {
				w.WriteHeader(c.status)
				io.WriteString(w, c.body)
			})
			for _, name := range []string{"create", "get", "list", "delete"} {
				if err := call(t, b, name); err == nil || meaning(err) != nil {
					t.Errorf("%s on %s, answered with %v: %v", name, url, c, err)
				}
			}
		}
	}
}

func TestACreateSendsItsConditionChecksumAndKey(t *testing.T) {
	for url, wanted := range map[string][]string{
		gs + "?kms-key=ours":              {"ifGenerationMatch=0", `"crc32c":"4waSgw=="`, "kmsKeyName=ours"},
		azblob + "?encryption-scope=ours": {"If-None-Match: *", "X-Ms-Content-Crc64: iJh5CoYUi64=", "X-Ms-Encryption-Scope: ours"},
	} {
		sent := make(chan string, 1)
		call(t, mock(t, url, func(_ http.ResponseWriter, r *http.Request) {
			whole, _ := httputil.DumpRequest(r, true)
			sent <- string(whole)
		}), "create")
		request := <-sent
		for _, want := range wanted {
			if !strings.Contains(request, want) {
				t.Errorf("%s sent no %s:\n%s", url, want, request)
			}
		}
	}
}

func TestASignatureIsNeverShown(t *testing.T) {
	b := mock(t, azblob, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	if err := call(t, b, "get"); err == nil || strings.Contains(err.Error()+b.(objstore.Addressed).Address(), "hunter2") {
		t.Errorf("%v, at %s", err, b.(objstore.Addressed).Address())
	}
}

func TestRepliesTellTheStoresTime(t *testing.T) {
	for _, url := range []string{gs, azblob} {
		c := objstore.NewClient(mock(t, url, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }), objstore.Config{})
		for try := 0; c.Clock().Status().State == clock.Unchecked; try++ {
			_, err := c.Peek(t.Context(), "x", objstore.Range{}, nil)
			if try == 100 {
				t.Fatalf("%s: the clock stays unchecked: %v", url, err)
			}
		}
	}
}

func TestAReplyTellsWhenItsObjectWasWritten(t *testing.T) {
	written := time.Date(2027, 1, 4, 9, 30, 0, 0, time.UTC)
	for _, url := range []string{gs, azblob} {
		b := mock(t, url, func(w http.ResponseWriter, _ *http.Request) {
			maps.Copy(w.Header(), http.Header{"X-Goog-Generation": {"7"}, "X-Ms-Request-Id": {"1"}, "Content-Type": {"application/octet-stream"}})
			w.Header().Set("Last-Modified", written.Format(http.TimeFormat))
			w.Write([]byte("x"))
		})
		ctx, modified := objstore.AwaitingModified(t.Context())
		if _, err := b.Get(ctx, "x", objstore.Range{}); err != nil || !modified().Time().Equal(written) {
			t.Errorf("%s: it was written at %v, %v", url, modified(), err)
		}
	}
}

func TestAReplyDescribesItsObjectAndBeginsWhereItWasAskedTo(t *testing.T) {
	for url, want := range map[string]objstore.Description{gs: {Version: "7", CRC32C: []byte("crc!")}, azblob: {Version: "0x8D", MD5: []byte("md5")}} {
		b := mock(t, url, func(w http.ResponseWriter, _ *http.Request) {
			maps.Copy(w.Header(), http.Header{
				"X-Goog-Generation": {"7"}, "X-Goog-Hash": {"md5=bWQ1, crc32c=Y3JjIQ=="}, "Etag": {`"0x8D"`}, "X-Ms-Blob-Content-Md5": {"bWQ1"},
				"X-Ms-Request-Id": {"1"}, "Content-Type": {"application/octet-stream"}, "Content-Range": {"bytes 1-2/9"},
			})
			w.WriteHeader(http.StatusPartialContent)
			io.WriteString(w, "23")
		}).(objstore.Describer)
		if _, got, err := b.GetDescribed(t.Context(), "x", objstore.Range{Offset: 1, Length: 2}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %+v, %v", url, got, err)
		}
		if data, err := b.Get(t.Context(), "x", objstore.Range{Offset: 3, Length: 2}); err == nil {
			t.Errorf("%s gave %q for another range", url, data)
		}
	}
}

func TestEachServicesDatesBearOutARightClock(t *testing.T) {
	for _, habit := range simstore.Habits {
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(store.Close)
		store.SetFaults(simstore.Faults{Dates: habit})
		c := objstore.NewClient(mock(t, "s3://bucket/p", service.NewHandler(store).ServeHTTP), objstore.Config{})
		for i := range 30 {
			name, before := fmt.Sprint(i), time.Now().Truncate(time.Second)
			if _, err := c.Peek(t.Context(), name, objstore.Range{}, nil); !errors.Is(err, objstore.ErrNotFound) {
				t.Fatal(err)
			}
			if err := c.Create(t.Context(), name, []byte("x"), nil); err != nil {
				t.Fatal(err)
			}
			ctx, modified := objstore.AwaitingModified(t.Context())
			if _, err := c.Peek(ctx, name, objstore.Range{}, nil); err != nil || modified().Time().Before(before) || modified().Time().After(time.Now()) {
				t.Fatalf("%s: an object from after %v was written at %v, %v", habit, before, modified(), err)
			}
			if status, doubts := c.Clock().Status(), c.Clock().Doubts(); status.State != clock.Agreed || len(doubts) > 0 {
				t.Fatalf("%s: the clock is %+v, with the doubts %v", habit, status, doubts)
			}
		}
	}
}
