package movein

import (
	"bytes"
	"cmp"
	"context"
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/inbound"
)

// Both servers are read as they are, with no snapshot and no lock. A row that is changing may then differ for a
// moment, so a difference only makes it a suspect, which is read again. At the cutover nothing changes, and a difference is final.

const (
	compareEvery                = 500 * time.Millisecond
	comparedBytes, comparedRows = 4 << 20, 10_000 // in one query of a range
	comparedKeys                = 1000            // in one query of suspects
	// A table with mostSuspects is read no further until it has fewer.
	mostSuspects = 10_000
	// A suspect that has differed so often in a row is reported.
	lastingDifference = 5
)

// Differences means that the database is not equal to its source.
type Differences struct{ error }

// keepComparing ends only to have a table copied again. A comparison that fails is repeated, and is no reason to fall behind the log.
func (f *follower) keepComparing(ctx context.Context) error {
	var saved []byte
	for {
		began := time.Now()
		err := f.compareRound(ctx, false)
		if _, strayed := errors.AsType[*unfollowed](err); strayed {
			return err
		} else if note, _ := json.Marshal(f.done); err == nil && !slices.Equal(note, saved) {
			if err = f.target.run(ctx, &inbound.Step{Verb: inbound.Note, Note: note}, forRows); err == nil {
				saved = note
			}
		}
		f.report(func(p *Progress) {
			p.Obstacle = cmp.Or(err, f.differences(lastingDifference))
			p.Ready = p.Obstacle == nil && p.ComparedTables == p.Tables
		})
		clock.Sleep(ctx, compareEvery-time.Since(began))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// compareRound catches up, and compares the suspects. Then it compares rows that never were: for a while, or finally all.
func (f *follower) compareRound(ctx context.Context, final bool) error {
	if err := f.catchUp(ctx); err != nil {
		return err
	}
	f.takeChanges()
	if f.stale {
		if err := f.describeAnew(ctx); err != nil {
			return err
		}
	} else if names := f.misfollowed(); names != nil && !final { // the source has run no DDL since the definitions were compared
		return &unfollowed{error: fmt.Errorf("DDL has had another result in Varve: %w", f.differences(lastingDifference)), names: names}
	}
	return f.compareRows(ctx, final)
}

func (f *follower) compareRows(ctx context.Context, final bool) error {
	maps.DeleteFunc(f.done.Tables, func(_ string, t *tableComparison) bool { return final && (t.Doubted || !f.Quick) })
	var queries []comparedQuery
	for name, t := range f.done.Tables {
		for _, keys := range inChunks(t.Suspects) {
			if keys[0] != "" || final || 0 < t.Suspects[""] && t.Suspects[""] < lastingDifference { // a busy table with no key waits
				queries = append(queries, comparedQuery{name: name, condition: f.tables[name].among(keys), keys: keys})
			}
		}
	}
	err := f.compareAll(ctx, queries)
	for began := time.Now(); err == nil && (final || time.Since(began) < 2*compareEvery); {
		if queries, err = f.nextRanges(ctx); err != nil || len(queries) == 0 {
			break
		}
		err = f.compareAll(ctx, queries)
	}
	return err
}

// inChunks returns the suspects for each query. Those of one are values of the same columns.
func inChunks(suspects map[string]int) (chunks [][]string) {
	byColumns := map[string][]string{}
	for _, key := range slices.Sorted(maps.Keys(suspects)) {
		_, columns, _ := strings.Cut(key, ofColumns)
		byColumns[columns] = append(byColumns[columns], key)
	}
	for _, keys := range byColumns {
		chunks = slices.AppendSeq(chunks, slices.Chunk(keys, comparedKeys))
	}
	return chunks
}

func (f *follower) describeAnew(ctx context.Context) error {
	compared, theirs, err := f.compareSchemata(ctx)
	if err != nil {
		return err
	}
	f.comparer.mu.Lock()
	f.tables, f.stale, f.schemata = theirs, false, compared
	f.comparer.mu.Unlock()
	maps.DeleteFunc(f.done.Tables, func(name string, _ *tableComparison) bool { return theirs[name] == nil })
	return nil
}

// comparedQuery is for a table's suspects with some keys, or else for its next range.
type comparedQuery struct {
	name, condition string
	keys            []string
	last            bound
	differing       map[string]uint64
}

// nextRanges returns one for each connection, if so many are left.
func (f *follower) nextRanges(ctx context.Context) (queries []comparedQuery, _ error) {
	conn, err := f.source.raw.Conn(ctx)
	if err != nil {
		return nil, ofSource(err)
	}
	defer conn.Close()
	for _, name := range slices.Sorted(maps.Keys(f.tables)) {
		if f.done.Tables[name] == nil && len(queries) < f.Connections {
			f.done.Tables[name] = &tableComparison{Suspects: map[string]int{}}
		}
		t := f.done.Tables[name]
		if t == nil || len(t.Suspects) >= mostSuspects {
			continue
		}
		for after, done := t.After, t.Done; !done && len(queries) < f.Connections; {
			last, err := f.tables[name].nextBound(ctx, conn, after, comparedBytes, comparedRows)
			if err != nil {
				return nil, err
			}
			queries = append(queries, comparedQuery{name: name, condition: f.tables[name].between(after, last), last: last})
			after, done = last, last == nil
		}
	}
	return queries, nil
}

// compareAll changes the comparison only if every query succeeds.
func (f *follower) compareAll(ctx context.Context, queries []comparedQuery) error {
	if err := f.inParallel(ctx, len(queries), func(ctx context.Context, i int) error { return f.compare(ctx, &queries[i]) }); err != nil {
		return err
	}
	for _, q := range queries {
		t := f.done.Tables[q.name]
		if q.keys == nil {
			t.After, t.Done = q.last, q.last == nil
		}
		for _, key := range q.keys {
			if q.differing[key] == 0 {
				delete(t.Suspects, key)
			}
		}
		for key := range q.differing {
			t.Suspects[key]++
		}
	}
	f.report(func(p *Progress) {
		p.Tables, p.ComparedTables = len(f.tables), 0
		for _, t := range f.done.Tables {
			if t.Done {
				p.ComparedTables++
			}
		}
	})
	return nil
}

func (f *follower) compare(ctx context.Context, q *comparedQuery) error {
	q.differing = map[string]uint64{}
	rows, err := f.source.addDigests(ctx, *f.tables[q.name], q, 1)
	if err != nil {
		return ofSource(err)
	}
	_, err = f.target.addDigests(ctx, *f.tables[q.name], q, -1)
	maps.DeleteFunc(q.differing, func(_ string, sum uint64) bool { return sum == 0 })
	q.differing = maps.Collect(maps.All(q.differing)) // a map never shrinks
	f.report(func(p *Progress) { p.ComparedRows += rows })
	return err
}

// addDigests adds that of each row, times a sign, to the sum for its key.
func (s server) addDigests(ctx context.Context, t table, q *comparedQuery, sign int64) (rows int64, _ error) {
	conn, err := s.raw.Conn(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	var image []byte
	t.database = s.database
	err = t.eachRow(ctx, conn, t.columns, q.condition, func(row []driver.Value) error {
		image, rows = image[:0], rows+1
		for i, v := range row {
			image = inbound.AppendValue(image, t.columns[i].asVarveSpells(v))
		}
		q.differing[keyOf(&t, row)] += uint64(sign) * xxh3.Hash(image)
		return nil
	})
	return rows, err
}

var sixteenDigits = regexp.MustCompile(`\d(\.\d+)?e15\b`)

// asVarveSpells undoes the two ways in which the servers spell equal numbers differently: see docs/mysql-differences.md.
func (c *column) asVarveSpells(v driver.Value) driver.Value {
	text, isText := v.([]byte)
	switch {
	case !isText && (v == float32(0) || v == float64(0)):
		return 0.0
	case c.dataType == "json" && bytes.Contains(text, []byte("e15")):
		return sixteenDigits.ReplaceAllFunc(text, func(number []byte) []byte {
			f, _ := strconv.ParseFloat(string(number), 64)
			return strconv.AppendFloat(nil, f, 'f', 1, 64)
		})
	}
	return v
}

// differences describes those of the schemata, or the suspects that have differed at least so often.
func (c *comparer) differences(least int) error {
	all := slices.Clone(c.schemata.differences)
	for _, name := range slices.Sorted(maps.Keys(c.done.Tables)) {
		var keys []string
		for key, times := range c.done.Tables[name].Suspects {
			if times >= least {
				keys = append(keys, key)
			}
		}
		if t := c.tables[name]; len(keys) > 0 && t != nil && len(t.key) > 0 {
			all = append(all, fmt.Sprintf("table %s differs in %d or more rows, such as WHERE %.300s", t.name, len(keys), t.among([]string{slices.Min(keys)})))
		} else if len(keys) > 0 {
			all = append(all, fmt.Sprintf("table %s differs", name))
		}
	}
	if all == nil {
		return nil
	}
	return Differences{fmt.Errorf("%s", strings.Join(all, "; "))}
}
