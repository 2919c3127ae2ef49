package txn

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/contention"
)

// The oracle knows nothing of snapshots, read sets or locks. It runs each
// transaction alone on a map: a writer at its place in commit order, and any
// other attempt, even one that failed, at some state that existed while it ran.

type table map[string]string

func (m table) rows(span kv.Span, dir kv.Direction) []string {
	var rows []string
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if span.Contains([]byte(key)) {
			rows = append(rows, key+"="+m[key])
		}
	}
	if dir == kv.Descending {
		slices.Reverse(rows)
	}
	return rows
}

// solo is a transaction that is running alone.
type solo struct {
	data, saved table
	cursors     [2][]string
	states      []table // after each commit so far
}

// skip drops the rows that a SkipLocked cursor may have passed over on its way to row, or to the end. They are those
// that were committed at some time from after to before, and those that were being inserted. Any other is a phantom, and stays.
func (s *solo) skip(cursor int, row string, after, before base.Seq, inserts []string) {
	states := s.states[after:min(int(before)+1, len(s.states))]
	for rows := &s.cursors[cursor]; len(*rows) > 0 && (*rows)[0] != row; *rows = (*rows)[1:] {
		key, _, _ := strings.Cut((*rows)[0], "=")
		if !slices.Contains(inserts, key) && !slices.ContainsFunc(states, func(state table) bool { return state[key] != "" }) {
			return
		}
	}
}

// action does again what a transaction did, and reports whether it sees the same.
type action struct {
	text string
	redo func(*solo) bool
}

type attempt struct {
	actions []action
	seq     base.Seq // zero unless it committed writes
	after   base.Seq // was acknowledged before it began
	before  base.Seq // was the last commit appended when it ended
	// provisional means that it read a leader's write, and then failed. Nothing is promised of such reads.
	provisional bool
}

func (a *attempt) did(redo func(*solo) bool, format string, args ...any) {
	a.actions = append(a.actions, action{fmt.Sprintf(format, args...), redo})
}

func (a *attempt) redo(on table, states []table) (table, bool) {
	s := &solo{data: maps.Clone(on), saved: on, states: states}
	for _, action := range a.actions {
		if !action.redo(s) {
			return nil, false
		}
	}
	return s.data, true
}

func (a *attempt) String() string {
	text := fmt.Sprintf("commit %d, between %d and %d", a.seq, a.after, a.before)
	for _, action := range a.actions {
		text += "\n\t" + action.text
	}
	return text
}

// checkSerial returns the final state.
func checkSerial(t *testing.T, attempts []*attempt) table {
	slices.SortFunc(attempts, func(a, b *attempt) int { return cmp.Compare(a.seq, b.seq) })
	states := []table{{}}
	for _, a := range attempts {
		if a.seq == 0 {
			continue
		}
		next, same := a.redo(states[len(states)-1], states)
		if !same || int(a.seq) != len(states) {
			t.Fatalf("not as if alone on %v: %v", states[len(states)-1], a)
		}
		states = append(states, next)
	}
	for _, a := range attempts {
		explains := func(state table) bool {
			_, same := a.redo(state, states)
			return same
		}
		if a.seq == 0 && !a.provisional && !slices.ContainsFunc(states[a.after:a.before+1], explains) {
			t.Fatalf("saw no state that existed while it ran: %v", a)
		}
	}
	return states[len(states)-1]
}

// fuzzer is one client.
type fuzzer struct {
	intended string // what sell is about to write
	*rand.Rand
	ctx     context.Context
	keys    int
	txn     *Txn
	attempt *attempt
	saved   Savepoint
	cursors [2]kv.Iterator

	inherited bool // in this attempt

	claims bool    // half its scans are SkipLocked
	skips  [2]bool // whether each cursor is
	found  [2]bool // and whether it has given a row
	wishes *wishes // may be nil unless it claims
}

// wishes has the keys that open transactions have locked for writing, or are asking for.
type wishes struct {
	mu   sync.Mutex
	open map[*fuzzer][]*wish
	met  map[*fuzzer][]*wish // those of the others, while it is in during
}

type wish struct {
	key     string
	granted time.Time // by the virtual clock; zero while it waits, and if it has failed
}

