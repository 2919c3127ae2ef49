package session_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/varvedb/varve/internal/base"
)

// The transaction has written to e, so its query cannot start over when d, which it has just read, is dropped.
func TestKnownBugAListingInATransactionOutlastsADrop(t *testing.T) {
	// Shows as: database is closed
	l := newListed(t)
	var once sync.Once
	l.host.opening = func(id base.DatabaseID) error {
		if id == l.ids["f"].ID {
			once.Do(func() { l.drop("d") })
		}
		return nil
	}
	runnerOn(t, l.Session)("begin", "insert into e.t values (1)")
	if _, err := l.Query(fmt.Sprintf("select "+countTables+" + "+countTables, "'d'", "'f'")); err != nil {
		t.Error(err)
	}
}

func TestKnownBugAListingThatHasSentRowsOutlastsADrop(t *testing.T) {
	// Shows as: it lists ... database is closed
	if got, err := newListed(t).stream(t, wideListing, "d"); err != nil || got != "def" {
		t.Errorf("it lists %q: %v", got, err)
	}
}
