package db

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/wal"
)

const (
	// askPatience is how long reads wait for their index, and for the log up to it, before they go to the owner.
	askPatience = 2 * time.Second
	// The reads that arrive while a question is open share the next. That is sent after askAgainAfter
	// at the latest, or they would wait for the store twice when the owner has to.
	askAgainAfter = 2 * time.Millisecond
)

// Replica reads what a Standby has, as strictly serializably as the owner would. Each snapshot
// waits for a read index that was asked for after it was wanted, and is of exactly that commit. Whatever it
// cannot do fails with a *base.Elsewhere. It is safe for concurrent use, and its snapshots outlast it.
type Replica struct {
	env    *Env
	log    wal.Log
	wanted signal // there is a round to ask for
	done   chan struct{}
	last   atomic.Pointer[round] // that was answered
	stats  struct{ reads, passed, questions atomic.Uint64 }

	askLease LeaseAsker
	lease    atomic.Pointer[lentLease]

	current *version // belongs to followLoop; nil unless the standby's present memtable has been read

	mu       sync.Mutex
	linked   bool
	ready    bool // it is linked, and has kept up
	resend   bool
	from     ledger.Number
	versions []*version // that may have readers
	next     *round     // which has yet to be asked for
	asked    []*round   // in order
}

// round is the reads that share a question.
type round struct {
	number uint64
	reads  int
	sent   clock.Instant
	timer  *time.Timer
	done   chan struct{}
	// These are set before done is closed, unless the reads must go to the owner.
	version *version
	seq     base.Seq
}

// Snapshot returns a state that has every commit which was acknowledged, or shown to anybody, before the call.
// It expires if the node needs its memory.
func (r *Replica) Snapshot(ctx context.Context) (*Snapshot, error) {
	for joined := r.join(); joined != nil; joined = r.join() { // again only if a checkpoint has just replaced its version
		<-joined.done // within askPatience. A select on ctx too took 3% of a lookup's processor time.
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if joined.version == nil {
			break
		} else if joined.version.tryRef() {
			r.stats.reads.Add(1)
			return &Snapshot{version: joined.version, seq: joined.seq}, nil
		}
	}
	r.stats.passed.Add(1)
	return nil, &base.Elsewhere{DB: r.ID()}
}

// Recent returns the state that was last read, without asking. It is for estimates.
func (r *Replica) Recent() (*Snapshot, error) {
	if last := r.last.Load(); last != nil && last.version.tryRef() {
		return &Snapshot{version: last.version, seq: last.seq}, nil
	}
	return nil, base.ErrSnapshotExpired
}

// join returns a round whose question has yet to be sent, or nil if none can be.
func (r *Replica) join() *round {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.ready {
		return nil
	}
	if r.next == nil {
		r.next = &round{done: make(chan struct{}), timer: time.AfterFunc(askPatience, r.losePatience)}
		r.wanted.notify()
	}
	r.next.reads++
	return r.next
}

// ask sends the question of the next round, and returns when another may be sent.
func (r *Replica) ask(link Link) error {
	r.mu.Lock()
	asked := r.next
	if asked == nil {
		r.mu.Unlock()
		return nil
	}
	asked.number, asked.sent = r.stats.questions.Add(1), r.env.Clock.Now()
	r.next, r.asked = nil, append(r.asked, asked)
	q := question{Number: asked.number, Reads: asked.reads}
	r.mu.Unlock()
	if err := link.SendJSON(q); err != nil {
		return err
	}
	select {
	case <-asked.done:
	case <-time.After(askAgainAfter):
	}
	return nil
}

// take follows the standby's attempt to apply an update to from.
func (r *Replica) take(u *update, from *replayer, applied, resend bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.from, r.resend = from.tree.Number, resend
	r.setReadyLocked(r.linked && applied)
	for len(r.asked) > 0 && r.asked[0].number <= u.Answers { // the answer to a later question serves as well
		answered := r.asked[0]
		r.asked = slices.Delete(r.asked, 0, 1)
		if u.Index != nil && from.has(*u.Index) {
			answered.version, answered.seq = r.publishLocked(from), u.Index.Seq
			r.last.Store(answered)
			r.noteLease(answered.sent, u.Lease)
		}
		answered.end()
	}
}

