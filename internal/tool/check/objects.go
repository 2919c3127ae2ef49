package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

const objectsPerPart = 16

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
		o.names = []string{m.Pack(o.id)}
		if o.isBlob {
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

// countNewBlobs counts those that only the log since the checkpoint knows of.
func (c *checker) countNewBlobs(ctx context.Context) error {
	known, err := c.timeline.Ledger.Known(ctx)
	if err != nil {
		return err
	}
	ids, err := known.Unrecorded(ctx, slices.SortedFunc(maps.Keys(c.blobs), base.ObjectID.Compare))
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
			return c.log.Corrupted(a.First.Seq, fmt.Errorf("its time, %v, is not after %v", a.First.Time, reached.Time))
		}
		reached = a.Last
		return nil
	})
}

// checkObjects reads all that is needed, in parts of objectsPerPart.
func (c *checker) checkObjects(ctx context.Context) error {
	parts := c.newPass(ctx, "objects", func(partResult) {})
	var batch []object
	startBatch := func() error {
		objects := batch
		batch = nil
		return parts.start(func(_ context.Context, p *part) error {
			for _, o := range objects {
				p.read(func(ctx context.Context) error { return p.checkObject(ctx, o) })
			}
			return nil
		})
	}
	err := eachNeeded(ctx, c.timeline, func(o object) error {
		c.usage(o.id, o.live).add(int64(len(o.names)), o.bytes)
		batch = append(batch, o)
		if len(batch) < objectsPerPart {
			return nil
		}
		return startBatch()
	})
	err = cmp.Or(err, startBatch())
	return cmp.Or(parts.wait(), err)
}

func (p *part) checkObject(ctx context.Context, o object) error {
	switch {
	case o.archive != nil:
		return p.checkArchive(ctx, *o.archive)
	case !o.isBlob:
		return p.checkPack(ctx, o)
	case o.fleeting || p.hasRead(o.id):
		return nil
	}
	// This shows only that it is some blob. So it does not count as read, and a record that refers to it reads it again.
	for _, name := range o.names {
		if _, err := p.log.Store.Read(ctx, name, objstore.Range{}, blob.CheckChunk); err != nil {
			return err
		}
	}
	return nil
}

// checkFirstManifest reads what a first backup needs. Without the system database's, no node starts.
func (c *checker) checkFirstManifest(ctx context.Context) error {
	if c.edition != nil {
		return nil
	}
	_, err := manifest.Read(ctx, c.env.Store, c.report.DB, 1)
	return err
}

// checkAddress reads what every node needs to start.
func (c *checker) checkAddress(ctx context.Context) error {
	if c.edition != nil {
		return nil
	}
	return address.Check(ctx, c.env.Store)
}

func (p *part) checkPack(ctx context.Context, o object) error {
	read := func(name string) ([]byte, error) {
		return p.log.Store.Read(ctx, name, objstore.Range{Length: o.bytes}, func(data []byte) error {
			return pack.Walk(o.id, data, func(pack.Pointer, page.Page) {})
		})
	}
	data, err := read(o.names[0])
	if err == nil && pack.HasMirror(data) {
		_, err = read(p.log.Lineage.Mirror(o.id))
	}
	return err
}

// checkArchive decodes the records that the window needs, and reads their blobs.
func (p *part) checkArchive(ctx context.Context, ref base.ArchiveRef) error {
	groups, err := p.log.ReadArchive(ctx, ref)
	if err != nil {
		return err
	}
	after := p.timeline.Checkpoints[0].Commit
	if after.Seq < ref.First.Seq {
		after.Seq = ref.First.Seq - 1
	}
	_, err = p.log.Replay(ctx, groups, after, func(r wal.Record) error {
		batch, err := kv.DecodeBatch(r.Payload)
		if err != nil {
			return p.log.Corrupted(r.Seq, err)
		}
		return p.checkRefs(ctx, slices.Collect(batch.Blobs))
	})
	return err
}

// measure lists the database's prefix. What is there and not needed is garbage.
func (c *checker) measure(ctx context.Context) error {
	r, id := &c.report, c.report.DB
	var rest Usage
	var previous string
	err := c.env.Store.Walk(ctx, id.String()+"/", func(page []objstore.Entry) (string, error) {
		for _, entry := range page {
			isMirror := entry.Name == previous+layout.MirrorSuffix // one without its pack counts as garbage
			previous = entry.Name
			if isMirror {
				r.Mirrors.add(1, entry.Bytes)
				continue
			}
			_, accounted := layout.ParseShared(id, entry.Name)
			if !accounted && (strings.HasPrefix(entry.Name, layout.ManifestPrefix(id)) || wal.LooksSealed(entry)) {
				r.Fences.add(1, entry.Bytes)
				continue
			}
			rest.add(1, entry.Bytes)
			if !accounted && !c.timeline.Manifest.Purged {
				r.Live.add(1, entry.Bytes) // a slot, or the heat map
			}
		}
		return page[len(page)-1].Name, nil
	})
	r.Garbage = Usage{max(0, rest.Objects-r.Live.Objects-r.History.Objects), max(0, rest.Bytes-r.Live.Bytes-r.History.Bytes)}
	return err
}
