// Package lockclaim decides who may have a name of GET_LOCK. Two sessions exclude each other if their accounts share
// a database. That relation is not transitive, so no key gives it. Instead a session claims the name from the arbiter,
// which is the owner of the system database, before it takes the lock at its home. journal/named-lock-scope.md has the options.
//
// Invariants:
//   - No two claims on a name are held at once if their scopes overlap, unless they are one client's.
//   - A claim is a lease. Its node relies on it for db.Grace from when it asked, and the arbiter keeps it for longer.
//   - The arbiter grants and tells nothing about a database that it has delegated.
//   - A new arbiter grants and tells nothing for db.Grace, in which the holders' nodes state their claims again.
package lockclaim

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/txn/lock"
)

// Scope is what a session's lock could guard.
type Scope struct {
	Account   string   // empty in a delegation
	All       bool     `json:",omitempty"` // it can use every database
	Databases []string `json:",omitempty"` // folded and sorted
}

func (s Scope) any() bool { return s.All || len(s.Databases) > 0 }

func (s Scope) overlaps(other Scope) bool {
	if s.Account != "" && s.Account == other.Account || s.All && other.any() || other.All && s.any() {
		return true
	}
	return slices.ContainsFunc(s.Databases, func(name string) bool {
		_, shared := slices.BinarySearch(other.Databases, name)
		return shared
	})
}

// Party is a session on one node.
type Party struct {
	Node  rpc.ID
	Label lock.Label
}

// actsFor reports whether two parties are one client. Two on the same node are not: a cut link has left one of them behind.
func (p Party) actsFor(other Party) bool {
	return p == other || p.Node != other.Node && p.Label.Connection() == other.Label.Connection()
}

// claim is a party's wish for a name, or its right to it.
type claim struct {
	ID    uint64
	Lock  []byte // a name need not be UTF-8
	Scope Scope
	Party Party
	// Delegation says that it is for every name in one database: see delegation.go.
	Delegation bool `json:",omitempty"`
}

func (c *claim) key() string { return Fold(string(c.Lock)) }

// Fold returns the spelling by which names are compared. As in MySQL, case makes no difference.
func Fold(lock string) string {
	if !utf8.ValidString(lock) {
		return lock
	}
	return strings.ToLower(lock)
}
