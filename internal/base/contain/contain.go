// Package contain runs work for a client, so that a panic in it fails that work and not every tenant of the node.
// Each goroutine that serves a statement belongs to a Group, or does its work in Run.
//
// Invariant: a panic that may have left shared state half changed is never caught. It ends the process: see shared.go.
package contain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"

	"golang.org/x/sync/errgroup"
)

// ErrPanicked means that work met a bug, which has been logged with its stack.
var ErrPanicked = errors.New("a bug in Varve")

// Run calls work, and returns its panic as an ErrPanicked.
func Run(work func() error) (err error) {
	defer Catch(&err)
	return work()
}

// Catch, when deferred, does for the rest of a function what Run does for its work.
func Catch(err *error) {
	bug := recover()
	if bug == nil {
		return
	}
	if damagesSharedState(unwound()) {
		// On this goroutine, the panic would first run its callers' cleanup, which may wait for ever for a mutex that it has left locked.
		go crash(bug, debug.Stack())
		select {}
	}
	slog.Error("work for a client panicked", "panic", bug, "stack", string(debug.Stack()))
	*err = fmt.Errorf("%w: %v", ErrPanicked, bug)
}

func crash(bug any, stack []byte) { panic(fmt.Sprintf("%v [in shared state]\n%s", bug, stack)) }

// Group is an errgroup.Group whose goroutines do their work in Run.
type Group struct{ members *errgroup.Group }

// WithContext returns a Group, and a context that ends at its first error, or when Wait returns.
func WithContext(ctx context.Context) (*Group, context.Context) {
	members, ctx := errgroup.WithContext(ctx)
	return &Group{members}, ctx
}

// NewGroup returns a Group whose members go on when one fails.
func NewGroup() *Group { return &Group{new(errgroup.Group)} }

// SetLimit makes Go wait while so many members are running.
func (g *Group) SetLimit(members int) { g.members.SetLimit(members) }

// Go starts a member.
func (g *Group) Go(work func() error) { g.members.Go(func() error { return Run(work) }) }

// Wait returns the first error, once every member has ended.
func (g *Group) Wait() error { return g.members.Wait() }
