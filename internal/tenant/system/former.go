package system

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
)

// Former records that a database once had a name, so that the name and a commit
// time still lead to the database that made the commit.
//
// The clock of whoever moved the name cannot say that: each database's owner stamps
// its commits, and goes on until it has heard. So both times are read from the logs.
type Former struct {
	Database
	Turn uint64 `json:"turn"` // rises with each holder of the name
	// Until is at or after every commit that it made under the name. It is only a
	// generous bound until the name has another holder or the database another name, and everyone has heard.
	Until base.Timestamp `json:"until"`
	// Succeeded is before every commit that the next holder made under the name.
	Succeeded base.Timestamp `json:"succeeded,omitempty"`
	// Doubt is how far Succeeded may be from the true time. It needs version.Release040.
	Doubt time.Duration `json:"doubt,omitempty"`
}

// Passing returns the times at which the name may have stood for this database as well as for the next: those after one, and up to the other.
func (f Former) Passing() (after, until base.Timestamp) {
	doubt := base.Timestamp(f.Doubt.Microseconds())
	return f.Succeeded - doubt, max(f.Until, f.Succeeded+doubt)
}

// formersOf returns the earlier holders of a name, oldest first.
func (s *State) formersOf(name string) (formers []Former) {
	recorded := make(map[base.DatabaseID]bool)
	for _, f := range withPrefix(&s.formers.rows, namePart(name)) {
		if Fold(f.Name) == Fold(name) {
			formers, recorded[f.ID] = append(formers, f), true
		}
	}
	// Earlier versions of Varve left only a tombstone.
	var unrecorded []Former
	for _, t := range s.DroppedAs(name) {
		if !recorded[t.ID] && Fold(t.Name) == Fold(name) {
			unrecorded = append(unrecorded, Former{Database: t.Database, Until: max(t.Until, t.Dropped), Succeeded: t.Dropped})
		}
	}
	return append(unrecorded, formers...)
}

// Holders returns those that are known to have had a name, oldest first. The one that has it now has no times.
func (s *State) Holders(name string) []Former {
	holders := s.formersOf(name)
	if d, ok := s.Lookup(name); ok {
		holders = append(holders, Former{Database: d})
	}
	return holders
}

// lostBy returns the records of the names that a database has lost.
func (s *State) lostBy(id base.DatabaseID) []Former { return withPrefix(&s.formers.index, idPart(id)) }

// Had reports whether a database is known to have had a name, and lost it.
func (s *State) Had(id base.DatabaseID, name string) bool {
	return slices.ContainsFunc(s.lostBy(id), func(f Former) bool { return Fold(f.Name) == Fold(name) })
}

// NamesLostAfter returns the names that a database may still have had at a time, and has lost since.
func (s *State) NamesLostAfter(id base.DatabaseID, at base.Timestamp) (names []string) {
	for _, f := range s.lostBy(id) {
		if at < f.Until {
			names = append(names, f.Name)
		}
	}
	return names
}

// WasCalled reports whether a database has a name, or is still known to have had it.
func (s *State) WasCalled(id base.DatabaseID, name string) bool {
	holder, ok := s.Lookup(name)
	t, buried := s.Tombstone(id)
	return ok && holder.ID == id || s.Had(id, name) || buried && SameName(t.Name, name)
}

// PassedBetween reports whether a name has passed from either of two databases to the other, directly or not.
// The time is the latest Until of such a name, which stays in the future for as long as some node may not have heard.
func (s *State) PassedBetween(a, b base.DatabaseID) (until base.Timestamp, passed bool) {
	for _, f := range append(s.lostBy(a), s.lostBy(b)...) {
		if f.Succeeded != 0 && (f.ID == a && s.WasCalled(b, f.Name) || f.ID == b && s.WasCalled(a, f.Name)) {
			until, passed = max(until, f.Until), true
		}
	}
	return until, passed
}

// AmbiguousError is a time at which several databases may each have committed under one name.
type AmbiguousError struct {
	At  base.Timestamp
	Old []Database // oldest first
	New Database
}

func (e *AmbiguousError) Error() string {
	var old []string
	for _, d := range e.Old {
		old = append(old, d.ID.String())
	}
	return fmt.Sprintf("at %v, %q was changing hands: give the ID of the old database, %s, or of the new, %v", e.At, e.New.Name, strings.Join(old, " or "), e.New.ID)
}

