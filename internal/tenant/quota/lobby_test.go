package quota

import (
	"slices"
	"testing"
)

// descriptor is a place in a table of open files.
type descriptor struct{ open *bool }

func (d descriptor) Close() error {
	*d.open = false
	return nil
}

func TestAFloodLeavesFilesForRealClients(t *testing.T) {
	const limit = 1024
	for _, sessions := range []int{0, 500, 900} {
		var lobby Lobby
		open := make([]bool, limit)
		for i := range sessions {
			open[i] = true
		}
		for n := range 5 * limit {
			lowest := slices.Index(open, false)
			if lowest > limit-limit/20 {
				t.Fatalf("beside %d sessions, connection %d would be refused", sessions, n)
			}
			open[lowest] = true
			lobby.Enter(descriptor{&open[lowest]})
			lobby.SpareFiles(lowest, limit)
		}
	}
}
