package session

import (
	"time"

	"github.com/varvedb/varve/internal/sql/forward"
)

// A remote session that has locks must live for as long as they do, and its client must not outlive it. Locks in a
// database tie the session to that link. Global locks do not, since a migration tool takes one and then works
// on a database that may be anywhere. So the router parks their link while statements run on other nodes.

// holdsLocks reports whether the other node has any lock of the session's.
func (r *remote) holdsLocks() bool {
	return r.flags.Has(forward.Locking | forward.KeepsGlobalLocks)
}

// takeFlags takes in a reply. From then on the session is killed if the link closes while it has locks.
func (r *remote) takeFlags(flags forward.Flags) {
	r.flags, r.globalLocks = flags, len(r.local.Locks().Global())
	switch {
	case r.holdsLocks() && r.stopKilling == nil:
		r.stopKilling = r.link.AfterClose(r.local.Kill)
		r.link.KeepCurrent(true)
	case !r.holdsLocks() && r.stopKilling != nil:
		r.stopKilling()
		r.stopKilling = nil
		r.link.KeepCurrent(false)
	}
}

func (r *remote) close() {
	if r.stopKilling != nil {
		r.stopKilling()
	}
	if r.link != nil {
		r.stopWatching()
		r.link.Close()
	}
	*r = remote{local: r.local}
}

// leaveLink closes the link, or parks it if the other node has global locks.
func (r *router) leaveLink() {
	switch {
	case !r.remote.holdsLocks():
	case r.remote.flags.Has(forward.Locking), r.parked.link != nil: // only an earlier owner of the system database can be parked already
		r.local.Kill()
	default:
		r.parked, r.remote = r.remote, r.parked
	}
	r.remote.close()
}

// releaseParkedLocks tells the node that has the global locks of any that a statement has released elsewhere.
func (r *router) releaseParkedLocks() {
	s := r.local
	if r.parked.link == nil || r.parked.globalLocks == len(s.Locks().Global()) {
		return
	}
	reply, ok := r.parked.tell(forward.Adopt, s.Locks().Global())
	if !ok {
		s.Kill()
		return
	}
	r.parked.takeFlags(reply.State.Flags)
	if !r.parked.holdsLocks() {
		r.parked.close()
	}
}

// tell has a remote session drop its transaction, its current database, and all global locks but some.
func (r *remote) tell(op forward.Op, globalLocks []string) (reply forward.Reply, ok bool) {
	request := forward.Request{Op: op, State: &forward.State{}}
	request.State.SetGlobalLocks(globalLocks)
	reply, err := r.link.Run(r.local.Process().Context(), &request, forward.Client{})
	return reply, err == nil && reply.Err == nil
}

// releaseLimit is how long a session that is being reset waits for another node to release its locks.
const releaseLimit = 5 * time.Second

// release returns once a remote session has no transaction and no lock, or its node has failed
// to answer. Closing the link would release them too, but nothing says when that has happened.
func (r *remote) release() {
	if !r.holdsLocks() && !r.Bound() {
		return
	}
	if r.stopKilling != nil {
		r.stopKilling()
	}
	defer time.AfterFunc(releaseLimit, r.link.Close).Stop()
	r.tell(forward.Release, nil)
}
