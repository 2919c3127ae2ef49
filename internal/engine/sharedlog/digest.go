package sharedlog

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// A dead node's members go to many successors, and each would read the same hundreds of segments. So the node that records
// the log's end copies the parts into one object, a digest, which the others fetch while they wait out the lease.
// It is only a copy: a successor that does not get it in time reads the segments. See journal/log-digests.md.

var digestFormat = codec.Format{Magic: "VDIG", Version: 1}

const (
	// digestBytes can be written and read well within a lease. The members that would take a digest beyond it are left out.
	digestBytes = 8 << 20
	// A log with no more than fewSlots above its floor is as cheap to read as a digest is to wait for.
	fewSlots = 8
	// A successor looks for the digest between these fractions of the lease. An earlier 404 could be
	// cached by the store, and the rest of the wait is needed to read the segments instead.
	lookFrom, lookUntil = 0.7, 0.85
)

// DigestPlan is a writer's wish that whoever ends its log should write a digest.
type DigestPlan struct {
	Omits []uint64 `json:"omits,omitempty"` // stays
}

// planDigest takes the bytes that each stay has above the floor. It returns nil if a digest would serve fewer than minMembers.
func planDigest(bytes map[uint64]int, minMembers int) *DigestPlan {
	plan, total := new(DigestPlan), 0
	for _, stay := range slices.SortedFunc(maps.Keys(bytes), func(a, b uint64) int { return cmp.Compare(bytes[a], bytes[b]) }) {
		total += bytes[stay]
		if total > digestBytes {
			plan.Omits = append(plan.Omits, stay)
		}
	}
	if len(bytes)-len(plan.Omits) < minMembers {
		return nil
	}
	return plan
}

// Digest holds the parts above the floor of an ended log, but for those of the stays that its plan omits.
type Digest struct {
	Log   base.DatabaseID
	Last  base.Slot
	Parts []wal.Part
}

// encode returns an envelope around
//
//	| log id, 16 bytes | last slot uvarint | groups, of which there is one unless there are no parts |
func (d Digest) encode() []byte {
	out := binary.AppendUvarint(append(digestFormat.Begin(0), d.Log[:]...), uint64(d.Last))
	return codec.End(wal.AppendParts(out, d.Parts))
}

// DecodeDigest checks and decodes a digest.
func DecodeDigest(data []byte) (d Digest, _ error) {
	body, err := digestFormat.Open(data)
	if err != nil {
		return d, err
	}
	r := codec.NewReader(body)
	copy(d.Log[:], r.Take(len(d.Log)))
	d.Last = base.Slot(r.Uvarint())
	d.Parts = wal.ReadParts(r)
	return d, r.Finish()
}

// successor is how a node that takes members over reads an ended log.
type successor struct {
	log
	// canWait reports whether a digest that follows a plan would do for all of the node's takeovers.
	canWait func(*DigestPlan) bool
	lasting context.Context // for writing the digest
}

// read is log.readEnded, by way of the digest if there is to be one.
func (s successor) read(ctx context.Context, m *Manifest, seen clock.Instant) (contents, error) {
	planned := m.Digest != nil && m.Last > m.Floor+fewSlots
	if planned && !m.ours {
		if c, ok := s.awaitDigest(ctx, m, seen); ok {
			return c, nil
		}
	}
	c, err := s.readEnded(ctx, m)
	// Every successor must see waivers for itself, since it has to wait for them, and a segment may be put back.
	// Nor does a digest say that a part landed late, which puts its time in doubt.
	late := func(p wal.Part) bool { return p.Group.Landed.Time().Sub(p.Group.Times[0].Time()) > wal.LateLanding }
	if planned && m.ours && err == nil && c.waivers == 0 && !slices.ContainsFunc(c.parts, late) {
		go s.writeDigest(s.lasting, c)
	}
	return c, err
}

// awaitDigest returns what the digest holds, unless that comes too late or would not do.
func (s successor) awaitDigest(ctx context.Context, m *Manifest, seen clock.Instant) (_ contents, ok bool) {
	waited := func() float64 { return float64(s.clock.Now().Sub(seen)) / float64(m.Lease) }
	ctx, cancel := context.WithTimeout(objstore.AsHint(ctx), seen.Add(m.Lease).Sub(s.clock.Now()))
	defer cancel()
	for waited() < lookUntil && s.canWait(m.Digest) && clock.Sleep(ctx, m.Lease/32) == nil {
		if waited() < lookFrom {
			continue
		}
		if data, err := s.store.Peek(ctx, layout.LogDigest(s.id), objstore.Range{}, nil); err == nil {
			d, err := DecodeDigest(data) // here, since there is no time to fetch a corrupt one again
			return contents{manifest: m, slot: m.Last, parts: d.Parts, omits: m.Digest.Omits}, err == nil && d.Log == m.Log && d.Last == m.Last
		}
	}
	return contents{}, false
}

func (l log) writeDigest(ctx context.Context, c contents) {
	m := c.manifest
	parts := slices.DeleteFunc(slices.Clone(c.parts), func(p wal.Part) bool { return slices.Contains(m.Digest.Omits, p.Stay) })
	ctx = objstore.WithPriority(objstore.AsHint(ctx), objstore.PriorityLog)
	_ = l.store.Create(ctx, layout.LogDigest(l.id), Digest{m.Log, m.Last, parts}.encode(), nil) // nobody depends on it
}
