package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/blob"
	"github.com/varvedb/varve/internal/history"
	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/layout"
	"github.com/varvedb/varve/internal/ledger"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/pack"
	"github.com/varvedb/varve/internal/page"
	"github.com/varvedb/varve/internal/wal"
)

// parallelReads bounds a check's memory, with the size of a pack or an archive.
const parallelReads = 32

// object is a pack, a blob or an archive that is needed.
type object struct {
	id      base.ObjectID
	names   []string
	bytes   int64
	isBlob  bool
	archive *base.ArchiveRef
	live    bool
	// fleeting is a blob that no checkpoint has referred to. It may be an upload
	// that was given up halfway, so only the log can say whether it must exist.
	fleeting bool
}

// eachNeeded visits all that a timeline and its pins need, by its own accounts.
func eachNeeded(ctx context.Context, t history.Timeline, visit func(object) error) error {
	m, needs := t.Manifest, t.Needs()
	named := func(o object) error {
		if o.names = []string{m.Pack(o.id)}; o.isBlob {
			o.names = blob.Names(m.Lineage, base.BlobRef{ID: o.id, Bytes: o.bytes})
		}
		return visit(o)
	}
	liveBlob := func(b ledger.Blob) error {
		if b.Died != 0 {
			return nil
		}
		return named(object{id: b.ID, bytes: b.Bytes, isBlob: true, live: true})
	}
	dead := func(d ledger.Dead) error {
		if !needs.Dead(d) {
			return nil
		}
		return named(object{id: d.ID, bytes: d.Bytes, isBlob: d.IsBlob, fleeting: d.Born == d.Died})
	}
	pack := func(p ledger.Pack) error {
		if p.LiveBytes == 0 {
			return dead(ledger.Dead{ID: p.ID, Born: p.Born, Died: m.Checkpoint.Number, Bytes: p.Bytes})
		}
		return named(object{id: p.ID, bytes: p.Bytes, live: true})
	}
	archive := func(a base.ArchiveRef) error {
		if !needs.Archive(a) {
			return nil
		}
		return visit(object{id: a.ID, names: []string{m.Archive(a.ID)}, bytes: a.Bytes, archive: &a, live: a.Last.Seq > m.Checkpoint.Commit.Seq})
	}
	for _, a := range m.Archives {
		if err := archive(a); err != nil {
			return err
		}
	}
	l := t.Ledger
	return cmp.Or(l.Archives(ctx, archive), l.PacksWithCarry(ctx, pack), l.Blobs(ctx, liveBlob), l.Dead(ctx, dead))
}

// inParallel runs the work that each starts, and notes the damage that it meets.
func (c *checker) inParallel(ctx context.Context, each func(start func(work func(context.Context) error) error) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	err := each(func(work func(context.Context) error) error {
		group.Go(func() error { return c.note(work(ctx)) })
		return ctx.Err()
	})
	if failed := group.Wait(); failed != nil {
		return failed
	}
	return err
}

// checkValues reads the blobs of the newest state against the checksums in its rows.
// On the way it finds every corrupt page of that state.
func (c *checker) checkValues(ctx context.Context) error {
	if c.state == nil {
		return nil
	}
	return c.inParallel(ctx, func(start func(func(context.Context) error) error) error {
		visit := func(_ []byte, value kv.Value) error {
			if refs := value.Blobs(); len(refs) > 0 {
				return start(func(ctx context.Context) error { return c.checkRefs(ctx, refs) })
			}
			return nil
		}
		err := c.state.ScanAround(ctx, kv.Span{}, visit, func(err error) error { return c.noteSubjects(ctx, err) })
		c.scannedAll = err == nil
		return err
	})
}

// noteSubjects records a corrupt page of the newest state, with the tables and indexes that have keys in it.
func (c *checker) noteSubjects(ctx context.Context, err error) error {
	damage, _ := errors.AsType[*base.DamageError](err)
	for _, subject := range c.namer(ctx, c.state, kv.Span(*damage.Keys)) {
		if advice := c.advice[damage.Object]; !slices.Contains(advice, subject.Advice()) {
			c.advice[damage.Object] = append(advice, subject.Advice())
		}
	}
	return c.note(err)
}

func (c *checker) checkRefs(ctx context.Context, refs []base.BlobRef) error {
	for _, ref := range refs {
		if c.firstSight(ref.ID, ref.Bytes) {
			if _, err := c.log.Blobs.Read(ctx, ref); c.note(err) != nil {
				return err
			}
		}
	}
	return nil
}

