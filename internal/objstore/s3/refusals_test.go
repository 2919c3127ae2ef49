package s3_test

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

func TestOnlyTheFailedNamesOfADeleteAreSentAgain(t *testing.T) {
	for failedKey, want := range map[string][]string{"prefix/b": {"prefix/b"}, "garbled": {"prefix/a", "prefix/b", "prefix/c"}} {
		sent := make(chan []string, 10)
		b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
			var body struct {
				Keys []string `xml:"Object>Key"`
			}
			_ = xml.NewDecoder(r.Body).Decode(&body)
			sent <- body.Keys
			if len(sent) == 1 {
				fmt.Fprintf(w, "<DeleteResult><Error><Key>%s</Key><Code>SlowDown</Code></Error></DeleteResult>", failedKey)
			} else {
				fmt.Fprint(w, "<DeleteResult/>")
			}
		})
		names := []string{"a", "b", "c"}
		if err := objstore.NewClient(b, objstore.Config{}).Delete(t.Context(), names); err != nil || len(sent) != 2 {
			t.Fatalf("%d requests: %v", len(sent), err)
		}
		<-sent
		if again := <-sent; !slices.Equal(again, want) || !slices.Equal(names, []string{"a", "b", "c"}) {
			t.Errorf("%s failed: sent %v again, of %v", failedKey, again, names)
		}
	}
}

func TestAnArchivedObjectIsNoOutage(t *testing.T) {
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		if strings.HasSuffix(r.URL.Path, "cold") {
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprint(w, "<Error><Code>InvalidObjectState</Code></Error>")
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	c := objstore.NewClient(b, objstore.Config{RejectionPatience: time.Hour})
	if _, err := c.Read(ctx, "warm", objstore.Range{}, nil); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Read(ctx, "cold", objstore.Range{}, nil); !errors.Is(err, objstore.ErrArchived) || c.Outage() > 0 || c.ReadStall() > 0 {
		t.Errorf("outage %v, stall %v: %v", c.Outage(), c.ReadStall(), err)
	}
}

func TestAListingWhoseTokenDoesNotAdvanceFails(t *testing.T) {
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>x</NextContinuationToken></ListBucketResult>")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := b.List(ctx, "", "", 10); !errors.Is(err, objstore.ErrBadListing) {
		t.Error(err)
	}
}

func TestAConnectionIsNotUsedAgainAfterALostCreate(t *testing.T) {
	peers := make(chan string, 2)
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		peers <- r.RemoteAddr
		http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
	})
	for range 2 {
		if err := b.Create(t.Context(), "x", []byte("x")); !errors.Is(err, objstore.ErrExists) {
			t.Fatal(err)
		}
	}
	if first, second := <-peers, <-peers; first == second {
		t.Errorf("both creates came from %s", first)
	}
}
