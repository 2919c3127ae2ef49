package db

import (
	"context"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

// This is the owner's end of a standby's stream. It sends the manifests and the durable log, and answers questions
// with read indexes, as in Raft. It only reads what commits leave behind, so a slow standby holds none of them up.
//
// Invariants:
//   - Only durable records are sent, since a successor gives the numbers of the others to new commits.
//   - A read index covers every commit that was due when its question arrived. It is sent
//     only when those are visible, and the lease has been checked since the question arrived.
//   - A checkpoint is held against the collector from before it is sent, until the standby has done with it.
//
// journal/replicas.md has the other designs.

const (
	// streamEvery is the longest time between two updates. A log at full pace goes on by a third
	// of its window meanwhile, so a successor's first seals usually find its end.
	streamEvery = 100 * time.Millisecond
	// maxQuestions is how many may wait for their commits to be visible.
	maxQuestions = int(askPatience / askAgainAfter)
)

// A Link carries messages, in order, between an owner and one standby. One goroutine may send while another receives.
type Link interface {
	SendJSON(any) error
	ReceiveJSON(any) error
	// Close ends those calls, at both ends.
	Close()
}

// question is a standby's message.
type question struct {
	// Number, unless it is zero, asks for a read index on behalf of so many Reads.
	Number uint64 `json:",omitzero"`
	Reads  int    `json:",omitzero"`
	Needs  *needs `json:",omitzero"`
}

// needs is what a standby tells of itself now and then.
type needs struct {
	// It has readers of the checkpoints in Reading, and may come to have some of any from From on.
	Reading []ledger.Number
	From    ledger.Number
	// Resend asks for all the log that is in no archive, as it has missed some.
	Resend bool
}

// update is an owner's message.
type update struct {
	Position
	// Streams says that the other fields count. They are sent only once the standby has told its
	// needs. Release 0.2.0 sends and reads only the Position, and its standbys get the log from the store.
	Streams     bool     `json:",omitzero"`
	NewManifest []byte   `json:",omitzero"`
	Log         []byte   `json:",omitzero"` // in the form of an archive
	Sent        base.Seq // the last record that this update or an earlier one has had
	// Answers is the number of a question. If there is no Index, its reads must go to the owner.
	Answers uint64     `json:",omitzero"`
	Index   *readIndex `json:",omitzero"`
	// Lease is for how long, from that question, the owner's lease holds.
	Lease time.Duration `json:",omitzero"`
}

// readIndex is the state that a read must see.
type readIndex struct {
	Seq base.Seq
	// Ingested is the last checkpoint with pages that are not in the log.
	Ingested ledger.Number `json:",omitzero"`
}

// An Indexer returns the last commit that some reads which have begun must not miss. If allowed
// later reports false, no state from then until that call may be read without the owner.
type Indexer func(reads int) (due base.Seq, allowed func() bool)

// ServeStandby streams to one standby until the link fails, ctx ends or the database stops.
func (d *DB) ServeStandby(ctx context.Context, link Link, index Indexer) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, link.Close)
	heard := make(chan heardQuestion, maxQuestions)
	group.Go(func() error {
		for {
			var q heardQuestion
			if err := link.ReceiveJSON(&q.question); err != nil {
				return err
			}
			if q.Number != 0 {
				q.due, q.allowed = index(q.Reads)
			}
			select {
			case heard <- q:
			case <-ctx.Done():
				return nil
			}
		}
	})
	group.Go(func() error {
		s := &stream{db: d, held: map[ledger.Number]func(){}}
		defer s.release(needs{From: math.MaxUint64})
		return s.run(ctx, link, heard)
	})
	return group.Wait()
}

type heardQuestion struct {
	question
	due     base.Seq
	allowed func() bool
}

// stream is what an owner remembers of one standby.
type stream struct {
	db       *DB
	sent     base.Seq
	manifest uint64
	held     map[ledger.Number]func() // each releases its checkpoint
}

func (s *stream) run(ctx context.Context, link Link, heard <-chan heardQuestion) error {
	tick := time.NewTicker(streamEvery)
	defer tick.Stop()
	for q := (heardQuestion{}); s.db.Err() == nil; {
		u, err := s.answer(ctx, q)
		if err == nil {
			err = link.SendJSON(u)
		}
		if err != nil {
			return err
		}
		select {
		case q = <-heard:
		case <-tick.C:
			q = heardQuestion{}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return s.db.Err()
}

// answer returns the next update. The question may be the zero one.
func (s *stream) answer(ctx context.Context, q heardQuestion) (u update, _ error) {
	var lease time.Duration
	if q.Needs != nil {
		s.meet(*q.Needs)
	}
	if len(s.held) == 0 {
		return update{Position: s.db.Position()}, nil
	}
	if q.Number != 0 {
		s.db.writer.NoteReplicaRead()
		if err := s.db.Confirm(ctx, q.due); err != nil {
			return u, err
		}
		lease = s.db.LeaseLeft()
	}
	log := s.db.writer.Unmerged()
	m := s.holdCurrent() // in this order, as a manifest has a group before the writer drops it
	u = update{Position: s.db.positionAt(m, log), Streams: true, Answers: q.Number, Lease: lease}
	if m.Number != s.manifest {
		u.NewManifest, s.manifest = m.Encode(), m.Number
	}
	groups := log.Groups
	if groups = groups[sort.Search(len(groups), func(i int) bool { return groups[i].First > s.sent }):]; len(groups) > 0 {
		u.Log, s.sent = wal.EncodeArchive(groups), groups[len(groups)-1].Last().Seq
	}
	u.Sent = s.sent
	if q.Number != 0 && q.allowed() {
		u.Index = &readIndex{Seq: max(q.due, m.Checkpoint.Commit.Seq), Ingested: m.Checkpoint.Ingested}
	}
	return u, nil
}

// holdCurrent returns a manifest that was still the last when its checkpoint was held. So any
// Maintain that finds a part of that checkpoint dead also finds the hold.
func (s *stream) holdCurrent() *manifest.Manifest {
	for {
		m := s.db.chain.Current()
		s.hold(m.Checkpoint.Number)
		if m == s.db.chain.Current() {
			return m
		}
	}
}

// hold keeps a checkpoint's pages, and the blobs of it and of all later commits.
func (s *stream) hold(n ledger.Number) {
	if s.held[n] == nil {
		s.held[n] = s.db.holds.add(manifest.Hold{Checkpoint: n, Through: math.MaxUint64})
	}
}

// meet may be too late for a reader that began under an earlier stream. That reader then finds an object missing, and fails.
func (s *stream) meet(n needs) {
	for _, checkpoint := range append(n.Reading, n.From) {
		s.hold(checkpoint)
	}
	s.release(n)
	if n.Resend {
		s.sent = 0
	}
}

func (s *stream) release(n needs) {
	maps.DeleteFunc(s.held, func(checkpoint ledger.Number, release func()) bool {
		unneeded := checkpoint < n.From && !slices.Contains(n.Reading, checkpoint)
		if unneeded {
			release()
		}
		return unneeded
	})
}
