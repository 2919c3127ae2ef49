package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

// amazon stands in for the network, so that the SDK can use Amazon's own host names and nothing is sent.
type amazon struct {
	mu       sync.Mutex
	sessions int
	requests []string // host, path and session of each, other than those for sessions
	// status, unless it is zero, is that of the next reply.
	status int
	body   string
}

func (a *amazon) send(req *http.Request) (*http.Response, error) {
	forSession := req.URL.Query().Has("session")
	if forSession {
		select { // it takes longer than the request that notices the need for it
		case <-time.After(50 * time.Millisecond):
		case <-req.Context().Done():
			return nil, req.Context().Err()
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	status, body := http.StatusOK, ""
	if a.status != 0 {
		status, body, a.status = a.status, a.body, 0
	} else if forSession {
		a.sessions++
		body = fmt.Sprintf("<CreateSessionResult><Credentials><AccessKeyId>a</AccessKeyId><SecretAccessKey>s</SecretAccessKey>"+
			"<SessionToken>session-%d</SessionToken></Credentials></CreateSessionResult>", a.sessions)
	}
	if !forSession {
		a.requests = append(a.requests, req.URL.Host+req.URL.Path+" "+req.Header.Get("X-Amz-S3session-Token"))
	}
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body)), Request: req}, nil
}

func openOnFakeAmazon(t *testing.T, url string) (*bucket, *amazon) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "access", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": "", "AWS_PROFILE": "",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	loc, err := parseLocation(url)
	if err != nil {
		t.Fatal(err)
	}
	cfg, err := loc.loadConfig(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	b, fake := &bucket{location: loc}, &amazon{}
	b.client = sdk.NewFromConfig(cfg, b.configure, func(o *sdk.Options) { o.HTTPClient = remote.Sender(fake.send) }, b.useSessions)
	return b, fake
}

const directoryURL = "s3://log--use1-az4--x-s3/varve"

func TestADirectoryBucketIsReachedInItsZoneAndInASession(t *testing.T) {
	b, fake := openOnFakeAmazon(t, directoryURL)
	if err := b.Create(t.Context(), "slot", []byte("x")); err != nil {
		t.Fatal(err)
	}
	if want := []string{"log--use1-az4--x-s3.s3express-use1-az4.us-east-1.amazonaws.com/varve/slot session-1"}; !slices.Equal(fake.requests, want) {
		t.Errorf("sent %q, want %q", fake.requests, want)
	}
	if err := objstore.RefuseZonal(b); !errors.Is(err, objstore.ErrZonal) || objstore.ZoneOf(b) != "use1-az4" {
		t.Errorf("its zone is %q: %v", objstore.ZoneOf(b), err)
	}
}

func TestNoRequestWaitsForASessionToBeRenewed(t *testing.T) {
	b, fake := openOnFakeAmazon(t, directoryURL)
	synctest.Test(t, func(t *testing.T) {
		for i := range 300 {
			ctx, cancel := context.WithCancel(t.Context())
			began := time.Now()
			err := b.Create(ctx, "slot", nil)
			cancel()
			if waited := time.Since(began); err != nil || i > 0 && waited > 0 {
				t.Fatalf("request %d waited %v: %v", i, waited, err)
			}
			time.Sleep(2 * time.Second)
		}
	})
	if fake.sessions != 5 {
		t.Errorf("ten minutes took %d sessions", fake.sessions)
	}
}

func TestARefusedSessionIsReplaced(t *testing.T) {
	b, fake := openOnFakeAmazon(t, directoryURL)
	fake.status, fake.body = http.StatusNotFound, "<Error><Code>NoSuchBucket</Code></Error>"
	if _, err := b.Get(t.Context(), "marker", objstore.Range{}); !errors.Is(err, objstore.ErrRejected) || errors.Is(err, objstore.ErrNotFound) {
		t.Fatalf("a session on a missing bucket gave %v", err)
	}
	for _, status := range []int{0, http.StatusForbidden, 0} {
		fake.status = status
		if err := b.Create(t.Context(), "slot", nil); (err == nil) != (status == 0) {
			t.Fatalf("status %d gave %v", status, err)
		}
	}
	if last := fake.requests[len(fake.requests)-1]; !strings.HasSuffix(last, "session-2") {
		t.Errorf("the last request was %q", last)
	}
}

func TestOnlyRulesThatWouldDeleteOurObjectsCount(t *testing.T) {
	const expire = "<Status>Enabled</Status><Expiration><Days>7</Days></Expiration>"
	b, fake := openOnFakeAmazon(t, "s3://bucket/varve")
	fake.status, fake.body = http.StatusOK, "<LifecycleConfiguration>"
	for _, rule := range []string{
		"<ID>all</ID><Filter></Filter>" + expire,
		"<ID>above</ID><Filter><And><Prefix>va</Prefix><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>" + expire,
		"<ID>within</ID><Prefix>varve/shared/</Prefix>" + expire,
		"<ID>beside</ID><Filter><Prefix>varve2/</Prefix></Filter>" + expire,
		"<ID>tagged</ID><Filter><Tag><Key>k</Key><Value>v</Value></Tag></Filter>" + expire,
		"<ID>off</ID><Status>Disabled</Status><Expiration><Days>7</Days></Expiration>",
		"<ID>markers</ID><Status>Enabled</Status><Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>",
		"<ID>versions</ID><Status>Enabled</Status><NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration>",
	} {
		fake.body += "<Rule>" + rule + "</Rule>"
	}
	fake.body += "</LifecycleConfiguration>"
	if rules, err := b.ExpiryRules(t.Context()); err != nil || !slices.Equal(rules, []string{"all", "above", "within"}) {
		t.Errorf("got %q, %v", rules, err)
	}
}
