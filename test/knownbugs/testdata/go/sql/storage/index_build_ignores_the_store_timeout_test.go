package storage_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

// docs/errors.md: varve_store_timeout "is how long a statement waits for the store before it gets one of these errors".
func TestKnownBugAnIndexBuildObeysTheStoreTimeout(t *testing.T) {
	withSortedJobs(t, func(f *fixture, store *simstore.Store) {
		c, answer := f.connect(), make(chan string, 1)
		c.exec("set varve_store_timeout = 5")
		go func() { answer <- c.answer("create index k on t (k)") }()
		f.awaitPhase("reading rows", 1)
		store.SetOutage("node", simstore.Refuse)
		time.Sleep(time.Hour)
		if len(answer) == 0 {
			f.t.Error("an hour into the outage, the statement has had no answer")
		}
		store.SetOutage("node", "")
		f.t.Log(<-answer)
	})
}
