package seasons

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

const maxLive = 3

// step does one thing at random.
func (w *world) step() {
	live := w.pick(false)
	switch n := w.IntN(100); {
	case live == nil:
		w.create()
	case n < 42:
		w.write(live, nil)
	case n < 54:
		w.view(w.pick(true))
	case n < 64:
		w.restore(w.pick(true))
	case n < 69:
		w.branch(live)
	case n < 72:
		w.drop(live)
	case n < 74:
		w.undrop(w.pick(true))
	case n < 79:
		w.hold(live)
	case n < 84:
		w.letGo()
	case n < 88:
		w.audit(w.pick(true))
	case n < 90:
		w.handOver()
	case n < 92:
		w.jumpClock(live)
	default:
		w.setTrap()
	}
	for len(w.eligible(false)) > maxLive && !w.failed() {
		w.drop(w.pick(false))
	}
}

// edge is the earliest time that must still be restorable, a little while from now.
func (w *world) edge() base.Timestamp {
	return max(w.lostUntil, base.TimestampOf(time.Now().Add(-w.retention+maxSkew+2*time.Minute)))
}

func (w *world) eligible(droppedToo bool) []*tenant {
	return slices.DeleteFunc(slices.Clone(w.tenants), func(t *tenant) bool { return t.dropped != 0 && (!droppedToo || t.dropped <= w.edge()) })
}

func (w *world) pick(droppedToo bool) *tenant {
	if tenants := w.eligible(droppedToo); len(tenants) > 0 {
		return oneOf(w, tenants...)
	}
	return nil
}

func (w *world) setTrap() {
	t := oneOf(w,
		trap{"delete", "/pack/", false}, trap{"delete", "/pack/", true}, trap{"delete", "/archive/", false},
		trap{"create", "/pack/", false}, trap{"create", "/pack/", true}, trap{"create", "/blob/", true},
		trap{"create", "/archive/", true}, trap{"create", "/manifest/", false}, trap{"create", "/manifest/", true}, trap{"create", "/log/", true},
	)
	if *shared && w.chance(0.3) {
		t = oneOf(w, trap{"create", "/slot/", true}, trap{"delete", "/slot/", false}, trap{"create", "shared/index/", true})
	}
	w.replaceIfFrozen().trap.Store(&t)
}

func (m *machine) open(ctx context.Context, id base.DatabaseID) (*db.DB, error) {
	manager, err := m.node.Open(ctx, id)
	if err != nil {
		return nil, err
	}
	manager.Begin(txn.Options{}).Abort() // so that it is not idle
	return manager.DB(), nil
}

// on is call, for work on one database whose model is up to date.
func (w *world) on(t *tenant, what string, work func(context.Context, *machine, *db.DB) error) bool {
	what = what + " " + t.name
	w.tell("%s", what)
	return w.call(what, func(ctx context.Context, m *machine) error {
		d, err := m.open(ctx, t.id)
		if err != nil {
			return err
		}
		return work(ctx, m, d)
	})
}

// resolve brings a model up to date after a takeover.
func (w *world) resolve(t *tenant) {
	for t.doubtful > 0 && !w.failed() {
		var last kv.Value
		if w.on(t, "resolve", func(ctx context.Context, _ *machine, d *db.DB) error {
			s, err := d.Snapshot()
			if err == nil {
				defer s.Close()
				last, err = s.Get(ctx, key(keys))
			}
			return err
		}) {
			w.judge("resolve", t.resolve(last))
		}
	}
}

// change makes a change to the system database, which decide may find already made.
func (w *world) change(what string, decide func(*system.State) system.Change) {
	w.tell("%s", what)
	w.must(what, func(ctx context.Context, m *machine) error {
		return m.system.Update(ctx, func(s *system.State) (system.Change, error) {
			if w.active.Load() != m {
				return system.Change{}, errDead // the driver has moved on
			}
			return decide(s), nil
		})
	})
}

func (w *world) create() *tenant {
	t := &tenant{name: w.newName("db"), id: base.NewDatabaseID(), versions: []version{{0, new(state)}}}
	w.must("create", func(ctx context.Context, m *machine) error { return m.node.Create(ctx, t.id) })
	w.change("create "+t.name, func(s *system.State) (c system.Change) {
		if _, done := s.Lookup(t.name); !done {
			c.Link = []system.Database{{Name: t.name, ID: t.id}}
		}
		return c
	})
	w.tenants = append(w.tenants, t)
	return t
}

