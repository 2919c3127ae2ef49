package db

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

// This file tells people about corrupt pages. Package quarantine is what keeps the database going.
//
// A read that meets one gets an error that names the table or index, and the cure. The first is
// logged, and it is listed by Corruption until its keys can be read again or have been cleared.
// If only a restore can cure it, the page is also recorded as lost, for the database's later owners.

const (
	corruptionRecheck = 5 * time.Second
	// maxCorruptions bounds the list. One bad interior page can affect thousands of small tables.
	maxCorruptions = 100
	// recheckKeys bounds the keys that are read to see whether a span is still unreadable.
	recheckKeys = 10_000
)

// Subject is something that people know by name, such as a table or an index.
type Subject struct {
	Name, Cure string
	Keys       kv.Span
	// Derived means that it can be rebuilt from other data.
	Derived bool
}

// Advice says that s is corrupt, and what to do.
func (s Subject) Advice() string { return "A page of " + s.Name + " is corrupt: " + s.Cure }

// Reader is one unchanging state of a database.
type Reader interface {
	Get(ctx context.Context, key []byte) (kv.Value, error)
	Scan(context.Context, kv.Span, kv.Direction) kv.Iterator
}

// Namer returns the subjects that have keys in span. This package does not know what keys mean.
type Namer func(ctx context.Context, state Reader, span kv.Span) []Subject

// RestoreCure is the cure for data that cannot be rebuilt.
const RestoreCure = "put the object back, or use varve restore to make a copy of the database as of now"

// backupCure replaces RestoreCure for a page that the kept log cannot make anew.
const backupCure = "put the object back, or use varve recover on a backup, since no restore of this database can rebuild the page"

// isBeyondRestore reports whether a corrupt page is known to be older than the history, or than some pages that were ingested.
func (d *DB) isBeyondRestore(ctx context.Context, corruption *base.CorruptionError) bool {
	t, err := d.Timeline(ctx)
	return err == nil && slices.ContainsFunc(append(d.Ancestors(), d.ID()), func(owner base.DatabaseID) bool {
		id, ok := layout.ParseShared(owner, corruption.Object)
		return ok && !t.CanAvoid(id)
	})
}

// Unnamed is the Namer for a database whose keys nobody has explained.
func Unnamed(context.Context, Reader, kv.Span) []Subject {
	return []Subject{{Name: "the database", Cure: RestoreCure}}
}

// Corruption is a subject that cannot be read in full.
type Corruption struct {
	Subject
	Err *base.CorruptionError // of the latest read that failed
}

// corruptions is what a database knows of its corrupt pages.
type corruptions struct {
	logger *slog.Logger
	namer  atomic.Pointer[Namer]
	found  signal // there may be something new to check

	mu     sync.Mutex
	byName map[string]Corruption
}

func newCorruptions(logger *slog.Logger) *corruptions {
	return &corruptions{logger: logger, found: newSignal(), byName: make(map[string]Corruption)}
}

// SetNamer says how errors, the log and Corruption are to describe keys.
func (d *DB) SetNamer(n Namer) {
	d.corruptions.namer.Store(&n)
	d.corruptions.found.notify()
}

// Corruption lists what is known to be unreadable, in order of name.
func (d *DB) Corruption() []Corruption { return d.corruptions.list() }

func (c *corruptions) list() []Corruption {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.SortedFunc(maps.Values(c.byName), func(a, b Corruption) int { return strings.Compare(a.Name, b.Name) })
}

// subjects names the keys in span. The namer's own reads are not explained, or a corrupt schema would make it recurse.
func (s *Snapshot) subjects(ctx context.Context, span kv.Span) []Subject {
	namer := Namer(Unnamed)
	if set := s.version.db.corruptions.namer.Load(); set != nil {
		namer = *set
	}
	return namer(ctx, s.unexplained(), span)
}

func (s *Snapshot) unexplained() *Snapshot { return &Snapshot{version: s.version, seq: s.seq} }

// explain adds advice to the error of a read that met a corrupt page, and records that.
func (s *Snapshot) explain(ctx context.Context, err error) error {
	if err != nil && s.version.replica != nil {
		return s.version.replica.passOn(err)
	} else if err == nil || s.version.db == nil { // a Peek has no writer
		return err
	}
	if replaced := s.version.db.checkNotReplaced(ctx, err); replaced != nil {
		return replaced
	}
	corruption, ok := errors.AsType[*base.CorruptionError](err)
	if !ok || corruption.Keys == nil || !s.explains {
		return err
	}
	subjects := s.subjects(ctx, kv.Span(*corruption.Keys))
	if len(subjects) == 0 {
		return err
	}
	for i := range subjects {
		if !subjects[i].Derived && s.version.db.isBeyondRestore(ctx, corruption) {
			subjects[i].Cure = strings.Replace(subjects[i].Cure, RestoreCure, backupCure, 1)
		}
		s.version.db.noteCorruption(subjects[i], corruption)
	}
	explained := *corruption
	explained.Advice = subjects[0].Advice()
	return &explained
}

func (d *DB) noteCorruption(subject Subject, corruption *base.CorruptionError) {
	if !subject.Derived && d.pages.AddLost(d.pages.Blamed(corruption)...) {
		d.archiver.urgent.notify()
	}
	d.corruptions.note(subject, *corruption)
}

