package nemesis

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/verify/record"
)

const noCrash = "no crash"

// service keeps one process running, as a supervisor would. Only the nemesis's
// goroutine calls its methods.
type service struct {
	name   string
	launch func(context.Context) (*localcluster.Process, error)
	record *record.Writer

	process atomic.Pointer[localcluster.Process] // nil unless it is ready
	cancel  context.CancelFunc                   // nil unless it is meant to run
	done    chan struct{}
}

// start does not wait, since a node may not be ready until a fault has ended.
func (s *service) start() {
	if s.cancel != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel, s.done = cancel, make(chan struct{})
	go func() {
		defer close(s.done)
		for s.run(ctx); clock.Sleep(ctx, time.Second) == nil; {
			s.run(ctx)
		}
	}()
}

func (s *service) run(ctx context.Context) {
	p, err := s.launch(ctx)
	if err != nil {
		return // it may refuse to start in an outage, but if it never starts, service will not return
	}
	s.process.Store(p)
	select {
	case <-p.Exited():
		s.process.Store(nil)
		s.record.Alarm(noCrash, "at %.3fs, %v", s.record.Now().Seconds(), p.Failure())
	case <-ctx.Done():
	}
}

// end ends the process in the given way.
func (s *service) end(how func(*localcluster.Process)) {
	if s.cancel == nil {
		return
	}
	s.cancel()
	<-s.done
	s.signal(how)
	s.process.Store(nil)
	s.cancel = nil
}

func (s *service) ready() bool { return s.process.Load() != nil }

// signal does nothing to a process that is not ready.
func (s *service) signal(send func(*localcluster.Process)) {
	if p := s.process.Load(); p != nil {
		send(p)
	}
}
