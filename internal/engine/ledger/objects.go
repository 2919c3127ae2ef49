package ledger

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
)

// Object is what a ledger knows of a pack, a blob or an archive.
type Object struct {
	Dead                     // whose Died is zero for an archive, and while the object lives
	Archive *base.ArchiveRef // nil for a pack or a blob
}

// ArchiveObject returns the Object of an archive.
func ArchiveObject(a base.ArchiveRef) Object {
	return Object{Dead: Dead{ID: a.ID, Bytes: a.Bytes}, Archive: &a}
}

// BlobObject returns the Object of a blob that the log refers to.
func BlobObject(ref base.BlobRef) Object {
	return Blob{ID: ref.ID, Bytes: ref.Bytes}.object()
}

// IsPack reports whether o is neither a blob nor an archive.
func (o Object) IsPack() bool { return !o.IsBlob && o.Archive == nil }

// Names returns where o is stored, but for any mirror. Only a blob can have other than one name.
func (o Object) Names(l layout.Lineage) []string {
	switch {
	case o.IsBlob:
		return blob.Names(l, base.BlobRef{ID: o.ID, Bytes: o.Bytes})
	case o.IsPack():
		return []string{l.Pack(o.ID)}
	}
	return []string{l.Archive(o.ID)}
}

// StoredBytes returns the size of what has the i-th of those names.
func (o Object) StoredBytes(i int) int64 {
	if o.IsBlob {
		return blob.StoredBytes(base.BlobRef{Bytes: o.Bytes}, i)
	}
	return o.Bytes
}

// Fleeting reports whether o is a blob that no checkpoint has referred to. It may be an
// upload that was given up halfway, so only the log can say whether it must exist.
func (o Object) Fleeting() bool { return o.IsBlob && o.Died != 0 && o.Born == o.Died }

func (b Blob) object() Object {
	return Object{Dead: Dead{ID: b.ID, IsBlob: true, Born: b.Born, Died: b.Died, Bytes: b.Bytes}}
}

func (l Ledger) packObject(p Pack) Object {
	o := Object{Dead: Dead{ID: p.ID, Born: p.Born, Bytes: p.Bytes}}
	if p.LiveBytes == 0 {
		o.Died = l.of.Number
	}
	return o
}

// Changed visits each object, live or dead, that l knows and another ledger of the database knows
// differently or not at all. It visits some others too. Against the zero Ledger it visits every object.
func (l Ledger) Changed(ctx context.Context, other Ledger, visit func(Object) error) error {
	carried, err := l.carriedPacks(ctx, func(p Pack) error { return visit(l.packObject(p)) })
	if err != nil {
		return err
	}
	return l.tree.Unshared(ctx, other.tree, func(row kv.Write) error {
		o, err := l.objectIn(row)
		if err != nil {
			return l.corrupted(err)
		}
		if o.ID == (base.ObjectID{}) || carried[o.ID] {
			return nil
		}
		return visit(o)
	})
}

// objectIn returns the zero Object for a row that is not an object's first.
func (l Ledger) objectIn(row kv.Write) (Object, error) {
	switch row.Key[0] {
	case archiveTable.prefix:
		a, err := archiveTable.decode(row.Key, row.Value)
		return ArchiveObject(a), err
	case blobTable.prefix:
		b, err := blobTable.decode(row.Key, row.Value)
		return b.object(), err
	case packTable.prefix:
		p, err := packTable.decode(row.Key, row.Value)
		return l.packObject(p), err
	case deadTable.prefix:
		if d, err := deadTable.decode(row.Key, row.Value); err != nil || !d.IsBlob {
			return Object{Dead: d}, err
		}
	}
	return Object{}, nil
}

// FindBlobs returns those of some blobs that have an account.
func (l Ledger) FindBlobs(ctx context.Context, blobs []Object) (map[base.ObjectID]Object, error) {
	likes := make([]Blob, len(blobs))
	for i, o := range blobs {
		likes[i].ID = o.ID
	}
	slices.SortFunc(likes, func(a, b Blob) int { return a.ID.Compare(b.ID) })
	rows, err := getAll(ctx, l, blobTable, likes)
	found := make(map[base.ObjectID]Object)
	for _, b := range rows {
		if b != nil {
			found[b.ID] = b.object()
		}
	}
	return found, err
}
