package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// maxGroupBytes bounds a group's payloads before compression.
const maxGroupBytes = 256 << 20

// Record is one transaction. The log does not look inside its payload.
type Record struct {
	base.Commit
	Payload []byte
}

// Group is a run of consecutive records. It is compressed once, and then copied
// as it is into each segment that carries it and finally into an archive.
type Group struct {
	First base.Seq
	Times []base.Timestamp // one for each record; never empty
	// Body is the compressed payloads. It is nil if they were too large to
	// carry, and were uploaded once as the blob Spill instead.
	Body  []byte
	Spill base.BlobRef
	// Landed is when the store says that it received the segment from which the group was recovered, or zero. It is not encoded.
	Landed base.Timestamp
}

// LateLanding is how long after its date a commit may reach the store, and need nobody to vouch for its time.
const LateLanding = time.Second

// Spilled reports whether the group's body is in a blob.
func (g Group) Spilled() bool { return g.Body == nil }

func (g Group) commit(i int) base.Commit {
	return base.Commit{Seq: g.First + base.Seq(i), Time: g.Times[i]}
}

// Last returns the group's last commit.
func (g Group) Last() base.Commit { return g.commit(len(g.Times) - 1) }

// appendGroups appends a count, and then for each group
//
//	| first seq uvarint | record count uvarint | time, less the one before, uvarint ... |
//	| 0 | body length uvarint | body |    or    | 1 | blob ref |
//
// A body is a compressed block of | payload length uvarint | payload | ....
func appendGroups(dst []byte, groups []Group) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(groups)))
	for _, g := range groups {
		dst = binary.AppendUvarint(dst, uint64(g.First))
		dst = binary.AppendUvarint(dst, uint64(len(g.Times)))
		var previous base.Timestamp
		for _, t := range g.Times {
			dst = binary.AppendUvarint(dst, uint64(t-previous))
			previous = t
		}
		if g.Spilled() {
			dst = codec.AppendBlobRef(append(dst, 1), g.Spill)
		} else {
			dst = codec.AppendBytes(append(dst, 0), g.Body)
		}
	}
	return dst
}

// groupsBytes estimates the size of what appendGroups writes.
func groupsBytes(groups ...Group) int {
	n := 0
	for _, g := range groups {
		n += 32 + 2*len(g.Times) + len(g.Body) + 8*len(g.Spill.Sums)
	}
	return n
}

func readGroups(r *codec.Reader) []Group {
	var groups []Group
	for i, n := 0, r.Count(); i < n && r.Err() == nil; i++ {
		g := readGroup(r)
		if r.Err() == nil && i > 0 {
			if err := checkFollows(groups[i-1].Last(), g); err != nil {
				r.Fail(err)
			}
		}
		groups = append(groups, g)
	}
	return groups
}

func readGroup(r *codec.Reader) Group {
	g := Group{First: base.Seq(r.UvarintUpTo(math.MaxInt64))}
	g.Times = make([]base.Timestamp, r.Count())
	var t base.Timestamp
	for i := range g.Times {
		t += base.Timestamp(r.UvarintUpTo(uint64(math.MaxInt64 - t)))
		g.Times[i] = t
	}
	if spilled := r.UvarintUpTo(1) == 1; spilled {
		g.Spill = r.BlobRef()
	} else {
		g.Body = r.Bytes()
	}
	if g.First == 0 || len(g.Times) == 0 {
		r.Fail(errors.New("group has no records"))
	}
	return g
}

// checkFollows enforces the log's first rule: no gap, and no step back in time.
func checkFollows(previous base.Commit, g Group) error {
	if next := g.commit(0); next.Seq != previous.Seq+1 || next.Time < previous.Time {
		return fmt.Errorf("%w: record %d at %v cannot follow record %d at %v",
			ErrGap, next.Seq, next.Time, previous.Seq, previous.Time)
	}
	return nil
}

// Records returns a group's records, fetching its body if that was spilled.
func (l Log) Records(ctx context.Context, g Group) ([]Record, error) {
	body := g.Body
	if g.Spilled() {
		var err error
		if body, err = l.Blobs.Read(ctx, g.Spill); err != nil {
			return nil, err
		}
	}
	records, err := g.Decode(body)
	if err != nil {
		return nil, l.Corrupted(g.First, err)
	}
	return records, nil
}

// Corrupted describes a record that passed its object's checksum but makes no sense.
func (l Log) Corrupted(seq base.Seq, err error) error {
	return base.Unreadable(fmt.Sprintf("%v/log record %d", l.Lineage.DB, seq), 0, err)
}

// Decode returns the records in the group's body, wherever that was stored.
func (g Group) Decode(body []byte) ([]Record, error) {
	payloads, err := codec.Decompress(body, maxGroupBytes)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(payloads)
	records := make([]Record, len(g.Times))
	for i := range records {
		records[i] = Record{Commit: g.commit(i), Payload: r.Bytes()}
	}
	return records, r.Finish()
}
