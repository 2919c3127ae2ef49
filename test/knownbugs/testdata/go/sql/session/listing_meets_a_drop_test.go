package session_test

import "testing"

func TestKnownBugAListingThatHasSentRowsOutlastsADrop(t *testing.T) {
	// Shows as: it lists ... database is closed
	if got, err := newListed(t).stream(t, wideListing, "d"); err != nil || got != "def" {
		t.Errorf("it lists %q: %v", got, err)
	}
}
