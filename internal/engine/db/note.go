package db

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

// A clock may learn that it was wrong, or that it was right, after a database has left the node. The node can no
// longer write that database's manifests, so it leaves a note in the store. An owner lists the notes before it reads the past.

// maxFormerStints is how many of its past epochs a node answers for.
const maxFormerStints = 4096

// note raises a doubt about the commits of one epoch or, if that is zero, withdraws those that have its Epoch. Its name says it all.
type note struct {
	db    base.DatabaseID
	epoch base.Epoch
	doubt manifest.Doubt
}

const noteFormat = "%08x-%016x-%016x-%016x-%08x-%t"

func (n note) name() string {
	d := n.doubt
	return layout.NotePrefix(n.db) + fmt.Sprintf(noteFormat, uint64(n.epoch), int64(d.From), int64(d.Until), int64(d.Within), uint64(d.Epoch), d.Late)
}

func parseNote(db base.DatabaseID, name string) (_ note, ok bool) {
	n := note{db: db}
	d := &n.doubt
	_, err := fmt.Sscanf(path.Base(name), noteFormat, &n.epoch, &d.From, &d.Until, &d.Within, &d.Epoch, &d.Late)
	return n, err == nil && n.name() == name
}

// hasNotes reports whether the cluster version allows notes, and the fields of a doubt that came with them.
func (e *Env) hasNotes(db base.DatabaseID) bool {
	return e.ClusterVersion(db) >= clusterversion.Release040
}

// formerStint is a stint in a database that has stopped.
type formerStint struct {
	stint
	db          base.DatabaseID
	told        []manifest.Doubt // in its last manifest, or in notes
	provisional bool             // some of those may be withdrawn
	cleared     bool             // they have been, so no later one can be
	notes       []note
	stored      int // of the notes
}

// review adds the notes that the clock's doubts call for.
func (s *formerStint) review(periods []clock.Doubt, unconfirmed bool) {
	settled := !unconfirmed
	for _, d := range s.doubts(periods...) {
		settled = settled && !d.Open() && slices.Contains(s.told, d)
		if lists(s.told, d) {
			continue
		}
		s.told = append(s.told, d)
		if d.Open() {
			d.Until = base.TimestampOf(s.last.Time().Add(d.Within)) + 1
		}
		if s.cleared {
			d.Epoch = 0
		}
		s.provisional = s.provisional || d.Epoch != 0
		s.notes = append(s.notes, note{s.db, s.epoch, d})
	}
	if settled && s.provisional {
		s.provisional, s.cleared, s.told = false, true, slices.DeleteFunc(s.told, manifest.Doubt.Open)
		s.notes = append(s.notes, note{db: s.db, epoch: s.epoch})
	}
}

// formerStints is what a node remembers of the databases that it has had.
type formerStints struct {
	mu  sync.Mutex
	all []*formerStint
}

