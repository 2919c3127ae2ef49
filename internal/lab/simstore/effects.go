package simstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

// This file is what requests do to the backing bucket once they take effect.
// By then their client cannot cancel them, so nothing here takes a context.

// overwriter is a backing bucket that can replace an object in one step.
type overwriter interface {
	Put(ctx context.Context, name string, data []byte) error
}

// ageing is how long a write goes unseen.
type ageing struct {
	inListings, inReads time.Duration
}

func (r *request) drawAgeing() ageing {
	inReads := r.faults.StaleOverwrites
	if r.op == opDelete {
		inReads = r.faults.StaleDeletes
	}
	return ageing{r.faults.StaleListings.draw(r.rng), inReads.draw(r.rng)}
}

// stat returns an object's true entry, or nil if there is none.
func (s *Store) stat(name string) (*objstore.Entry, error) {
	entries, err := s.backing.List(context.Background(), name, "", 1)
	if err != nil || len(entries) == 0 || entries[0].Name != name {
		return nil, err
	}
	return &entries[0], nil
}

func (s *Store) put(name string, data []byte, mayReplace bool, age ageing) (objstore.Entry, error) {
	s.writing.lock(name)
	defer s.writing.unlock(name)
	old, err := s.stat(name)
	switch {
	case err != nil:
	case old == nil:
		err = s.backing.Create(context.Background(), name, data)
	case mayReplace:
		err = s.replace(*old, data, age)
	default:
		err = objstore.ErrExists
	}
	if err != nil {
		return objstore.Entry{}, err
	}
	s.stale.listed.remember(name, old, age.inListings)
	s.meter.countWrite(name, old, len(data))
	written, err := s.stat(name)
	if written == nil {
		return objstore.Entry{}, err
	}
	return *written, nil
}

func (s *Store) replace(old objstore.Entry, data []byte, age ageing) error {
	backing, ok := s.backing.(overwriter)
	if !ok {
		return fmt.Errorf("%w: a %T cannot overwrite", objstore.ErrRejected, s.backing)
	}
	if err := s.keepShowing(old, age.inReads); err != nil {
		return err
	}
	return backing.Put(context.Background(), old.Name, data)
}

// keepShowing has reads return an object as it is now, for some time.
func (s *Store) keepShowing(old objstore.Entry, lasting time.Duration) error {
	if lasting <= 0 {
		return nil
	}
	data, err := s.backing.Get(context.Background(), old.Name, objstore.Range{})
	if err == nil {
		s.stale.read.remember(old.Name, &Object{old, data}, lasting)
	}
	return err
}

func (s *Store) delete(name string, age ageing) error {
	s.writing.lock(name)
	defer s.writing.unlock(name)
	old, err := s.stat(name)
	if old == nil {
		return err
	}
	if err := s.keepShowing(*old, age.inReads); err != nil {
		return err
	}
	if err := s.backing.Delete(context.Background(), []string{name}); err != nil {
		return err
	}
	s.stale.listed.remember(name, old, age.inListings)
	s.meter.countDelete(*old)
	return nil
}

// read returns part of an object as the request sees it.
func (r *request) read(part func(size int64) (offset, length int64)) (Object, error) {
	s := r.store
	if r.faults.Cached404s.Max > 0 {
		if _, cached := s.stale.missing.recall(r.name); cached {
			s.meter.countFault("cached-404s")
			return Object{}, objstore.ErrNotFound
		}
	}
	if r.faults.StaleOverwrites.Max > 0 || r.faults.StaleDeletes.Max > 0 {
		if old, ok := s.stale.read.recall(r.name); ok {
			s.meter.countFault("stale-overwrites")
			offset, length := part(old.Bytes)
			return Object{old.Entry, bytes.Clone(old.Data[offset : offset+length])}, nil
		}
	}
	object, err := s.read(r.name, part)
	if errors.Is(err, objstore.ErrNotFound) {
		if r.faults.ForbidMissing {
			return Object{}, ErrForbidden
		}
		s.stale.missing.remember(r.name, struct{}{}, r.faults.Cached404s.draw(r.rng))
	}
	return object, err
}

// read returns part of the true object. It takes no lock, so that reads of one
// object run in parallel, and starts again if the object changes under it.
func (s *Store) read(name string, part func(size int64) (offset, length int64)) (Object, error) {
	entry, err := s.stat(name)
	for entry != nil {
		object := Object{*entry, []byte{}}
		if offset, length := part(entry.Bytes); length > 0 {
			object.Data, err = s.backing.Get(context.Background(), name, objstore.Range{Offset: offset, Length: length})
			if err != nil {
				return Object{}, err
			}
		}
		s.writing.await(name) // an overwrite may show its bytes before its entry
		if entry, err = s.stat(name); entry != nil && *entry == object.Entry {
			return object, nil
		}
	}
	if err == nil {
		err = objstore.ErrNotFound
	}
	return Object{}, err
}