// Holder returns the last database to have got a name by some time, or failing
// that the first to get it. That one may since have expired. If no database is
// known to have had the name, it returns the zero Database.
func (s *State) Holder(name string, at base.Timestamp) (Database, error) {
	holders := s.Holders(name)
	if len(holders) == 0 {
		return Database{}, nil
	}
	i := len(holders) - 1
	for ; i > 0; i-- {
		if after, _ := holders[i-1].Passing(); at > after {
			break
		}
	}
	var old []Database
	for _, earlier := range holders[:i] {
		_, until := earlier.Passing()
		if at <= until && earlier.ID != holders[i].ID && (s.restorable(earlier.ID) || earlier.Doubt != 0) && !slices.Contains(old, earlier.Database) {
			old = append(old, earlier.Database)
		}
	}
	if len(old) > 0 {
		return Database{}, &AmbiguousError{At: at, Old: old, New: holders[i].Database}
	}
	return holders[i].Database, nil
}

// CheckRemembered returns an error if Holder may be wrong about a time, since its records have been dropped. That time
// was then beyond every retention period. But one that is raised can reach back to it, if a database still has the history.
func (s *State) CheckRemembered(name string, at base.Timestamp) error {
	if at <= s.Forgotten {
		return fmt.Errorf("it is no longer known which database was called %q at %v, which was before the retention was raised: give a database's ID", name, at)
	}
	return nil
}

func (s *State) restorable(id base.DatabaseID) bool {
	_, ok := s.WithID(id.String())
	return ok
}

// recordFormers adds to a change the records of the names that it moves. It
// returns those whose Until should be narrowed once the change has been heard.
func (c *Cache) recordFormers(ctx context.Context, state *State, change *Change) (overlapping []Former, _ error) {
	until := base.TimestampOf(c.clock.Wall().Add(dropLimit))
	for _, d := range change.Unlink {
		change.Record = append(change.Record, Former{Database: d, Turn: lastTurn(state.formersOf(d.Name)) + 1, Until: until})
	}
	var lost []Former
	for _, d := range change.Link {
		lost = append(lost, state.lostBy(d.ID)...)
		last, ok := change.takeLastFormer(state, d.Name)
		if !ok || last.ID == d.ID {
			continue // it has only got its own name back
		}
		barrier, err := c.store.Barrier(ctx, d.ID)
		if err != nil && errors.Is(ctx.Err(), context.Canceled) { // an interruption is no reason to retry
			return nil, ctx.Err()
		} else if err != nil {
			return nil, fmt.Errorf("%w: dating the new holder of the name %q: %v", base.ErrNotCommitted, d.Name, err)
		}
		last.Succeeded = barrier.Next
		if state.Active(version.Release040) {
			last.Doubt = barrier.Doubt
		}
		change.Record = append(change.Record, last)
		if last.Until > last.Succeeded && state.restorable(last.ID) {
			overlapping, change.Await = append(overlapping, last), true
		}
	}
	for _, f := range append(lost, change.Record...) {
		renamed := slices.ContainsFunc(change.Link, func(d Database) bool { return d.ID == f.ID })
		if renamed && f.Until > base.TimestampOf(c.clock.Wall()) && !slices.Contains(change.Forget, f) && !slices.Contains(overlapping, f) {
			overlapping, change.Await = append(overlapping, f), true // see NamesLostAfter
		}
	}
	return overlapping, nil
}

func lastTurn(formers []Former) uint64 {
	if len(formers) == 0 {
		return 0
	}
	return formers[len(formers)-1].Turn
}

// takeLastFormer returns the last record of a name, which the change then leaves out.
func (c *Change) takeLastFormer(state *State, name string) (last Former, ok bool) {
	if i := slices.IndexFunc(c.Record, func(f Former) bool { return Fold(f.Name) == Fold(name) }); i >= 0 {
		last = c.Record[i]
		c.Record = slices.Delete(c.Record, i, i+1)
		return last, true
	}
	formers := state.formersOf(name)
	if len(formers) == 0 {
		return last, false
	}
	if last = formers[len(formers)-1]; last.Turn == 0 {
		last.Turn = 1
	} else {
		c.Forget = append(c.Forget, last)
	}
	return last, true
}

// narrow replaces a bound by the time of the last commit. If it fails, the bound stands.
func (c *Cache) narrow(ctx context.Context, f Former) {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout(ctx))
	defer cancel()
	if barrier, err := c.store.Barrier(ctx, f.ID); err == nil {
		exact := f
		exact.Until = min(f.Until, barrier.Last) // it may have been narrowed before
		c.Apply(ctx, Change{Forget: []Former{f}, Record: []Former{exact}})
	}
}