// add is called once a tenure has written its last manifest.
func (f *formerStints) add(t *tenure) {
	s := &formerStint{stint: t.stint(), db: t.log.Lineage.DB}
	if s.last == s.after {
		return
	}
	for _, d := range t.chain.Current().Doubts {
		if own := d.Open() && d.Epoch == s.epoch; own || d.Until > s.began {
			s.told, s.provisional = append(s.told, d), s.provisional || own
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all = append(f.all[max(len(f.all)+1-maxFormerStints, 0):], s)
}

// review brings each stint's notes up to date, and visits it.
func (f *formerStints) review(checked *clock.Checked, visit func(*formerStint)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	slow, unconfirmed := checked.Unconfirmed()
	periods := checked.Doubts()
	for _, s := range f.all {
		s.review(periods, unconfirmed && len(s.doubts(slow)) > 0)
		visit(s)
	}
}

// LeaveNotes tells the later owners of this node's former databases what its clock has learnt since.
// It sends nothing unless the clock is, or has been, in doubt.
func (e *Env) LeaveNotes(ctx context.Context) error {
	e.Store.ReviewClock(ctx)
	due := make(map[*formerStint][]note)
	e.former.review(e.Store.Clock(), func(s *formerStint) {
		if s.stored < len(s.notes) && e.hasNotes(s.db) {
			due[s] = s.notes[s.stored:]
		}
	})
	for s, notes := range due {
		if m, err := manifest.Newest(ctx, e.StoreFor(s.db), s.db); err == nil && m.Purged { // nobody would read them, or delete them
			s.stored += len(notes)
			continue
		}
		for _, n := range notes {
			if err := e.StoreFor(n.db).Create(ctx, n.name(), []byte("note"), nil); err != nil {
				return fmt.Errorf("leaving a note on the commit times of database %v: %w", n.db, err)
			}
			s.stored++
		}
	}
	return nil
}

// notes is what a tenure has read of them. It is immutable.
type notes struct {
	read    clock.Instant
	raised  []manifest.Doubt
	cleared map[base.Epoch]bool
}

// readNotes takes in the notes on a database's commits, including those that it shares with its ancestors.
func (t *tenure) readNotes(ctx context.Context) error {
	lineage, checked := t.log.Lineage, t.env.Store.Clock()
	if checked.BorneOut().IsZero() { // the store tells no time, so no clock has had a doubt
		return nil
	}
	var found []note
	t.env.former.review(checked, func(s *formerStint) { found = append(found, s.notes...) }) // which no listing need show yet
	stored, err := listNotes(ctx, t.log.Store, lineage)
	if err != nil {
		return err
	}
	found = append(slices.DeleteFunc(found, func(n note) bool { return !n.concerns(lineage) }), stored...)
	for old := t.notes.Load(); !t.notes.CompareAndSwap(old, old.with(found, checked.Now())); {
		old = t.notes.Load()
	}
	t.doubtNews.notify()
	return nil
}

func (n note) concerns(lineage layout.Lineage) bool {
	return n.db == lineage.Owner(base.ObjectID{Epoch: n.epoch})
}

func listNotes(ctx context.Context, store *objstore.Client, lineage layout.Lineage) (found []note, _ error) {
	for _, of := range append(slices.Clip(lineage.Ancestors), layout.Ancestor{DB: lineage.DB}) {
		err := store.Walk(ctx, layout.NotePrefix(of.DB), func(page []objstore.Entry) (string, error) {
			for _, entry := range page {
				if n, ok := parseNote(of.DB, entry.Name); ok && n.concerns(lineage) {
					found = append(found, n)
				}
			}
			return page[len(page)-1].Name, nil
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// StoredDoubts returns the doubts that a store has about a database's commits. It does not open the database.
func StoredDoubts(ctx context.Context, store *objstore.Client, id base.DatabaseID) ([]manifest.Doubt, error) {
	if listed, err := store.List(ctx, layout.ManifestPrefix(id), "", 1); len(listed) == 0 { // a replica of the bucket may lack it
		return nil, err
	}
	m, err := manifest.Newest(ctx, store, id)
	if err != nil {
		return nil, err
	}
	found, err := listNotes(ctx, store, m.Lineage)
	read := new(notes).with(found, 0)
	return slices.DeleteFunc(slices.Concat(m.Doubts, read.raised), func(d manifest.Doubt) bool { return read.cleared[d.Epoch] }), err
}

func (old *notes) with(found []note, now clock.Instant) *notes {
	next := &notes{read: now, raised: slices.Clip(old.raised), cleared: make(map[base.Epoch]bool)}
	maps.Copy(next.cleared, old.cleared)
	for _, n := range found {
		if n.doubt == (manifest.Doubt{}) {
			next.cleared[n.epoch] = true
		} else if !slices.Contains(next.raised, n.doubt) {
			next.raised = append(next.raised, n.doubt)
		}
	}
	return next
}
