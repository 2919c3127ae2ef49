package s3_test

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/s3"
)

// isolate hides the machine's own AWS settings.
func isolate(t testing.TB) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}

func open(t testing.TB, endpoint, query string) objstore.Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_ENDPOINT_URL", endpoint)
	b, err := s3.Open(t.Context(), "s3://bucket/prefix"+query)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func serve(t *testing.T, query string, handle http.HandlerFunc) objstore.Bucket {
	isolate(t)
	t.Setenv("AWS_MAX_ATTEMPTS", "5") // must be ignored
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return open(t, server.URL, query)
}

func meaning(err error) error {
	for _, known := range []error{objstore.ErrExists, objstore.ErrNotFound, objstore.ErrThrottled, objstore.ErrRejected} {
		if errors.Is(err, known) {
			return known
		}
	}
	return nil
}

func TestWhatErrorsMean(t *testing.T) {
	for _, c := range []struct {
		status      int
		code        string
		create, get error // nil: it says nothing
	}{
		{412, "PreconditionFailed", objstore.ErrExists, nil},
		{409, "ConditionalRequestConflict", nil, nil},
		{404, "NoSuchKey", nil, objstore.ErrNotFound},
		{404, "NoSuchBucket", objstore.ErrRejected, objstore.ErrRejected},
		{403, "InvalidAccessKeyId", objstore.ErrRejected, objstore.ErrRejected},
		{301, "PermanentRedirect", objstore.ErrRejected, objstore.ErrRejected},
		{501, "NotImplemented", objstore.ErrRejected, objstore.ErrRejected},
		{503, "SlowDown", objstore.ErrThrottled, objstore.ErrThrottled},
		{429, "", objstore.ErrThrottled, objstore.ErrThrottled},
		{400, "KMS.ThrottlingException", objstore.ErrThrottled, objstore.ErrThrottled},
		{400, "RequestTimeout", nil, nil},
		{400, "BadDigest", nil, nil},
		{400, "ExpiredToken", nil, nil},
		{500, "InternalError", nil, nil},
		{502, "", nil, nil},
	} {
		t.Run(fmt.Sprint(c.status, c.code), func(t *testing.T) {
			var requests atomic.Int64
			b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
				requests.Add(1)
				w.WriteHeader(c.status)
				if c.code != "" {
					fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
				}
			})
			if err := b.Create(t.Context(), "x", []byte("x")); err == nil || meaning(err) != c.create {
				t.Errorf("create: %v", err)
			}
			if _, err := b.Get(t.Context(), "x", objstore.Range{}); err == nil || meaning(err) != c.get {
				t.Errorf("get: %v", err)
			}
			if n := requests.Load(); n != 2 {
				t.Errorf("two calls made %d requests", n)
			}
		})
	}
}

func TestCreateOnTheWire(t *testing.T) {
	requests := make(chan *http.Request, 1)
	b := serve(t, "?sse-kms-key=alias/varve", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"1"`)
		requests <- r
	})
	send := func(data []byte) *http.Request {
		if err := b.Create(t.Context(), "db/log", data); err != nil {
			t.Fatal(err)
		}
		return <-requests
	}
	r := send(make([]byte, 3<<20))
	for header, want := range map[string]string{
		"If-None-Match":                "*",
		"Expect":                       "",
		"Content-Length":               "3145728",
		"X-Amz-Content-Sha256":         "UNSIGNED-PAYLOAD",
		"X-Amz-Server-Side-Encryption": "aws:kms",
		"X-Amz-Server-Side-Encryption-Bucket-Key-Enabled": "true",
		"X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id":     "alias/varve",
	} {
		if got := r.Header.Get(header); got != want {
			t.Errorf("%s: %q, want %q", header, got, want)
		}
	}
	if r.URL.Path != "/bucket/prefix/db/log" || !strings.Contains(r.Header.Get("Authorization"), "/us-east-1/") {
		t.Errorf("%s with %s", r.URL, r.Header.Get("Authorization"))
	}
	// The standard check value of CRC-32C is e3069283.
	if sum := send([]byte("123456789")).Header.Get("X-Amz-Checksum-Crc32c"); sum != "4waSgw==" {
		t.Errorf("checksum %q", sum)
	}
}

func TestOnlyAnAcknowledgementWithAnETagCountsAsStored(t *testing.T) {
	for _, c := range []struct {
		status int
		etag   string
		stored bool
	}{{200, `"1"`, true}, {200, "", false}, {202, `"1"`, false}, {202, "", false}, {204, "", false}} {
		b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
			if c.etag != "" {
				w.Header().Set("ETag", c.etag)
			}
			w.WriteHeader(c.status)
		})
		if err := b.Create(t.Context(), "x", []byte("x")); (err == nil) != c.stored || meaning(err) != nil {
			t.Errorf("status %d with the ETag %q gave %v", c.status, c.etag, err)
		}
	}
}

// hangUp resets the connection without reading the request's body.
func hangUp(w http.ResponseWriter) {
	conn, _, _ := http.NewResponseController(w).Hijack()
	_ = conn.(*net.TCPConn).SetLinger(0)
	conn.Close()
}

func TestStoreThatHangsUpInsteadOfReading(t *testing.T) {
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			hangUp(w)
		} else if !strings.HasSuffix(r.URL.Path, "taken") {
			w.WriteHeader(http.StatusNotFound)
		}
	})
	data := make([]byte, 16<<20)
	if err := b.Create(t.Context(), "free", data); err == nil || meaning(err) != nil {
		t.Errorf("a free name: %v", err)
	}
	if err := b.Create(t.Context(), "taken", data); !errors.Is(err, objstore.ErrExists) {
		t.Errorf("a taken name: %v", err)
	}
}

// Under the race detector, this fails if the transport still holds data.
func TestCancelledCreateLetsGoOfItsBuffer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		cancel()
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"1"`)
	})
	data := make([]byte, 16<<20)
	if err := b.Create(ctx, "x", data); err != nil && !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	for i := range data {
		data[i] = 1
	}
}

