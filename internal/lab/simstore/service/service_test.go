package service

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/buckettest"
	"github.com/varvedb/varve/internal/objstore/s3"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T) (Control, *simstore.Memory) {
	truth := simstore.NewMemory()
	store := simstore.New(truth, 1)
	server := httptest.NewServer(NewHandler(store))
	t.Cleanup(store.Close)
	t.Cleanup(server.Close) // hangs if a handler misses that its client has left
	return Control{server.URL}, truth
}

// connect returns the bucket "test" through the AWS SDK.
func connect(t testing.TB, endpoint, accessKey string) objstore.Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b, err := s3.Open(t.Context(), "s3://test?endpoint="+endpoint)
	must(t, err)
	return b
}

// call returns a reply's status and body as one string, or "dropped".
func call(t *testing.T, c Control, method, path, body string, header ...string) string {
	t.Helper()
	request, err := http.NewRequest(method, c.Endpoint+path, strings.NewReader(body))
	must(t, err)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "dropped"
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return "cut short"
	}
	return strconv.Itoa(response.StatusCode) + " " + response.Header.Get("Content-Range") + string(reply)
}

func TestBucketThroughTheSDK(t *testing.T) {
	control, _ := start(t)
	buckettest.Run(t, connect(t, control.Endpoint, "a"))
}

func TestOnTheWire(t *testing.T) {
	control, _ := start(t)
	create := []string{"If-None-Match", "*"}
	chunked := []string{"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Decoded-Content-Length", "5"}
	for _, step := range []struct {
		faults, request, body string
		header                []string
		status, has           string
	}{
		{`{}`, "PUT /b/d/x", "hello", create, "200", ""},
		{`{}`, "PUT /b/d/x", "other", create, "412", "PreconditionFailed"},
		{`{}`, "PUT /b/d/x?tagging", "<Tagging/>", nil, "501", "NotImplemented"},
		{`{}`, "PUT /b/d/x", "", []string{"X-Amz-Copy-Source", "b/d/x"}, "501", "NotImplemented"},
		{`{}`, "PUT /b/d/x", "bad", []string{"X-Amz-Checksum-Crc32c", "AAAAAA=="}, "400", "BadDigest"},
		{`{}`, "GET /b/d/x", "", []string{"Range", "bytes=-2"}, "206", "bytes 3-4/5lo"},
		{`{}`, "GET /b/d/x", "", []string{"Range", "bytes=2-9223372036854775807"}, "206", "bytes 2-4/5llo"},
		{`{}`, "GET /b/d/x", "", []string{"Range", "bytes=5-"}, "416", "InvalidRange"},
		{`{}`, "HEAD /b/d/x", "", nil, "200", ""},
		{`{}`, "GET /other/d/x", "", nil, "404", "NoSuchKey"},
		{`{}`, "GET /b?list-type=2&delimiter=/", "", nil, "200", "<Prefix>d/</Prefix>"},
		{`{}`, "GET /", "", nil, "200", "<Name>b</Name>"},
		{`{}`, "DELETE /b", "", nil, "409", "BucketNotEmpty"},
		{`{}`, "PUT /b/..//c", "2;chunk-signature=0\r\nab\r\n3\r\ncde\r\n0\r\nx-amz-checksum-crc32:x\r\n\r\n", chunked, "200", ""},
		{`{}`, "GET /b/..//c", "", nil, "200", "abcde"},
		{`{"throttled": 1}`, "GET /b/d/x", "", nil, "503", "<Code>SlowDown</Code>"},
		{`{"failed": 1}`, "GET /b?list-type=2", "", nil, "500", "InternalError"},
		{`{"conflicts": 1}`, "PUT /b/y", "y", create, "409", "ConditionalRequestConflict"},
		{`{"outage": "refuse"}`, "PUT /b/y", "y", create, "dropped", ""},
		{`{"lost-replies": 1}`, "PUT /b/y", "y", create, "dropped", ""},
		{`{}`, "PUT /b/y", "y", create, "412", ""},
		{`{"truncated": 1}`, "GET /b/d/x", "", nil, "cut short", ""},
		{`{"stale-overwrites": "1h"}`, "PUT /b/d/x", "newer!", nil, "200", ""},
		{`{"stale-overwrites": "1h"}`, "GET /b/d/x", "", nil, "200", "hello"},
		{`{}`, "GET /b/d/x", "", nil, "200", "newer!"},
		{`{}`, "GET /_simstore/stats", "", nil, "200", `"name": "b/d/x"`},
		{`{}`, "DELETE /b/d/x", "", nil, "204", ""},
		{`{}`, "HEAD /b/d/x", "", nil, "404", ""},
	} {
		if got := call(t, control, "PUT", faultsPath, step.faults); !strings.HasPrefix(got, "200") {
			t.Fatalf("%s: %s", step.faults, got)
		}
		method, path, _ := strings.Cut(step.request, " ")
		got := call(t, control, method, path, step.body, step.header...)
		if !strings.HasPrefix(got, step.status) || !strings.Contains(got, step.has) {
			t.Errorf("%s with %s: got %s, want %s %s", step.request, step.faults, got, step.status, step.has)
		}
	}
}

