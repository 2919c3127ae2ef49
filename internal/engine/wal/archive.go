package wal

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/objstore"
)

// An archive is an envelope around groups: the same records as the segments it
// replaces, with the same commit times, but each only once.
var archiveFormat = codec.Format{Magic: "VARC", Version: 1}

// WriteArchive stores groups, which must follow on from the commit after.
func (l Log) WriteArchive(ctx context.Context, id base.ObjectID, after base.Commit, groups []Group) (base.ArchiveRef, error) {
	var spilled int64
	for _, g := range groups {
		if err := checkFollows(after, g); err != nil {
			panic("wal: archiving: " + err.Error())
		}
		after, spilled = g.Last(), spilled+g.Spill.Bytes
	}
	data := EncodeArchive(groups)
	ref := base.ArchiveRef{ID: id, First: groups[0].commit(0), Last: after, Bytes: int64(len(data)), Sum: codec.Sum(data), SpilledBytes: spilled}
	return ref, l.Store.Create(ctx, l.Lineage.Archive(id), data, nil)
}

// ReadArchive returns the groups in an archive.
func (l Log) ReadArchive(ctx context.Context, ref base.ArchiveRef) (groups []Group, err error) {
	_, err = l.Store.Read(ctx, l.Lineage.Archive(ref.ID), objstore.Range{Length: ref.Bytes}, func(data []byte) (err error) {
		if codec.Sum(data) != ref.Sum {
			return codec.ErrChecksum
		}
		if groups, err = DecodeArchive(data); err != nil {
			return err
		}
		if first, last := groups[0].commit(0), groups[len(groups)-1].Last(); first != ref.First || last != ref.Last {
			return fmt.Errorf("holds records %d to %d, not %d to %d", first.Seq, last.Seq, ref.First.Seq, ref.Last.Seq)
		}
		return nil
	})
	return groups, err
}

// EncodeArchive returns the bytes that WriteArchive stores.
func EncodeArchive(groups []Group) []byte {
	return codec.End(appendGroups(archiveFormat.Begin(groupsBytes(groups...)), groups))
}

// DecodeArchive checks and decodes an archive. The result aliases data.
func DecodeArchive(data []byte) ([]Group, error) {
	body, err := archiveFormat.Open(data)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(body)
	groups := readGroups(r)
	if len(groups) == 0 {
		r.Fail(errors.New("archive has no records"))
	}
	return groups, r.Finish()
}

// AppendLanded appends groups, and after them when each landed, which an archive leaves out.
func AppendLanded(dst []byte, groups []Group) []byte {
	dst = appendGroups(dst, groups)
	for _, g := range groups {
		dst = binary.AppendUvarint(dst, uint64(g.Landed))
	}
	return dst
}

// ReadLanded is the inverse of AppendLanded.
func ReadLanded(r *codec.Reader) []Group {
	groups := readGroups(r)
	for i := range groups {
		groups[i].Landed = base.Timestamp(r.Uvarint())
	}
	return groups
}