func (r *replayer) has(index readIndex) bool {
	return r.checkpoint.Seq <= index.Seq && index.Seq <= r.last.Seq && index.Ingested <= r.tree.Number
}

func (r *round) end() {
	r.timer.Stop()
	close(r.done)
}

func (r *Replica) setLinked(linked bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.linked = linked
	r.setReadyLocked(false)
}

func (r *Replica) losePatience() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.setReadyLocked(false)
}

func (r *Replica) setReadyLocked(ready bool) {
	r.ready = ready
	if ready {
		return
	}
	for _, waiting := range append(r.asked, r.next) {
		if waiting != nil {
			waiting.end()
		}
	}
	r.asked, r.next = nil, nil
}

// shows reports whether v, which may be nil, is made of what r has now.
func (v *version) shows(r *replayer) bool {
	return v != nil && v.checkpoint.Number == r.tree.Number && v.layers.Load().active == r.table
}

func (r *Replica) publishLocked(from *replayer) *version {
	if !r.current.shows(from) {
		r.retire()
		r.current = &version{replica: r, hits: new(memtableHits), checkpoint: from.tree}
		r.current.layers.Store(&layers{active: from.table, tree: from.tree.Keys(from.pages)})
		r.current.refs.Store(1)
		r.versions = append(r.versions, r.current)
	}
	return r.current
}

// retire leaves the current version, if there is one, to its readers.
func (r *Replica) retire() {
	if v := r.current; v != nil {
		r.current = nil
		v.unref()
		r.env.supersede(v, math.MaxUint64)
	}
}

func (r *Replica) needs() *needs {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := &needs{From: r.from, Resend: r.resend}
	r.versions = slices.DeleteFunc(r.versions, func(v *version) bool { return v.layers.Load() == nil })
	for _, v := range r.versions {
		n.Reading = append(n.Reading, v.checkpoint.Number)
	}
	return n
}

// passOn leaves it to the owner to say that an object is corrupt. One that is missing may have been
// collected while nothing held it, as between two owners. Nor can a replica rebuild an expired snapshot, as that writes packs.
func (r *Replica) passOn(err error) error {
	if base.IsCorruption(err) || err == base.ErrSnapshotExpired {
		return fmt.Errorf("%w: %v", &base.Elsewhere{DB: r.ID()}, err)
	}
	return err
}

// ReadChunks returns a part of a large value of a snapshot.
func (r *Replica) ReadChunks(ctx context.Context, ref base.BlobRef, chunks base.Chunks) ([]byte, error) {
	data, err := r.log.Blobs.ReadChunks(ctx, ref, chunks)
	return data, r.passOn(err)
}

// Visible is DB.Visible for the replica's snapshots, which have no other commits.
func (r *Replica) Visible() base.Seq { return math.MaxUint64 }

// ID returns the database's ID.
func (r *Replica) ID() base.DatabaseID { return r.log.Lineage.DB }

// Ancestors is DB.Ancestors.
func (r *Replica) Ancestors() []base.DatabaseID { return ancestorsIn(r.log) }

// Active is DB.Active.
func (r *Replica) Active(c clusterversion.Cluster) bool { return r.env.ClusterVersion(r.ID()) >= c }

// Wall returns the node's time of day.
func (r *Replica) Wall() time.Time { return r.env.Clock.Wall() }

// Done is closed once the standby has been closed or promoted.
func (r *Replica) Done() <-chan struct{} { return r.done }

// Err returns base.ErrClosed after Done.
func (r *Replica) Err() error {
	select {
	case <-r.done:
		return base.ErrClosed
	default:
		return nil
	}
}

// ReplicaStats counts what a Replica has done.
type ReplicaStats struct {
	Ready bool
	// Reads are the snapshots that it has taken, and Passed those that it has left to the owner.
	Reads, Passed, Questions uint64
}

// Stats returns the current counts.
func (r *Replica) Stats() ReplicaStats {
	r.mu.Lock()
	defer r.mu.Unlock()
	return ReplicaStats{r.ready, r.stats.reads.Load(), r.stats.passed.Load(), r.stats.questions.Load()}
}