func (w *world) dropName(name string) base.Timestamp {
	now := base.TimestampOf(time.Now())
	w.change("drop "+name, func(s *system.State) (c system.Change) {
		if d, ok := s.Lookup(name); ok {
			c.Unlink, c.Bury = []system.Database{d}, []system.Tombstone{{Database: d, Dropped: now}}
		}
		return c
	})
	return now
}

func (w *world) drop(t *tenant) {
	w.resolve(t)
	w.held = slices.DeleteFunc(w.held, func(h *held) bool {
		if h.tenant == t {
			h.release()
		}
		return h.tenant == t
	})
	t.dropped = w.dropName(t.name)
}

func (w *world) undrop(t *tenant) {
	if t.dropped == 0 {
		return
	}
	w.tell("undrop %s", t.name)
	w.replaceIfFrozen().trap.Store(nil) // a zombie that did this later would surprise the model
	w.must("undrop "+t.name, func(ctx context.Context, m *machine) error {
		state, err := m.system.Refresh(ctx)
		if err == nil && len(state.DroppedAs(t.name)) > 0 { // or else an earlier try did it
			_, err = m.lifecycleManager.Undrop(ctx, t.name, "")
		}
		return err
	})
	t.dropped = 0
	w.count("undrops", 1)
}

// commit is a change, and the state that it leads to.
type commit struct {
	clears []kv.Span
	writes []int
	state  *state
}

func (w *world) drawCommit(before *state) commit {
	c := commit{state: new(*before)}
	if w.chance(0.02) {
		from := w.IntN(keys)
		to := min(from+w.IntN(keys), keys)
		c.clears = []kv.Span{{Start: key(from), End: key(to)}}
		clear(c.state[from:to])
	}
	for range 1 + w.IntN(oneOf(w, 3, 3, 40)) {
		i := w.IntN(oneOf(w, 10, keys))
		c.writes, c.state[i] = append(c.writes, i), oneOf(w, "", w.newName(withBlob), w.newName(plain), w.newName(plain), w.newName(plain))
	}
	if w.spills && w.chance(0.01) {
		c.writes, c.state[0] = append(c.writes, 0), w.newName(spilling)
	}
	c.writes, c.state[keys] = append(c.writes, keys), w.newName(plain)
	return c
}

// send appends a commit, with any values that the caller has ready.
func (c commit) send(ctx context.Context, d *db.DB, ready map[string]kv.Value) (base.Commit, error) {
	b := kv.Batch{Clears: c.clears}
	var uploads []*db.Upload
	for _, i := range slices.Compact(slices.Sorted(slices.Values(c.writes))) {
		name, write := c.state[i], kv.Write{Key: key(i), Value: ready[c.state[i]]}
		switch {
		case name == "" || write.Value != nil:
		case name[:1] == withBlob:
			u, err := d.Upload(ctx, blobOf(name))
			if err != nil {
				return base.Commit{}, err
			}
			defer u.Release()
			uploads, write.Value = append(uploads, u), kv.NewValue(dataOf(name), u.Ref)
		default:
			write.Value = kv.NewValue(dataOf(name))
		}
		b.Writes = append(b.Writes, write)
	}
	for _, u := range uploads {
		if err := u.Wait(ctx); err != nil {
			return base.Commit{}, err
		}
	}
	p, err := d.Prepare(ctx, b)
	if err != nil {
		return base.Commit{}, err
	}
	return d.Append(p)
}

