package wal

import (
	"encoding/binary"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
)

// Member is a database during one stay in a shared log.
type Member struct {
	DB   base.DatabaseID `json:"db"`
	Stay uint64          `json:"stay"`
}

// Part is a record of a shared log: one group of one member. Parts are numbered
// without gaps like any records, but have no commit times of their own.
type Part struct {
	Member
	Group Group
}

// groupOfParts returns a group of the shared log. The payload of each record is
//
//	| database id, 16 bytes | stay uvarint | groups, of which there is one |
func groupOfParts(first base.Seq, parts []Part) Group {
	var payloads, payload []byte
	for _, p := range parts {
		payload = binary.AppendUvarint(append(payload[:0], p.DB[:]...), p.Stay)
		payload = appendGroups(payload, []Group{p.Group})
		payloads = codec.AppendBytes(payloads, payload)
	}
	return Group{First: first, Times: make([]base.Timestamp, len(parts)), Body: codec.Compress(nil, payloads)}
}

// DecodeParts returns the parts in a group of a shared log.
func DecodeParts(g Group) ([]Part, error) {
	if g.Spilled() {
		return nil, errors.New("a shared log has a spilled group")
	}
	records, err := g.Decode(g.Body)
	if err != nil {
		return nil, err
	}
	parts := make([]Part, len(records))
	for i, record := range records {
		r, p := codec.NewReader(record.Payload), &parts[i]
		copy(p.DB[:], r.Take(len(p.DB)))
		p.Stay = r.Uvarint()
		groups := readGroups(r)
		if err := r.Finish(); err != nil {
			return nil, err
		}
		if len(groups) != 1 {
			return nil, errors.New("a part is not one group")
		}
		p.Group = groups[0]
		p.Group.Landed = g.Landed
	}
	return parts, nil
}

// AppendParts appends parts as a list of groups, which has one unless there are no parts.
func AppendParts(dst []byte, parts []Part) []byte {
	if len(parts) == 0 {
		return appendGroups(dst, nil)
	}
	return appendGroups(dst, []Group{groupOfParts(1, parts)})
}

// ReadParts is the inverse of AppendParts.
func ReadParts(r *codec.Reader) (parts []Part) {
	for _, g := range readGroups(r) {
		more, err := DecodeParts(g)
		if err != nil {
			r.Fail(err)
		}
		parts = append(parts, more...)
	}
	return parts
}

// Following returns those of a member's groups that come after a commit. It is an
// error if they do not follow on from that commit without a gap.
func Following(groups []Group, after base.Commit) (tail []Group, _ error) {
	for _, g := range groups {
		if g.Last().Seq <= after.Seq {
			continue // already archived, or carried by an earlier log too
		}
		if err := checkFollows(after, g); err != nil {
			return nil, err
		}
		tail, after = append(tail, g), g.Last()
	}
	return tail, nil
}
