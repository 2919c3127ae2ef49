package version

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ErrIncompatible means that two builds, or a build and a store, cannot work together. Trying again does not help.
var ErrIncompatible = errors.New("incompatible versions")

// ErrOlderNode refuses a finalisation while a node that is too old for it may be running. It passes once that is known to be gone.
var ErrOlderNode = errors.New("a node of an older build may still be running")

// Range is the cluster versions at which one build can serve.
type Range struct{ Oldest, Latest Cluster }

// Supported is the Range of this build.
var Supported = Range{OldestServed, Latest}

// A process's name holds its Range, as in "NAME.v1-3@ADDRESS". Names are already in
// etcd, in every greeting, in claims and in the system database's list of readers, and
// release 0.1.0 passes them on untouched. So a node knows what a peer supports before
// it connects, and even when that peer is paused or dead.
const tagPrefix = ".v"

// Tag returns the suffix that puts r in the name of a process.
func (r Range) Tag() string { return fmt.Sprintf("%s%d-%d", tagPrefix, r.Oldest, r.Latest) }

// RangeOf returns the Range in the name of a process. Release 0.1.0 put none there.
func RangeOf(process string) Range {
	name, _, _ := strings.Cut(process, "@")
	_, tag, _ := strings.Cut(name, tagPrefix)
	from, to, _ := strings.Cut(tag, "-")
	oldest, _ := strconv.Atoi(from)
	latest, _ := strconv.Atoi(to)
	return Range{max(Cluster(oldest), Initial), max(Cluster(latest), Initial)}
}

func (r Range) String() string {
	if r.Oldest == r.Latest {
		return fmt.Sprintf("cluster version %d", r.Latest)
	}
	return fmt.Sprintf("cluster versions %d to %d", r.Oldest, r.Latest)
}

// CheckStore returns an ErrIncompatible, for the operator of a node with this Range, if a store at c is too new for it to read.
func (r Range) CheckStore(c Cluster) error {
	if c > r.Latest {
		return fmt.Errorf("%w: the store has been upgraded to cluster version %d, and this build of Varve supports only %v; "+
			"the store is intact, but needs a newer build", ErrIncompatible, c, r)
	}
	return nil
}

// CheckServes is CheckStore that also refuses a store which has yet to be migrated.
func (r Range) CheckServes(c Cluster) error {
	if c < r.Oldest {
		return fmt.Errorf("%w: the store is at cluster version %d, and this build of Varve serves only %v. The store is intact. "+
			`To migrate it, stop every node, start this build with the same --retention and with --migrate, and then run "varve upgrade". `+
			"That cannot be undone: see docs/upgrading.md", ErrIncompatible, c, r)
	}
	return r.CheckStore(c)
}

// CheckPeer returns an ErrIncompatible if the peer is older than the previous release, or no cluster version suits both builds.
func (r Range) CheckPeer(peer Range) error {
	if peer.Latest < Previous || max(r.Oldest, peer.Oldest) > min(r.Latest, peer.Latest) {
		return fmt.Errorf("%w: its build supports %v, and this one %v; "+
			"a node joins only beside its own release or the one before, so stop the older nodes first: see docs/upgrading.md", ErrIncompatible, peer, r)
	}
	return nil
}