// write sends a burst of commits. The first also writes what a reader has held.
func (w *world) write(t *tenant, h *held) {
	w.resolve(t)
	commits := []commit{w.drawCommit(t.now())}
	var ready map[string]kv.Value
	if h != nil {
		ready = h.values
		for i, name := range h.names {
			commits[0].writes, commits[0].state[20+i] = append(commits[0].writes, 20+i), name
		}
	}
	for range w.IntN(oneOf(w, 3, 20)) {
		commits = append(commits, w.drawCommit(commits[len(commits)-1].state))
	}
	pause, abandons := oneOf(w, 0, 0, 300*time.Millisecond, 20*time.Second), w.chance(0.2)

	var mu sync.Mutex
	var sent []version
	acknowledged := w.on(t, fmt.Sprint("write ", len(commits), " commits to"), func(ctx context.Context, m *machine, d *db.DB) error {
		if h != nil && h.db != d {
			return nil
		}
		if abandons {
			if u, err := d.Upload(ctx, []byte("given up")); err == nil {
				defer u.Release()
			}
		}
		var last base.Commit
		for _, c := range commits {
			time.Sleep(pause)
			m.open(ctx, t.id) // it is in use
			if m.isFrozen() {
				return errDead
			}
			var err error
			if last, err = c.send(ctx, d, ready); err != nil {
				return err
			}
			mu.Lock()
			sent = append(sent, version{last.Time, c.state})
			mu.Unlock()
		}
		return d.WaitVisible(ctx, last.Seq)
	})
	mu.Lock()
	if len(sent) > 0 && sent[0].since <= t.settled {
		w.fail("stamped in the past: a commit to %s is of %v, though it has been read as of %v", t.name, sent[0].since, t.settled)
	}
	t.versions = append(t.versions, sent...)
	if !acknowledged {
		t.doubtful = len(sent)
	}
	mu.Unlock()
	if !acknowledged {
		t.doubtful++ // even with none sent, the zombie must be fenced before it can send one
		t.versions = append(t.versions, version{t.settled + 1, &state{keys: "never"}})
		w.resolve(t)
	}
}

// moment draws a time that must be restorable: either side of a commit, the
// window's edge, now, or any other.
func (w *world) moment(t *tenant) base.Timestamp {
	earliest := max(w.edge(), t.versions[0].since)
	latest := base.TimestampOf(w.replaceIfFrozen().env.Clock.Wall())
	if latest < earliest {
		return earliest // a copy's last commit, stamped by a faster clock
	}
	recent := t.versions[max(0, len(t.versions)-1-w.IntN(oneOf(w, 5, len(t.versions))))].since
	at := oneOf(w, recent, recent-1, earliest, latest, earliest+base.Timestamp(w.Int64N(int64(latest-earliest)+1)))
	if at < earliest {
		at = earliest
		w.count("reads at the window's edge", 1)
	}
	return at
}

func (w *world) view(t *tenant) {
	at := w.moment(t)
	want := *t.at(at)
	if w.on(t, fmt.Sprint("view as of ", at), func(ctx context.Context, _ *machine, d *db.DB) error {
		v, err := d.ViewAt(ctx, at, w.retention)
		if err != nil {
			return err
		}
		defer v.Close()
		return expect(ctx, d, v.Snapshot, want)
	}) {
		t.settled = max(t.settled, at)
		w.count("views", 1)
	}
}

func expect(ctx context.Context, d *db.DB, open func() (*db.Snapshot, error), want state) error {
	s, err := open()
	if err != nil {
		return err
	}
	defer s.Close()
	got, err := read(ctx, s, d.ReadBlob)
	if err != nil {
		return err
	}
	return compare("it", got, want)
}

func (w *world) restore(t *tenant) {
	at := w.moment(t)
	if w.copy(t, fmt.Sprint("restore to ", at), t.at(at), func(ctx context.Context, s *lifecycle.Manager, as string) (lifecycle.Copy, error) {
		return s.Restore(ctx, t.name, at, as)
	}) {
		t.settled = max(t.settled, at)
		w.count("restores", 1)
		if t.dropped != 0 {
			w.count("restores of a dropped database", 1)
		}
	}
}

func (w *world) branch(t *tenant) {
	if w.copy(t, "branch", t.now(), func(ctx context.Context, s *lifecycle.Manager, as string) (lifecycle.Copy, error) {
		return s.Branch(ctx, t.name, as)
	}) {
		w.count("branches", 1)
	}
}

func (w *world) copy(t *tenant, what string, want *state, make func(context.Context, *lifecycle.Manager, string) (lifecycle.Copy, error)) bool {
	as := w.newName("db")
	if w.chance(0.15) {
		w.setTrap()
	}
	var made lifecycle.Copy
	if !w.on(t, what+" as "+as+" of", func(ctx context.Context, m *machine, _ *db.DB) (err error) {
		made, err = make(ctx, m.lifecycleManager, as)
		return err
	}) {
		w.count("copies interrupted", 1)
		return false
	}
	c := &tenant{name: as, id: made.ID, versions: []version{{made.Last.Time, want}}}
	w.tenants = append(w.tenants, c)
	w.audit(c)
	return true
}

