package ledger

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// sampledRows is how many accounts are read from each end of a table. A database of 20 TB has tens of
// millions, so the rest are taken to be like those.
const sampledRows = 4096

// Size is the bytes of the objects that a ledger accounts for.
type Size struct {
	Live    int64 // that its checkpoint needs
	History int64 // dead objects, the dead parts of live packs, and archives of the log
	// Inherited is the part of Live that is in an ancestor's objects. History has none of those.
	Inherited int64
}

// Count adds one object, some of which is live. Objects of epochs up to inherited are an ancestor's.
func (s *Size) Count(id base.ObjectID, inherited base.Epoch, bytes, live int64) {
	s.Live += live
	if id.Epoch <= inherited {
		s.Inherited += live
	} else {
		s.History += bytes - live
	}
}

func (s *Size) add(other Size, times float64) {
	s.Live += int64(float64(other.Live) * times)
	s.History += int64(float64(other.History) * times)
	s.Inherited += int64(float64(other.Inherited) * times)
}

// Size adds up the accounts. It reads a bounded number of them, so for a large database it is an estimate.
func (l Ledger) Size(ctx context.Context, inherited base.Epoch) (size Size, _ error) {
	// Each span has rows of one kind and, where the keys allow, of one owner, so that a sample of it is fair.
	own := base.ObjectID{Epoch: inherited + 1}
	err := addUp(ctx, l, &size, packTable, Pack{ID: own}, func(s *Size, p Pack) { s.Count(p.ID, inherited, p.Bytes, p.LiveBytes) })
	if err != nil {
		return size, err
	}
	err = addUp(ctx, l, &size, blobTable, Blob{ID: own}, func(s *Size, b Blob) {
		if b.Died == 0 { // the others are on the dead list too
			s.Count(b.ID, inherited, b.Bytes, b.Bytes)
		}
	})
	if err != nil {
		return size, err
	}
	err = addUp(ctx, l, &size, deadTable, Dead{IsBlob: true}, func(s *Size, d Dead) { s.Count(d.ID, inherited, d.Bytes, 0) })
	if err != nil {
		return size, err
	}
	err = addUp(ctx, l, &size, archiveTable, base.ArchiveRef{}, func(s *Size, a base.ArchiveRef) { s.Count(a.ID, inherited, a.Bytes, 0) })
	return size, err
}

// addUp samples the rows of a table that come before split, and then the others.
func addUp[R any](ctx context.Context, l Ledger, size *Size, t table[R], split R, count func(*Size, R)) error {
	for _, span := range []kv.Span{{Start: []byte{t.prefix}, End: t.key(split)}, t.from(split)} {
		var sample Size
		visit := func(row R) { count(&sample, row) }
		front, rest, err := sampleEnd(ctx, l, t, span, kv.Ascending, visit)
		if err != nil {
			return err
		}
		back, rest, err := sampleEnd(ctx, l, t, rest, kv.Descending, visit)
		if err != nil {
			return err
		}
		unread, _, err := l.tree.Estimate(ctx, rest)
		if err != nil {
			return err
		}
		size.add(sample, 1+float64(unread)/float64(max(front+back, 1)))
	}
	return nil
}

// sampleEnd visits up to sampledRows from one end of a span. It returns how many, and the rest of the span.
func sampleEnd[R any](ctx context.Context, l Ledger, t table[R], span kv.Span, dir kv.Direction, visit func(R)) (rows int, rest kv.Span, _ error) {
	if span.Empty() {
		return 0, span, nil
	}
	it := l.tree.Scan(ctx, span, dir)
	defer it.Close()
	for it.Next() {
		row, err := t.decode(it.Key(), it.Value())
		if err != nil {
			return rows, rest, l.corrupted(err)
		}
		visit(row)
		rows++
		if rows == sampledRows && dir == kv.Ascending {
			return rows, kv.Span{Start: kv.Successor(t.key(row)), End: span.End}, nil
		} else if rows == sampledRows {
			return rows, kv.Span{Start: span.Start, End: t.key(row)}, nil
		}
	}
	return rows, kv.Span{Start: span.End, End: span.End}, it.Err()
}