func TestClientsAreToldApartByAccessKey(t *testing.T) {
	control, truth := start(t)
	cut, other := connect(t, control.Endpoint, "cut"), connect(t, control.Endpoint, "other")
	must(t, control.SetOutage(t.Context(), "cut", simstore.OneWay))

	ctx, giveUp := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- cut.Create(ctx, "x", []byte("x")) }()
	for err := objstore.ErrNotFound; errors.Is(err, objstore.ErrNotFound); time.Sleep(time.Millisecond) {
		_, err = other.Get(t.Context(), "x", objstore.Range{})
	}
	giveUp()
	if err := <-result; !errors.Is(err, context.Canceled) {
		t.Errorf("the client that was cut off heard %v", err)
	}
	_, err := truth.Get(t.Context(), "test/x", objstore.Range{})
	must(t, err)

	must(t, control.SetOutage(t.Context(), "cut", simstore.NoOutage))
	must(t, cut.Create(t.Context(), "y", nil))
	stats, err := control.Stats(t.Context())
	if err != nil || stats.Puts != 2 || stats.Injected["outage"] != 1 {
		t.Errorf("stats: %+v, %v", stats, err)
	}
}

func TestProbeRefusesOnlyBadStores(t *testing.T) {
	latency := simstore.Between(100*time.Millisecond, 200*time.Millisecond)
	for _, c := range []struct {
		faults simstore.Faults
		want   error
	}{
		{simstore.Faults{}, nil},
		{simstore.Faults{IgnoreConditions: true}, objstore.ErrNotAtomic},
		{simstore.Faults{RacyCreates: true, Latency: latency}, objstore.ErrNotAtomic},
	} {
		control, _ := start(t)
		must(t, control.SetFaults(t.Context(), c.faults))
		client := objstore.NewClient(connect(t, control.Endpoint, "a"), objstore.Config{})
		if err := client.Probe(t.Context()); !errors.Is(err, c.want) {
			t.Errorf("with %+v: got %v, want %v", c.faults, err, c.want)
		}
	}
}

func TestChangingFaults(t *testing.T) {
	control, _ := start(t)
	ctx, want := t.Context(), simstore.Hostile()
	must(t, control.SetFaults(ctx, want))
	must(t, control.SetOutage(ctx, "a", simstore.Refuse))
	must(t, control.SetOutage(ctx, "b", simstore.BlackHole))
	must(t, control.Patch(ctx, map[string]any{"latency": "1s", "total-bandwidth": "1GiB", "client-outages": map[string]any{"a": nil}}))
	want.Latency, want.TotalBandwidth = simstore.Fixed(time.Second), 1<<30
	want.ClientOutages = map[string]simstore.Outage{"b": simstore.BlackHole}

	for name, value := range map[string]any{
		"latncy": "1s", "latency": "2s-1s", "slow-by": "soon", "late": 1.5, "outage": "yes",
		"prefix-reads": -1, "total-bandwidth": "fast", "client-outages": map[string]string{"b": "yes"},
	} {
		if err := control.Patch(ctx, map[string]any{name: value, "failed": 1}); err == nil {
			t.Errorf("%s: %v was accepted", name, value)
		}
	}
	got, err := control.Faults(ctx)
	must(t, err)
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("(-want +got)\n%s", diff)
	}
}