// ask runs a request that locks key if it succeeds.
func (w *wishes) ask(f *fuzzer, key string, request func() error) error {
	if w == nil {
		return request()
	}
	asked := &wish{key: key}
	w.mu.Lock()
	w.open[f] = append(w.open[f], asked)
	for other := range w.met {
		if other != f {
			w.met[other] = append(w.met[other], asked)
		}
	}
	w.mu.Unlock()
	err := request()
	if err == nil || errors.Is(err, ErrConflict) { // a conflict may be found just after the grant
		asked.granted = time.Now()
	}
	return err
}

// restart counts every earlier request as granted from now on. The next attempt keeps its locks, and may take any other of those at a plain read.
func (w *wishes) restart(f *fuzzer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, asked := range w.open[f] {
		if asked.granted.IsZero() {
			asked.granted = time.Now()
		}
	}
}

func (w *wishes) end(f *fuzzer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.open, f)
}

// during runs a function. Once all requests have ended, its result gives the keys that others had locked by the time that it returned.
func (w *wishes) during(f *fuzzer, run func()) func() []string {
	w.mu.Lock()
	w.met[f] = nil
	for other, open := range w.open {
		if other != f {
			w.met[f] = append(w.met[f], open...)
		}
	}
	w.mu.Unlock()
	run()
	w.mu.Lock()
	defer w.mu.Unlock()
	met, ended := w.met[f], time.Now()
	delete(w.met, f)
	return func() (keys []string) {
		for _, m := range met {
			if !m.granted.IsZero() && !m.granted.After(ended) {
				keys = append(keys, m.key)
			}
		}
		return keys
	}
}

func (f *fuzzer) key() string { return fmt.Sprintf("k%02d", f.IntN(f.keys)) }

func (f *fuzzer) span() kv.Span {
	first := f.IntN(f.keys)
	span := kv.Span{Start: fmt.Appendf(nil, "k%02d", first), End: fmt.Appendf(nil, "k%02d", min(first+f.IntN(8), 99))}
	switch f.IntN(12) {
	case 0:
		span.Start = nil
	case 1:
		span.End = nil
	}
	return span
}

func (f *fuzzer) access() Access {
	if f.IntN(3) > 0 {
		return Access{}
	}
	return Access{Mode: Share + Mode(f.IntN(2)), Wait: Wait(f.IntN(8) / 7), Explicit: f.IntN(4) == 0}
}

func (f *fuzzer) act() error {
	switch n := f.IntN(100); {
	case n < 18:
		return f.get()
	case n < 20:
		for range 2 * maxRecentSpans {
			if err := f.get(); err != nil {
				return err
			}
		}
	case n < 32:
		f.open()
	case n < 55:
		return f.next()
	case n < 80:
		return f.write()
	case n < 82:
		return f.clear()
	case n < 85:
		f.saved = f.txn.Savepoint()
		f.attempt.did(func(s *solo) bool {
			s.saved = maps.Clone(s.data)
			return true
		}, "savepoint")
	case n < 88:
		f.txn.RollbackTo(f.saved)
		f.attempt.did(func(s *solo) bool {
			s.data = maps.Clone(s.saved)
			return true
		}, "undo")
	case n < 94:
		f.txn.Refresh()
	default:
		stallFor(f.ctx, f.txn, time.Duration(f.IntN(30))*ms)
	}
	return nil
}

func (f *fuzzer) get() error {
	key, access := f.key(), f.access()
	return f.getKey(key, access)
}

func (f *fuzzer) getKey(key string, access Access) error {
	var v kv.Value
	get := func() (err error) {
		v, err = f.txn.Get(f.ctx, []byte(key), access)
		return err
	}
	var err error
	if access.Mode == Update {
		err = f.wishes.ask(f, key, get)
	} else {
		err = get()
	}
	f.inherited = f.inherited || f.txn.Follows() && f.txn.Pipelined() && access.Wait == Block // nobody else may
	if err == nil {
		f.attempt.did(func(s *solo) bool { return s.data[key] == string(v.Data()) }, "get %s %v: %s", key, access, v.Data())
	}
	return err
}

func (f *fuzzer) open() {
	i, span, dir, access := f.IntN(2), f.span(), kv.Direction(1-2*f.IntN(2)), f.access()
	if f.cursors[i] != nil {
		f.cursors[i].Close()
	}
	if f.skips[i] = f.claims && f.IntN(2) == 0; f.skips[i] {
		access = Access{Mode: Share + Mode(min(1, f.IntN(4))), Wait: SkipLocked, Explicit: true}
	}
	f.cursors[i], f.found[i] = f.txn.Scan(f.ctx, span, dir, access), false
	f.attempt.did(func(s *solo) bool {
		s.cursors[i] = s.data.rows(span, dir)
		return true
	}, "open %d %q %d %v", i, span, dir, access)
}

