package pack

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/objstore"
)

// A checkpoint can go around a corrupt page of a tenant's data, but not one of the ledger or of the
// quarantine, and no node starts without the system database. Such pages are few, so their packs are
// stored twice. The second copy, the mirror, is read only when the first has been found corrupt.
// A mirror has its pack's ID, and is deleted with it. Only the pack's own magic says that there is one.

// mirroredFormat is the envelope of a pack that has a mirror, and of the mirror, which has the same bytes.
var mirroredFormat = codec.Format{Magic: "VPAM", Version: 1}

// HasMirror reports whether a whole pack says that it is stored twice.
func HasMirror(object []byte) bool { return bytes.HasPrefix(object, []byte(mirroredFormat.Magic)) }

func openEnvelope(object []byte) (body []byte, _ error) {
	if HasMirror(object) {
		return mirroredFormat.Open(object)
	}
	return Format.Open(object)
}

// Mirroring says which of a Writer's packs get a mirror.
type Mirroring int

const (
	// MirrorNone is for pages that can be made again, and for formats before mirrors.
	MirrorNone Mirroring = iota
	// MirrorVital is for the packs that have a page which was appended within Writer.Vital.
	MirrorVital
	// MirrorAll is for the system database.
	MirrorAll
)

// SetMirroring must come before the first Append.
func (w *Writer) SetMirroring(m Mirroring) { w.mirroring = m }

// Vital says that checkpoints cannot do without the pages appended from now until end is called.
func (w *Writer) Vital() (end func()) {
	w.vital.Store(true)
	return func() { w.vital.Store(false) }
}

func (w *Writer) mirrors() bool {
	return w.mirroring == MirrorAll || w.mirroring == MirrorVital && w.vital.Load()
}

// readMirror is for a part of a pack that has failed with corruption. It returns that error unless a mirror can stand in.
func (s *Store) readMirror(ctx context.Context, ptr Pointer, part objstore.Range, check func([]byte) error, corruption error) ([]byte, error) {
	if !s.corrupt.mayHaveMirror(ptr) {
		return nil, corruption
	}
	data, err := s.client.Peek(ctx, s.lineage.Mirror(ptr.Pack), part, check)
	if errors.Is(err, objstore.ErrNotFound) || base.IsCorruption(err) {
		s.corrupt.noteNoMirror(ptr)
		return nil, corruption
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.degraded == nil {
		s.degraded = make(map[base.ObjectID]bool)
	}
	s.degraded[ptr.Pack] = true
	return data, nil
}

// Degraded returns the packs that have been read from their mirrors. Their pages should be moved while one copy is left.
func (s *Store) Degraded() []base.ObjectID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.degraded), base.ObjectID.Compare)
}

// Repaired takes packs off that list.
func (s *Store) Repaired(packs []base.ObjectID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range packs {
		delete(s.degraded, id)
	}
}

// mayHaveMirror keeps the reads of a page that has no mirror failing at once.
func (c *negativeCache) mayHaveMirror(ptr Pointer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.findLocked(ptr)
	return f == nil || time.Since(f.noMirrorAt) >= recheckInterval
}

func (c *negativeCache) noteNoMirror(ptr Pointer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.findLocked(ptr); f != nil {
		f.noMirrorAt = time.Now()
	}
}
