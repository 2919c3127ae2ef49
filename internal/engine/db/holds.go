package db

import (
	"context"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/engine/manifest"
)

// holdSet has the parts of history that readers in this process need, such as restores, AS OF
// queries and jobs. Garbage collection spares them. Unlike pins, they end with the process.
type holdSet struct {
	// choosing is held from reading a manifest until a hold is taken on part of
	// its history, so that garbage collection cannot look in between.
	choosing chan struct{}

	mu    sync.Mutex
	holds []*manifest.Hold
}

func newHoldSet() *holdSet { return &holdSet{choosing: make(chan struct{}, 1)} }

func (s *holdSet) whileChoosing(ctx context.Context, work func() error) error {
	select {
	case s.choosing <- struct{}{}:
		defer func() { <-s.choosing }()
		return work()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *holdSet) add(h manifest.Hold) (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holds = append(s.holds, &h)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.holds = slices.DeleteFunc(s.holds, func(held *manifest.Hold) bool { return held == &h })
	}
}

func (s *holdSet) all() (holds []manifest.Hold) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.holds {
		holds = append(holds, *h)
	}
	return holds
}
