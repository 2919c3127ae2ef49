package contention

import (
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
)

// idle is a transaction that has read and written nothing.
type idle struct{ Transaction }

func (idle) Conflict() (kv.Span, bool) { return kv.Span{}, false }

func TestAFreedConnectionCountsAsSoonAsItsNextTransactionEnds(t *testing.T) {
	var shared Controller
	var turnedAway, next Scheduler
	c, h := &Client{}, &hotRow{id: idOf(kv.Point([]byte("hot")))}
	turnedAway.Begin(&shared, idle{}, Options{Client: c})
	c.noteShed(h)
	turnedAway.End(false)
	next.Begin(&shared, idle{}, Options{Client: c})
	next.End(false)
	if h.trial.sequels != 1 || h.trial.freed != 1 {
		t.Errorf("counted %+v", h.trial)
	}
}