func (f *fuzzer) next() error {
	i := f.IntN(2)
	for n := 1 + f.IntN(3); n > 0 && f.cursors[i] != nil; n-- {
		it := f.cursors[i]
		if !f.advance(i) {
			f.cursors[i] = nil
			if it.Err() == nil {
				f.attempt.did(func(s *solo) bool { return len(s.cursors[i]) == 0 }, "next %d: end", i)
			}
			return it.Err()
		}
		row := fmt.Sprintf("%s=%s", it.Key(), it.Value().Data())
		f.attempt.did(func(s *solo) bool {
			same := len(s.cursors[i]) > 0 && s.cursors[i][0] == row
			if same {
				s.cursors[i] = s.cursors[i][1:]
			}
			return same
		}, "next %d: %s", i, row)
	}
	return nil
}

// advance moves a cursor on, and tells the oracle what it may have skipped. One that finds no row at all may skip no insert.
func (f *fuzzer) advance(cursor int) (moved bool) {
	it, row := f.cursors[cursor], ""
	if !f.skips[cursor] {
		return it.Next()
	}
	inserts := f.wishes.during(f, func() { moved = it.Next() })
	if moved {
		row, f.found[cursor] = fmt.Sprintf("%s=%s", it.Key(), it.Value().Data()), true
	} else if it.Err() != nil {
		return false
	} else if !f.found[cursor] {
		inserts = func() []string { return nil }
	}
	after, before := f.attempt.after, f.txn.m.db.Stats().Appended
	f.attempt.did(func(s *solo) bool {
		s.skip(cursor, row, after, before, inserts())
		return true
	}, "skip %d up to commit %d", cursor, before)
	return moved
}

func (f *fuzzer) write() (err error) {
	key, data := f.key(), fmt.Sprint(f.Uint32())
	if f.IntN(4) == 0 {
		if err = f.wishes.ask(f, key, func() error { return f.txn.Delete(f.ctx, []byte(key)) }); err == nil {
			f.attempt.did(func(s *solo) bool {
				delete(s.data, key)
				return true
			}, "delete %s", key)
		}
	} else if err = f.wishes.ask(f, key, func() error { return f.txn.Put(f.ctx, []byte(key), value(data)) }); err == nil {
		f.attempt.did(func(s *solo) bool {
			s.data[key] = data
			return true
		}, "put %s %s", key, data)
	}
	return err
}

func (f *fuzzer) clear() error {
	span := f.span()
	err := f.txn.Clear(f.ctx, span)
	if err == nil {
		f.attempt.did(func(s *solo) bool {
			maps.DeleteFunc(s.data, func(key, _ string) bool { return span.Contains([]byte(key)) })
			return true
		}, "clear %q", span)
	}
	return err
}

// try makes one attempt. Like a careless client, it sometimes ignores a conflict.
func (f *fuzzer) try(think bool) (base.Commit, error) {
	f.saved, f.cursors = f.txn.Savepoint(), [2]kv.Iterator{}
	if f.txn.Pipelined() {
		return f.tryPipelined(think)
	}
	for range 1 + f.IntN(10) {
		if think {
			time.Sleep(time.Duration(f.IntN(2000)) * time.Microsecond)
		}
		if err := f.act(); Restartable(err) && f.IntN(4) > 0 {
			return base.Commit{}, err
		} else if err != nil && !Restartable(err) && !errors.Is(err, ErrLocked) && !errors.Is(err, ErrReadOnly) {
			return base.Commit{}, err
		}
	}
	return f.txn.Commit(f.ctx)
}

// No lock wait here has a timeout, so a missed deadlock fails the test too.
func TestRandomTransactionsAreStrictlySerializable(t *testing.T) {
	seeds := uint64(48)
	if testing.Short() {
		seeds = 12
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { inWorld(t, func(w *world) { fuzz(w, seed, false) }) })
	}
}

