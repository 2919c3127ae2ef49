package session

import (
	"context"

	"github.com/varvedb/varve/internal/txn"
)

// PinLocks is what a commit calls just before its append.
func (s *Session) PinLocks(ctx context.Context) (txn.Permit, error) { return s.pinLocks(ctx) }

// CutLink breaks the session's link to the node that runs its statements.
func (s *Session) CutLink() { s.router.remote.link.Close() }