func TestBadReplies(t *testing.T) {
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			fmt.Fprint(w, "<DeleteResult><Error><Key>x</Key><Code>SlowDown</Code></Error></DeleteResult>")
		case r.URL.Query().Has("continuation-token"):
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>prefix/x</Key></Contents></ListBucketResult>")
		case r.URL.Query().Has("list-type"):
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken></ListBucketResult>")
		case strings.HasSuffix(r.URL.Path, "cut"):
			w.Header().Set("Content-Length", "10")
			fallthrough
		default:
			w.Header().Set("ETag", `"1"`)
			fmt.Fprint(w, "01234")
		}
	})
	if _, err := b.Get(t.Context(), "cut", objstore.Range{}); err == nil || meaning(err) != nil {
		t.Errorf("a body cut short: %v", err)
	}
	if _, err := b.Get(t.Context(), "x", objstore.Range{Offset: 1, Length: 5}); !errors.Is(err, objstore.ErrRejected) {
		t.Errorf("an ignored range: %v", err)
	}
	if err := b.Delete(t.Context(), []string{"x"}); !errors.Is(err, objstore.ErrThrottled) {
		t.Errorf("a failure inside a 200: %v", err)
	}
	if entries, err := b.List(t.Context(), "", "", 1); len(entries) != 1 || entries[0].Name != "x" {
		t.Errorf("an empty page that is not the last: %v, error %v", entries, err)
	}
}

func TestClockSkew(t *testing.T) {
	c := objstore.NewClient(serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat))
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}), objstore.Config{})
	if c.Clock().Status().State != clock.Unchecked {
		t.Error("the skew is known before any reply")
	}
	_, _ = c.Peek(t.Context(), "x", objstore.Range{}, nil)
	if err := c.SyncClock(t.Context(), 0); err != nil { // one reply proves nothing, so this asks again
		t.Fatal(err)
	}
	if status := c.Clock().Status(); status.State != clock.Disputed || (status.Skew-time.Hour).Abs() > 2*time.Second {
		t.Errorf("the clock is %+v", status)
	}
}

// Amazon refuses a request that was signed with a time 15 minutes from its own.
func TestRequestsAreSignedWithTheStoresTime(t *testing.T) {
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(5 * time.Hour)
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		w.Header().Set("ETag", `"1"`)
		if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); now.Sub(signed).Abs() > 15*time.Minute {
			w.WriteHeader(http.StatusForbidden)
			io.WriteString(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>")
		}
	})
	if err := b.Create(t.Context(), "x", nil); err == nil || errors.Is(err, objstore.ErrRejected) {
		t.Errorf("the first try gave %v", err)
	}
	if err := b.Create(t.Context(), "x", nil); err != nil {
		t.Errorf("the second try gave %v", err)
	}
}

func TestWithoutCredentials(t *testing.T) {
	isolate(t)
	if _, err := s3.Open(t.Context(), "s3://bucket"); err == nil || !strings.Contains(err.Error(), "AWS_ACCESS_KEY_ID") {
		t.Errorf("on Amazon: %v", err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		if r.Header.Get("Authorization") != "" {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	b, err := s3.Open(t.Context(), "s3://bucket?endpoint="+server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if err := b.Create(t.Context(), "x", nil); err != nil {
		t.Errorf("elsewhere: %v", err)
	}
}

// The server has a private CA, offers HTTP/2, and answers only when a whole
// burst has arrived.
func TestBurstsKeepTheirOwnConnections(t *testing.T) {
	const burst = 200
	var arrived sync.WaitGroup
	var connections atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrived.Done()
		arrived.Wait()
		if r.ProtoMajor != 1 {
			t.Errorf("protocol %s", r.Proto)
		}
		w.Header().Set("ETag", `"1"`)
		fmt.Fprint(w, "page")
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	isolate(t)
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_CA_BUNDLE", bundle)
	b := open(t, server.URL, "")
	for range 3 {
		arrived.Add(burst)
		var readers sync.WaitGroup
		for range burst {
			readers.Go(func() {
				if _, err := b.Get(t.Context(), "x", objstore.Range{}); err != nil {
					t.Error(err)
					arrived.Done()
				}
			})
		}
		readers.Wait()
	}
	if n := connections.Load(); n > burst*3/2 {
		t.Errorf("three bursts of %d made %d connections", burst, n)
	}
}
