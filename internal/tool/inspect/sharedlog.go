package inspect

import (
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
)

func (p printer) logManifest(object []byte) error {
	m, err := sharedlog.DecodeManifest(object)
	if err != nil {
		return err
	}
	p.line("manifest %d of shared log %v, written at %v", m.Number, m.Log, m.Written)
	p.line("the log is %s, and archived up to slot %d", m.State, m.Floor)
	return p.json(m)
}

func (p printer) indexEntry(object []byte) error {
	err := sharedlog.CheckIndexEntry(object)
	if err == nil {
		p.line("index entry: the shared log of this name may still have segments")
	}
	return err
}

func (p printer) digest(object []byte) error {
	d, err := sharedlog.DecodeDigest(object)
	if err != nil {
		return err
	}
	p.line("digest of shared log %v, which ended at slot %d", d.Log, d.Last)
	for _, part := range d.Parts {
		p.line("a part of database %v, in stay %d", part.DB, part.Stay)
		if err := p.groups([]wal.Group{part.Group}); err != nil {
			return err
		}
	}
	return nil
}

func (p printer) sharedSegment(s *wal.Segment) error {
	p.line("segment in slot %d of shared log %v", s.Slot, s.DB)
	p.line("builds on part %d, by way of slots %v", s.Durable, s.Trail)
	for _, end := range s.Ends {
		p.line("stay %d has unarchived commits up to %d", end.Stay, end.Last)
	}
	return p.parts(s.Groups)
}

func (p printer) savedTail(object []byte) error {
	t, err := sharedlog.DecodeTail(object)
	if err != nil {
		return err
	}
	p.line("tail of quick log %v, up to slot %d", t.Log, t.Last)
	return p.parts(t.Groups)
}

func (p printer) parts(groups []wal.Group) error {
	for _, g := range groups {
		parts, err := wal.DecodeParts(g)
		if err != nil {
			return err
		}
		for i, part := range parts {
			p.line("part %d is of database %v, in stay %d", int(g.First)+i, part.DB, part.Stay)
			if err := p.groups([]wal.Group{part.Group}); err != nil {
				return err
			}
		}
	}
	return nil
}
