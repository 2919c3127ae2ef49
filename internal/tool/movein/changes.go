package movein

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/sql/parse"
)

// comparison is what is known to be equal. It is the importer's note.
//
// Invariant: each row of a table up to its After was once found equal on both servers, and the
// log has not changed it between then and Since, unless it is among the Suspects or the table is Doubted.
type comparison struct {
	Since  inbound.Position
	Tables map[string]*tableComparison // by their names in lower case
	Beats  int                         `json:",omitempty"` // see follower.beat
	Astray []string                    `json:",omitempty"` // see again.go
	// Altered has the tables that the log has defined since they were copied. If one differs, its DDL is taken for the cause.
	Altered map[string]bool `json:",omitempty"`
}

type tableComparison struct {
	After bound
	Done  bool // After is the table's end
	// Suspects counts, for each key, how often in a row it has differed with no change in the log.
	// A table that has no key is compared as if it were one row, whose key is "". See also ofColumns.
	Suspects map[string]int
	Doubted  bool // a cascade may have changed rows whose keys are unknown, so the cutover compares them all
}

// mostChangedKeys bounds memory. A table that would add to so many is compared anew.
const mostChangedKeys = 4 << 20

// comparer keeps a comparison true while the log changes rows.
type comparer struct {
	done     comparison
	stale    bool // the tables have to be described again
	schemata schemata

	mu      sync.Mutex
	tables  map[string]*table // the source's
	reached inbound.Position  // how far the log has been applied and noted
	altered map[string]bool   // by then
	changes
}

// changes is what the log has done since it was last taken into the comparison.
type changes struct {
	keys      map[string]map[string]struct{} // by table; nil for one that must be compared anew
	doubted   map[string]bool
	count     int
	redefined bool
}

func noChanges() changes {
	return changes{keys: map[string]map[string]struct{}{}, doubted: map[string]bool{}}
}

func (m *Move) resumeComparing(ctx context.Context, status inbound.Status) (_ *comparer, err error) {
	c := &comparer{stale: true, changes: noChanges(), altered: map[string]bool{}}
	usable := json.Unmarshal(status.Note, &c.done) == nil
	if usable && c.done.Since.File != status.Position.File {
		_, err = m.source.locate(ctx, c.done.Since)
		if _, purged := errors.AsType[*Stopped](err); err != nil && !purged {
			return nil, err
		}
	}
	if !usable || err != nil {
		c.done = comparison{Since: status.Position, Tables: map[string]*tableComparison{}, Astray: c.done.Astray, Altered: c.done.Altered}
	} else if status.Position.Before(c.done.Since) {
		c.done.Since = status.Position
	}
	maps.Copy(c.altered, c.done.Altered)
	c.tables, err = m.source.linkedTables(ctx)
	return c, ofSource(err)
}

func (c *comparer) reachedSoFar() inbound.Position {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reached
}

// noteChanges follows a batch's commit. A table's description may be of another time than the batch. Then DDL lies
// between the two, and has the table compared anew.
func (c *comparer) noteChanges(b *batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reached.Before(b.end) {
		c.reached = b.end
	}
	if b.restarted {
		c.redefined = true
		for name := range c.tables {
			c.suspect(name, nil, false)
		}
	}
	if b.definition != nil {
		c.redefined = true
		c.noteAltered(b.definition)
		seen := map[string]bool{}
		for _, t := range parse.Lex(b.definition.Text) {
			c.suspectFrom(catalog.Fold(t.Value()), seen)
		}
	}
	for _, change := range b.changes {
		name := catalog.Fold(change.Table)
		t := c.tables[name]
		if t == nil || !change.Fits(len(t.columns)) {
			c.suspectFrom(name, map[string]bool{})
			continue
		}
		var keys []string
		for _, row := range change.rows {
			keys = append(keys, keyOf(t, row))
		}
		c.suspect(name, keys, true)
		c.suspectChildren(t, change)
	}
}

func (c *comparer) noteAltered(def *definition) {
	wasAltered := slices.ContainsFunc(def.names, func(name string) bool { return c.altered[name] })
	for _, name := range def.names {
		if wasAltered || def.lexed().at(0).Is("create", "alter") {
			c.altered[name] = true
		}
	}
}

// suspectFrom has a table compared anew, and so every table that its cascades can reach. Around DDL, those may have been
// sought by a description of another time. If that lacks a foreign key, other DDL has named the key's child or its parent.
func (c *comparer) suspectFrom(name string, seen map[string]bool) {
	c.suspect(name, nil, false)
	if t := c.tables[name]; t != nil && !seen[name] {
		seen[name] = true
		for _, to := range t.cascades {
			c.suspectFrom(to.child, seen)
		}
	}
}

func (c *comparer) suspectChildren(t *table, change change) {
	for _, to := range t.cascades {
		if keys := to.keysOf(change); keys != nil {
			if child := c.tables[to.child]; child == nil || len(child.key) == 0 { // its differences would add up under one key, and seem to last
				keys = []string{""}
			}
			c.suspect(to.child, keys, true)
			c.doubtBelow(to.child, map[string]bool{})
		}
	}
}

// doubtBelow follows a cascade onward from a child, whose rows the log does not have.
func (c *comparer) doubtBelow(child string, seen map[string]bool) {
	t := c.tables[child]
	if t == nil || seen[child] {
		return
	}
	seen[child] = true
	for _, to := range t.cascades {
		if to.mayDiffer() {
			c.doubted[to.child] = true
		}
		c.doubtBelow(to.child, seen)
	}
}

// suspect notes that a table has changed: at some keys if those are known, and otherwise anywhere.
func (c *changes) suspect(table string, changed []string, known bool) {
	keys, noted := c.keys[table]
	c.count -= len(keys)
	if !known || c.count+len(keys) >= mostChangedKeys || noted && keys == nil {
		c.keys[table] = nil
		return
	} else if !noted {
		keys = map[string]struct{}{}
		c.keys[table] = keys
	}
	for _, key := range changed {
		keys[key] = struct{}{}
	}
	c.count += len(keys)
}

// takeChanges moves Since to where the log has been applied, and reports whether anything has changed on the way.
func (c *comparer) takeChanges() bool {
	c.mu.Lock()
	taken := c.changes
	c.done.Since, c.done.Altered, c.changes = c.reached, maps.Clone(c.altered), noChanges()
	c.mu.Unlock()
	c.stale = c.stale || taken.redefined
	for name, keys := range taken.keys {
		if t := c.done.Tables[name]; t != nil && keys != nil {
			for key := range keys {
				t.Suspects[key] = 0
			}
		} else {
			delete(c.done.Tables, name)
		}
	}
	for name := range taken.doubted {
		if t := c.done.Tables[name]; t != nil {
			t.Doubted = true
		}
	}
	return len(taken.keys) > 0
}
