package lifecycle_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/version"
)

// Release 0.3.0 could not change the record of a name if that had a field which it does not know.
func TestKnownBugAHandoverInDoubtIsRefusedBeforeTheUpgrade(t *testing.T) {
	// Shows as: between the two clocks' times of the handover gave <nil>
	handOverInDoubt(t, version.Release030, 5*time.Second)
}
