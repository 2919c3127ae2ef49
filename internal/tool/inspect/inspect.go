// Package inspect prints stored objects for a person to read.
package inspect

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/bundle"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// shownBytes is how much of a key or a value is printed.
const shownBytes = 80

// Print checks an object of any kind and describes it. With contents it also
// prints each write of a log, and each entry of a page.
func Print(to io.Writer, object []byte, contents bool) error {
	out := bufio.NewWriter(to)
	p := printer{out, contents}
	describe, known := map[string]func([]byte) error{
		"VMAN": p.manifest, "VSEG": p.segment, "VSEL": p.seal, "VARC": p.archive, "VPAK": p.pack, "VPAM": p.pack, "VBLB": p.chunk, "VHOT": p.heatMap,
		"VLOG": p.logManifest, "VLIX": p.indexEntry, "VSYS": p.fallbackSlot, "VNUM": p.reservation, "VBAK": p.backupLink,
		"VHOB": p.heatMap, "VHOS": p.heatMap, "VBUN": p.bundle, "VDIG": p.digest, "VTAL": p.savedTail, "VADR": p.addresses, "VFRK": p.fork, "VMRK": p.marker,
	}[string(object[:min(len(object), 4)])]
	if !known {
		return errors.New("it is not one of Varve's objects")
	}
	return errors.Join(describe(object), out.Flush())
}

type printer struct {
	out      io.Writer
	contents bool
}

func (p printer) line(format string, args ...any) { fmt.Fprintf(p.out, format+"\n", args...) }

func (p printer) reservation(object []byte) error {
	holder, err := objstore.ReservationHolder(object)
	if err == nil {
		p.line("reservation of a number for the node at %q", holder)
	}
	return err
}

func (p printer) addresses(object []byte) error {
	record, err := address.Decode(object)
	for _, at := range record.Addresses {
		p.line("the store may be served at %q", at)
	}
	return err
}

func (p printer) marker(object []byte) error {
	name, err := logstore.MarkerName(object)
	if err == nil {
		p.line("the marker %q of a log store", name)
	}
	return err
}

func (p printer) fork(object []byte) error {
	fork, err := address.DecodeFork(object)
	for id, shared := range fork.Shared {
		p.line("database %v had commit %d when the store was adopted", id, shared)
	}
	return err
}

func (p printer) manifest(object []byte) error {
	m, err := manifest.Decode(object)
	if err != nil {
		return err
	}
	p.line("manifest %d of database %v, written at %v", m.Number, m.DB, m.Written)
	p.line("checkpoint %d holds commit %d of %v; archives reach commit %d of %v", m.Checkpoint.Number,
		m.Checkpoint.Commit.Seq, m.Checkpoint.Commit.Time, m.Archived.Seq, m.Archived.Time)
	return p.json(m)
}

func (p printer) backupLink(object []byte) error {
	body, err := backup.Format.Open(object)
	if err != nil {
		return err
	}
	return p.json(json.RawMessage(body))
}

func (p printer) json(value any) error {
	encoder := json.NewEncoder(p.out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func (p printer) seal(object []byte) error {
	if !wal.IsSeal(object) {
		return codec.ErrChecksum
	}
	p.line("seal: a successor has taken this slot, so that the epoch's writer cannot")
	return nil
}

func (p printer) segment(object []byte) error {
	s, err := wal.DecodeSegment(object)
	if err != nil {
		return err
	}
	if s.Epoch == layout.SharedEpoch {
		return p.sharedSegment(s)
	}
	p.line("segment in slot %d of epoch %d of database %v", s.Slot, s.Epoch, s.DB)
	p.line("builds on commit %d, by way of slots %v", s.Durable, s.Trail)
	return p.groups(s.Groups)
}

func (p printer) archive(object []byte) error {
	groups, err := wal.DecodeArchive(object)
	if err != nil {
		return err
	}
	p.line("archive of commits %d to %d", groups[0].First, groups[len(groups)-1].Last().Seq)
	return p.groups(groups)
}

func (p printer) groups(groups []wal.Group) error {
	for _, g := range groups {
		where := fmt.Sprintf("%d bytes", len(g.Body))
		if g.Spilled() {
			where = fmt.Sprintf("%d bytes in blob %v", g.Spill.Bytes, g.Spill.ID)
		}
		p.line("commits %d to %d, %v to %v, %s", g.First, g.Last().Seq, g.Times[0], g.Last().Time, where)
		if p.contents && !g.Spilled() {
			if err := p.records(g); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p printer) records(g wal.Group) error {
	records, err := g.Decode(g.Body)
	if err != nil {
		return err
	}
	for _, r := range records {
		batch, err := kv.DecodeBatch(r.Payload)
		if err != nil {
			return fmt.Errorf("commit %d: %w", r.Seq, err)
		}
		p.line("  commit %d at %v", r.Seq, r.Time)
		for _, span := range batch.Clears {
			p.line("    clear %s to %s", quote(span.Start), quote(span.End))
		}
		for _, w := range batch.Writes {
			p.write(w)
		}
	}
	return nil
}

func (p printer) write(w kv.Write) {
	if !w.Value.Exists() {
		p.line("    %s deleted", quote(w.Key))
		return
	}
	data, blobs := w.Value.Split()
	text := quote(data)
	for _, ref := range blobs {
		text += fmt.Sprintf(" + blob %v of %d bytes", ref.ID, ref.Bytes)
	}
	p.line("    %s = %s", quote(w.Key), text)
}

func (p printer) pack(object []byte) error {
	p.line("pack of %d bytes", len(object))
	return pack.Walk(base.ObjectID{}, object, func(at pack.Pointer, pg page.Page) {
		p.line("@%d+%d: %v page at level %d, %d bytes, %d entries", at.Offset, at.Length, pg.Kind(), pg.Level(), len(pg), pg.Len())
		if !p.contents {
			return
		}
		for _, e := range pg.Entries() {
			if pg.Kind() == page.Interior {
				child := btree.ReadRoot(codec.NewReader(e.Value))
				p.line("    %s -> %v, over %d keys", quote(e.Key), child.Page, child.Keys)
			} else if err := e.Value.Check(); err != nil {
				p.line("    %s has a malformed value: %v", quote(e.Key), err)
			} else {
				p.write(e)
			}
		}
	})
}

func (p printer) chunk(object []byte) error {
	err := blob.CheckChunk(object)
	if err == nil {
		p.line("chunk of a blob, %d bytes, checksum %016x", len(object)-codec.EnvelopeBytes, codec.RecordedSum(object))
	}
	return err
}

func (p printer) heatMap(object []byte) error {
	_, bundles, err := bundle.DecodeMap(object)
	if err == nil {
		p.line("heat map of %d bytes", len(object))
		for _, b := range bundles {
			p.line("bundle %v", b.ID)
		}
	}
	return err
}

func (p printer) bundle(object []byte) error {
	n, err := bundle.Count(object)
	if err == nil {
		p.line("bundle of %d interior pages, %d rows, %d filters and %d other pages", n[pack.InteriorItem], n[pack.RowItem], n[pack.FilterItem], n[pack.LeafItem])
	}
	return err
}

func quote(b []byte) string {
	if len(b) > shownBytes {
		return fmt.Sprintf("%+q... (%d bytes)", b[:shownBytes], len(b))
	}
	return fmt.Sprintf("%+q", b)
}