// firstSight reports whether a blob is yet to be read, which is then the caller's job.
func (c *checker) firstSight(id base.ObjectID, bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, seen := c.blobs[id]
	c.blobs[id] = bytes
	return !seen
}

// countNewBlobs counts those that only the log since the checkpoint knows of.
func (c *checker) countNewBlobs(ctx context.Context) error {
	known, err := c.timeline.Ledger.Known(ctx)
	if err != nil {
		return err
	}
	ids, err := known.Strangers(ctx, slices.SortedFunc(maps.Keys(c.blobs), base.ObjectID.Compare))
	for _, id := range ids {
		c.usage(id, true).add(int64(base.ChunkCount(c.blobs[id])), c.blobs[id])
	}
	return err
}

func (c *checker) usage(id base.ObjectID, live bool) *Usage {
	switch {
	case c.log.Lineage.Owner(id) != c.report.DB:
		return &c.report.Shared
	case live:
		return &c.report.Live
	}
	return &c.report.History
}

// checkLog checks that the archives cover the whole window. checkObjects reads them.
func (c *checker) checkLog(ctx context.Context) error {
	reached := c.timeline.Checkpoints[0].Commit
	return c.timeline.Log(ctx, reached.Seq, func(a base.ArchiveRef) error {
		if a.First.Seq > reached.Seq && a.First.Time <= reached.Time {
			return c.log.Damaged(a.First.Seq, fmt.Errorf("its time, %v, is not after %v", a.First.Time, reached.Time))
		}
		reached = a.Last
		return nil
	})
}

func (c *checker) checkObjects(ctx context.Context) error {
	return c.inParallel(ctx, func(start func(func(context.Context) error) error) error {
		return eachNeeded(ctx, c.timeline, func(o object) error {
			c.usage(o.id, o.live).add(int64(len(o.names)), o.bytes)
			return start(func(ctx context.Context) error { return c.checkObject(ctx, o) })
		})
	})
}

func (c *checker) checkObject(ctx context.Context, o object) error {
	switch {
	case o.archive != nil:
		return c.checkArchive(ctx, *o.archive)
	case !o.isBlob:
		_, err := c.log.Store.Read(ctx, o.names[0], objstore.Range{Length: o.bytes}, func(data []byte) error {
			return pack.Walk(o.id, data, func(pack.Pointer, page.Page) {})
		})
		return err
	case o.fleeting || !c.firstSight(o.id, o.bytes):
		return nil
	}
	for _, name := range o.names {
		if _, err := c.log.Store.Read(ctx, name, objstore.Range{}, blob.CheckChunk); err != nil {
			return err
		}
	}
	return nil
}

// checkArchive decodes the records that the window needs, and reads their blobs.
func (c *checker) checkArchive(ctx context.Context, ref base.ArchiveRef) error {
	groups, err := c.log.ReadArchive(ctx, ref)
	if err != nil {
		return err
	}
	after := c.timeline.Checkpoints[0].Commit
	if after.Seq < ref.First.Seq {
		after.Seq = ref.First.Seq - 1
	}
	_, err = c.log.Replay(ctx, groups, after, func(r wal.Record) error {
		batch, err := kv.DecodeBatch(r.Payload)
		if err != nil {
			return c.log.Damaged(r.Seq, err)
		}
		for _, w := range batch.Writes {
			if err := c.checkRefs(ctx, w.Value.Blobs()); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// measure lists the database's prefix. What is there and not needed is garbage.
func (c *checker) measure(ctx context.Context) error {
	r, id := &c.report, c.report.DB
	var rest Usage
	err := c.env.Store.Walk(ctx, id.String()+"/", func(page []objstore.Entry) (string, error) {
		for _, entry := range page {
			_, accounted := layout.ParseShared(id, entry.Name)
			if !accounted && (strings.HasPrefix(entry.Name, layout.ManifestPrefix(id)) || wal.LooksSealed(entry)) {
				r.Fences.add(1, entry.Bytes)
				continue
			}
			if rest.add(1, entry.Bytes); !accounted && !c.timeline.Manifest.Purged {
				r.Live.add(1, entry.Bytes) // a slot, or the heat map
			}
		}
		return page[len(page)-1].Name, nil
	})
	r.Garbage = Usage{max(0, rest.Objects-r.Live.Objects-r.History.Objects), max(0, rest.Bytes-r.Live.Bytes-r.History.Bytes)}
	return err
}
