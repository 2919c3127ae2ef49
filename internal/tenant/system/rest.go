package system

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// Rest records that the collector has nothing to do in a closed database until some time. It is only
// advice: without one, a database is looked at. So it has no condition, and no node is told of it.
type Rest struct {
	Until     base.Timestamp `json:"until"`
	Retention time.Duration  `json:"retention"` // that it was worked out for
	Manifest  uint64         `json:"manifest"`  // the number of the one that it was worked out from
}

// Rest returns a database's, or the zero Rest.
func (s *State) Rest(id base.DatabaseID) Rest {
	rest, _ := s.rests.rows.Get(idPart(id))
	return rest
}

// Holds reports whether a rest goes on. One that would last beyond the retention was dated by a wrong clock.
func (r Rest) Holds(now base.Timestamp, retention time.Duration) bool {
	return r.Retention == retention && now < r.Until && r.Until.Time().Sub(now.Time()) <= retention
}

// RecordRests stores rests. A zero one ends the database's. It needs version.Release030.
func (c *Cache) RecordRests(ctx context.Context, rests map[base.DatabaseID]Rest) error {
	return c.store.Apply(ctx, Change{Rests: rests})
}

// isAdvice reports whether no node needs to be told of a change.
func (c Change) isAdvice() bool { return (len(c.Rests) > 0 || c.Idle != nil) && !c.MustBeHeard() }

func applyRests(ctx context.Context, w *writer, change Change) error {
	for id, rest := range change.Rests {
		var value kv.Value
		if rest != (Rest{}) {
			value = encode(rest)
		}
		if err := w.set(ctx, idKey(restTag, id), value); err != nil {
			return err
		}
	}
	for _, dead := range change.Exhume { // which is how every database ends
		if err := w.set(ctx, idKey(restTag, dead.ID), nil); err != nil {
			return err
		}
	}
	return nil
}
