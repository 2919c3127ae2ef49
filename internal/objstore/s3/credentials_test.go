package s3

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/varvedb/varve/internal/objstore"
)

func TestARewrittenCredentialsFileIsReadAgain(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	write := func(id string) {
		if err := os.WriteFile(file, fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=s\n", id), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=second/") {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, "<Error><Code>ExpiredToken</Code></Error>")
		}
	}))
	defer server.Close()
	write("first")
	b, err := Open(t.Context(), "s3://bucket?endpoint="+server.URL)
	if err != nil {
		t.Fatal(err)
	}
	write("second")
	ctx, cancel := context.WithTimeout(t.Context(), rereadEvery/2)
	defer cancel()
	if _, err := objstore.NewClient(b, objstore.Config{}).Read(ctx, "x", objstore.Range{}, nil); err != nil {
		t.Error(err)
	}
}

func TestNoRequestWaitsForASlowOrFailingIssuer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issued := 0
		issuer := aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			time.Sleep(4 * time.Second)
			issued++
			if issued%3 == 0 {
				return aws.Credentials{}, errors.New("the issuer is busy")
			}
			return aws.Credentials{AccessKeyID: "id", CanExpire: true, Expires: time.Now().Add(15 * time.Minute)}, nil
		})
		r, err := newRenewer(t.Context(), issuer, func(context.Context) (aws.Config, error) { return aws.Config{Credentials: issuer}, nil })
		if err != nil {
			t.Fatal(err)
		}
		for range 20 {
			time.Sleep(20 * time.Minute)
			start := time.Now()
			if got, err := r.Retrieve(t.Context()); err != nil || got.Expired() || time.Since(start) > 0 {
				t.Errorf("after %v: expires %v, %v", time.Since(start), got.Expires, err)
			}
		}
	})
}

func TestCredentialsAreReadAgainEachMinuteFromTheSameSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := func(source aws.CredentialSource, id string) aws.CredentialsProvider {
			p := credentials.NewStaticCredentialsProvider(id, "secret", "")
			p.Source = []aws.CredentialSource{source}
			return aws.NewCredentialsCache(p)
		}
		next := from(aws.CredentialSourceProfile, "first")
		r, _ := newRenewer(t.Context(), next, func(context.Context) (aws.Config, error) { return aws.Config{Credentials: next}, nil })
		for _, step := range []struct {
			source   aws.CredentialSource
			id, want string
		}{{aws.CredentialSourceIMDS, "machine", "first"}, {aws.CredentialSourceProfile, "second", "second"}} {
			next = from(step.source, step.id)
			time.Sleep(rereadEvery)
			_, _ = r.Retrieve(t.Context())
			synctest.Wait()
			if got, _ := r.Retrieve(t.Context()); got.AccessKeyID != step.want {
				t.Errorf("using %q, want %q", got.AccessKeyID, step.want)
			}
		}
	})
}

func TestFailedRenewalsAreLoggedOnceAMinute(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	synctest.Test(t, func(t *testing.T) {
		r, _ := newRenewer(t.Context(), credentials.NewStaticCredentialsProvider("id", "secret", ""), func(context.Context) (aws.Config, error) {
			return aws.Config{}, errors.New("the issuer is down")
		})
		for range 90 {
			time.Sleep(time.Second)
			r.renewUnlessWithin(leastRenewalGap)
			synctest.Wait()
		}
	})
	if got := strings.Count(log.String(), "the issuer is down"); got != 2 {
		t.Errorf("90 s of failures gave %d lines:\n%s", got, &log)
	}
}
