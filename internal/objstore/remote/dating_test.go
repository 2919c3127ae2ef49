package remote

import (
	"testing"

	"github.com/varvedb/varve/internal/base/clock"
)

func TestServersThatCacheTheirDateAreKnownByName(t *testing.T) {
	for server, want := range map[string]clock.Dating{
		"AmazonS3": clock.ClaimsAmazon, "Windows-Azure-Blob/1.0 Microsoft-HTTPAPI/2.0": clock.Stale, "VERSITYGW": clock.Stale, "MinIO": clock.Unknown,
	} {
		if got := datingOf(server); got != want {
			t.Errorf("%s: got dating %d, want %d", server, got, want)
		}
	}
}