func (c *corruptions) note(subject Subject, corruption base.CorruptionError) {
	corruption.Advice = subject.Advice()
	c.mu.Lock()
	_, known := c.byName[subject.Name]
	isNew := !known && len(c.byName) < maxCorruptions
	if known || isNew {
		c.byName[subject.Name] = Corruption{subject, &corruption}
	}
	c.mu.Unlock()
	if isNew {
		c.logger.Error("a page is corrupt", "in", subject.Name, "next", subject.Cure, "object", corruption.Object, "offset", corruption.Offset, "err", corruption.Err)
		c.found.notify()
	}
}

// corruptionLoop keeps the list true for as long as anything is on it or in quarantine.
func (d *DB) corruptionLoop() {
	ctx := objstore.WithPriority(d.ctx, objstore.PriorityBackground)
	d.reviewLost(ctx)
	for {
		// The first pause also gives the layer above time to set its Namer.
		for len(d.Corruption()) > 0 || !d.chain.Current().Checkpoint.Quarantine.IsZero() {
			if clock.Sleep(ctx, corruptionRecheck) != nil {
				return
			}
			d.warn("could not check the corrupt pages", d.recheckCorruption(ctx))
			d.reviewLost(ctx)
		}
		select {
		case <-d.corruptions.found:
		case <-ctx.Done():
			return
		}
	}
}

// recheckCorruption forgets what has been cured, and finds the subjects of what a checkpoint has put in quarantine.
func (d *DB) recheckCorruption(ctx context.Context) error {
	s, err := d.currentSnapshot(0) // not Snapshot, which would count as use
	if err != nil {
		return err
	}
	defer s.Close()
	listed := make(map[string]bool)
	for _, c := range d.Corruption() {
		// A subject that was dropped and made again has its old name, but other keys.
		span := kv.Span(*c.Err.Keys).Intersect(c.Keys)
		exists := slices.ContainsFunc(s.subjects(ctx, span), func(now Subject) bool { return now.Name == c.Name })
		listed[c.Name] = exists && s.firstError(ctx, span) != nil
		if !listed[c.Name] {
			d.corruptions.forget(c.Name)
		}
	}
	l, err := s.layers(ctx)
	if err != nil {
		return err
	}
	spans, err := l.tree.Spans(ctx)
	for _, span := range spans {
		for _, subject := range s.subjects(ctx, span) {
			if listed[subject.Name] {
				continue
			}
			if corruption, ok := errors.AsType[*base.CorruptionError](s.firstError(ctx, span.Intersect(subject.Keys))); ok && corruption.Keys != nil {
				d.noteCorruption(subject, corruption)
				listed[subject.Name] = true
			}
		}
	}
	return err
}

func (c *corruptions) forget(name string) {
	c.mu.Lock()
	delete(c.byName, name)
	c.mu.Unlock()
	c.logger.Info("corruption is no longer seen", "in", name)
}

// firstError reads the start of a span.
func (s *Snapshot) firstError(ctx context.Context, span kv.Span) error {
	it := s.unexplained().Scan(ctx, span, kv.Ascending)
	defer it.Close()
	for keys := 0; keys < recheckKeys && it.Next(); keys++ {
	}
	return it.Err()
}

// packsToAvoid returns the corrupt packs if they hold something that only a restore can bring back.
// Avoiding them can mean replaying days of log, which an index is not worth.
func (d *DB) packsToAvoid(ctx context.Context) (packs []base.ObjectID) {
	d.reviewLost(ctx)
	for _, ptr := range d.pages.Lost() {
		packs = append(packs, ptr.Pack)
	}
	if slices.ContainsFunc(d.Corruption(), func(c Corruption) bool { return !c.Derived }) {
		packs = append(packs, d.pages.CorruptPacks()...)
	}
	return packs
}

// reviewLost forgets the lost pages that have been put back, or whose packs have died. If it cannot
// tell, the page stays, which costs a restore only time. A checkpoint forgets those that it frees.
func (d *DB) reviewLost(ctx context.Context) {
	for _, ptr := range d.pages.Lost() {
		live, err := ledger.Open(d.pages, d.chain.Current().Checkpoint).Live(ctx, []base.ObjectID{ptr.Pack})
		if err == nil && len(live) == 0 || d.pages.IsMended(ctx, ptr) {
			d.pages.ForgetLost(ptr)
			d.archiver.urgent.notify()
		}
	}
}

// lostToRecord returns the lost pages, if the cluster version allows them. A manifest that has any shows that it does.
func (t *tenure) lostToRecord(m *manifest.Manifest) []pack.Pointer {
	if len(m.Lost) == 0 && !t.mayWrite(clusterversion.LostPages) {
		return nil
	}
	return t.pages.Lost()
}

// ScanAround visits the keys of span in order, and reports and steps over those that a corrupt page hides.
func (s *Snapshot) ScanAround(ctx context.Context, span kv.Span, visit func(key []byte, value kv.Value) error, corrupt func(error) error) error {
	for {
		it := s.Scan(ctx, span, kv.Ascending)
		var err error
		for err == nil && it.Next() {
			err = visit(it.Key(), it.Value())
		}
		failure := it.Err()
		it.Close()
		hidden, isCorruption := btree.CorruptKeys(failure)
		if err != nil || !isCorruption {
			return cmp.Or(err, failure)
		}
		if err := corrupt(failure); err != nil || len(hidden.End) == 0 {
			return err
		}
		span.Start = hidden.End
	}
}