// held is a transaction that stays open for days, with a snapshot and an upload.
type held struct {
	tenant   *tenant
	db       *db.DB
	snapshot *db.Snapshot
	want     state
	view     *db.View // if the snapshot is of the past
	upload   *db.Upload

	// What it will write at last: its upload, and blobs from its snapshot.
	names  []string
	values map[string]kv.Value
}

func (h *held) release() {
	h.snapshot.Close()
	h.upload.Release()
	if h.view != nil {
		h.view.Close()
	}
}

func (w *world) hold(t *tenant) {
	name, at, past := w.newName(withBlob), w.moment(t), w.chance(0.4)
	h := &held{tenant: t, want: *t.now(), names: []string{name}}
	if past {
		h.want = *t.at(at)
	}
	if w.on(t, "hold", func(ctx context.Context, _ *machine, d *db.DB) (err error) {
		h.db = d
		open := d.Snapshot
		if past {
			if h.view, err = d.ViewAt(ctx, at, w.retention); err != nil {
				return err
			}
			open = h.view.Snapshot
		}
		if h.snapshot, err = open(); err == nil {
			h.upload, err = d.Upload(ctx, blobOf(name))
		}
		if err != nil {
			return err
		}
		h.values = map[string]kv.Value{name: kv.NewValue(dataOf(name), h.upload.Ref)}
		return h.upload.Wait(ctx)
	}) {
		w.held = append(w.held, h)
	}
}

func (w *world) letGo() {
	w.replaceIfFrozen()
	if len(w.held) == 0 {
		return
	}
	h := w.held[0]
	w.held = w.held[1:]
	defer h.release()
	cutOff := false
	if w.on(h.tenant, "read what was held of", func(ctx context.Context, _ *machine, d *db.DB) error {
		got, err := read(ctx, h.snapshot, d.ReadBlob)
		if cutOff = d != h.db; cutOff {
			return nil
		}
		for i, name := range got {
			if err == nil && h.view == nil && name != "" && name[:1] == withBlob && len(h.names) < 4 {
				h.names = append(h.names, name)
				h.values[name], err = h.snapshot.Get(ctx, key(i))
			}
		}
		if err != nil {
			return err
		}
		return compare("the snapshot", got, h.want)
	}) && !cutOff {
		w.count("long reads", 1)
		w.write(h.tenant, h)
	}
}

// jumpClock puts the clock far ahead for a while. No history may be lost by it,
// or, if the store does not tell the time, only a little of the oldest.
func (w *world) jumpClock(t *tenant) {
	m := w.replaceIfFrozen()
	m.trap.Store(nil)
	if m = w.replaceIfFrozen(); m.isFrozen() {
		return
	}
	w.tell("the clock of %s jumps", m.name)
	w.count("clock jumps", 1)
	sound := m.skew.Swap(int64(10 * w.retention))
	if w.storeTellsTime {
		w.on(t, "write with a wrong clock to", func(ctx context.Context, _ *machine, d *db.DB) error {
			began := time.Now()
			commit, err := d.Commit(ctx, kv.Batch{})
			if at := commit.Time.Time(); err == nil && (began.Sub(at) > clock.MaxError || time.Until(at) > clock.MaxError) {
				return fmt.Errorf("%w: a commit at %v has the time %v", errWrong, began, commit.Time)
			}
			return err
		})
	}
	// Expiry may run three times too fast, and a step more. What one jump has gained, the next starts from.
	lasts, oldest := w.retention/16, max(w.lostUntil, base.TimestampOf(time.Now().Add(-w.retention)))
	w.wait(lasts)
	m.skew.Store(sound)
	if !w.storeTellsTime {
		// The allowances of several jumps can add up to more than all the past, but nobody can read the future.
		present := base.TimestampOf(time.Now().Add(-maxSkew))
		w.lostUntil = min(present, base.TimestampOf(oldest.Time().Add(3*lasts+w.retention*3/40)))
	}
}