func TestRandomTransactionsThatSkipLockedRowsMissNoOthers(t *testing.T) {
	for seed := range max(10, *pipelineSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) { fuzzWith(w, seed, fuzzOptions{pipelined: seed%3 == 1, claims: true}) })
		})
	}
}

type fuzzOptions struct{ pipelined, predicts, claims bool }

func fuzz(w *world, seed uint64, pipelined bool) {
	fuzzWith(w, seed, fuzzOptions{pipelined: pipelined})
}

func fuzzWith(w *world, seed uint64, with fuzzOptions) {
	opts := dbtest.Unpaced()
	opts.CheckpointBytes = 8 << 10
	w.reopen(w.env(), opts)
	w.setLatency(time.Duration(seed%3) * 2 * ms)
	if seed%2 == 0 {
		w.recent.maxBytes = 300 // so that most transactions outlast it
	}
	think := seed%8 < 6 // otherwise the goroutines truly race

	var (
		mu       sync.Mutex
		attempts []*attempt
		acked    base.Seq
		wg       sync.WaitGroup
	)
	record := func(f *fuzzer) error {
		mu.Lock()
		f.attempt, f.inherited = &attempt{after: acked}, false
		mu.Unlock()
		commit, err := f.try(think)
		mu.Lock()
		defer mu.Unlock()
		f.attempt.seq, f.attempt.before = commit.Seq, w.db.Stats().Appended
		f.attempt.provisional = f.inherited && err != nil
		attempts, acked = append(attempts, f.attempt), max(acked, commit.Seq)
		return err
	}
	wanted := &wishes{open: map[*fuzzer][]*wish{}, met: map[*fuzzer][]*wish{}}
	for client := range uint64(8) {
		f := &fuzzer{Rand: rand.New(rand.NewPCG(seed, client)), ctx: w.Context(), keys: []int{6, 20, 60, 99, 40}[seed%5], claims: with.claims, wishes: wanted}
		wg.Go(func() {
			for range 40 {
				opts := Options{ReadOnly: f.IntN(10) == 0, Pipelined: with.pipelined && f.IntN(10) > 0}
				if with.predicts {
					opts.Extrapolate = f.extrapolate
				}
				f.txn = w.Begin(opts)
				if !f.txn.opts.ReadOnly && f.IntN(5) == 0 {
					contention.ForceOptimism(&f.txn.scheduler)
				}
				err := record(f)
				for ; Restartable(err); err = record(f) {
					wanted.restart(f)
					f.txn.Restart()
				}
				wanted.end(f)
				if err != nil {
					w.Error(err)
				}
			}
		})
	}
	wg.Wait()

	final := w.Begin(Options{})
	want := checkSerial(w.T, attempts).rows(kv.Span{}, kv.Ascending)
	var got []string
	for it := final.Scan(w.Context(), kv.Span{}, kv.Ascending, Access{}); it.Next(); {
		got = append(got, fmt.Sprintf("%s=%s", it.Key(), it.Value().Data()))
	}
	final.Abort()
	if !slices.Equal(got, want) {
		w.Errorf("the database holds %v, not %v", got, want)
	}
	if stats := w.Stats(); stats.Locks.Spans != 0 || len(slices.Collect(w.recent.readers.All())) != 0 {
		w.Errorf("left %d readers and %+v", len(slices.Collect(w.recent.readers.All())), stats)
	}
}

// The clients write different keys and read without locks, so that nothing but
// the commit mutex keeps two of them from passing validation together.
func TestRacingCommitsEachSeeAllBefore(t *testing.T) {
	m := NewManager(dbtest.Open(t))
	var wg sync.WaitGroup
	for client := range 16 {
		wg.Go(func() {
			for range 1000 {
				txn, highest := m.Begin(Options{}), uint64(0)
				for it := txn.Scan(t.Context(), kv.Span{}, kv.Ascending, Access{}); it.Next(); {
					highest = max(highest, counterOf(it.Value()))
				}
				if txn.Put(t.Context(), rowKey('k', client), kv.NewValue(binary.AppendUvarint(nil, highest+1))) == nil {
					if commit, err := txn.Commit(t.Context()); err == nil && uint64(commit.Seq) != highest+1 {
						t.Errorf("commit %d had seen only %d", commit.Seq, highest)
						return
					}
				}
				txn.Abort()
			}
		})
	}
	wg.Wait()
	if m.Stats().Commits == 0 {
		t.Error("nothing committed")
	}
}
