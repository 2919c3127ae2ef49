package session

import (
	"context"

	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/quota"
	"github.com/varvedb/varve/internal/tenant/system"
)

// memoryAccount is a session's account with the node's memory budget. The session estimates what it holds
// wherever that can grow, and asks first. What escapes the estimates is left to Engine.Shed.
type memoryAccount struct {
	*workmem.Account
	reply *workmem.Account // for the one frame from another node that the client has yet to be sent

	// The Account has been told that these outlast the statement.
	writeBytes    int64 // of the open transaction
	oldValueBytes int64 // of what its variables were before it, which a replay starts from
	preparedBytes int64 // of statements that were prepared through the protocol
}

func (m *memoryAccount) keepWrites(bytes int64) {
	m.Keep(bytes - m.writeBytes)
	m.writeBytes = bytes
}

// affordWrites waits until the transaction may hold so many bytes of writes in all.
func (m *memoryAccount) affordWrites(ctx context.Context, bytes int64) error {
	m.keepWrites(bytes)
	return m.Hold(ctx, 0)
}

func (m *memoryAccount) keepPrepared(ctx context.Context, bytes int64) error {
	if err := m.Afford(ctx, max(0, bytes-m.preparedBytes)); err != nil {
		return err
	}
	m.Keep(bytes - m.preparedBytes)
	m.preparedBytes = bytes
	return nil
}

// KeepPrepared waits until the session may keep so many bytes of prepared statements and their cursors in all.
func (s *Session) KeepPrepared(bytes int64) error {
	return s.memory.keepPrepared(s.process.Context(), bytes)
}

// KeepFewerPrepared lowers the figure that was last given to KeepPrepared, without waiting.
func (s *Session) KeepFewerPrepared(bytes int64) {
	bytes = min(bytes, s.memory.preparedBytes)
	s.memory.Keep(bytes - s.memory.preparedBytes)
	s.memory.preparedBytes = bytes
}

// FinishStatement gives back the memory of the last statement. Call it when its result has been sent.
func (s *Session) FinishStatement() {
	*s.run = execution{} // which has the statement's text, tree and arguments
	var writes int64
	if s.tx.main != nil {
		writes = s.tx.main.HeldBytes()
	}
	s.memory.keepWrites(writes)
	s.memory.Keep(s.tx.log.variableBytes - s.memory.oldValueBytes)
	s.memory.oldValueBytes = s.tx.log.variableBytes
	s.parser.used, s.parser.described = nil, nil
	s.memory.FinishStatement()
	s.dropReply()
}

// Pass implements row.Meter.
func (s *Session) Pass(ctx context.Context, bytes int64) error { return s.memory.Pass(ctx, bytes) }

// admitReply waits for room for what another node has answered. An interrupted statement is still
// answered, so KILL QUERY does not end the wait. A small reply never waits, as it may report a commit.
//
// Replies have a budget of their own, and a session has none of it while it waits for more, or for the other node. So those
// who have it wait only for their clients. Working memory would not do: two nodes may each have filled it with results for the other.
func (s *Session) admitReply(bytes int) error {
	s.dropReply()
	if bytes <= quota.FreePacketBytes {
		return nil
	}
	return s.memory.reply.Pass(s.process.Context(), int64(bytes))
}

// dropReply gives back what admitReply took.
func (s *Session) dropReply() { s.memory.reply.FinishStatement() }

// Sender says whom the session's next large packet is charged to.
func (s *Session) Sender() quota.Sender {
	client := s.process.Client
	sender := quota.Sender{Account: client.User + "@" + client.Address, Database: system.Fold(s.GetCurrentDatabase())}
	switch {
	case s.locks.tables != nil || s.locks.named.HoldsAny() || len(s.locks.global) > 0 || s.router.remote.holdsLocks():
		sender.Holding = quota.HoldsSessionLocks
	case s.tx.main != nil || s.router.inRemoteTransaction():
		sender.Holding = quota.HoldsTransaction
	}
	return sender
}

// AwaitMemory calls wait, which gets memory for the next statement. If that
// stalls, the open transaction does not keep others waiting for its rows.
func (s *Session) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	switch {
	case s.router.inRemoteTransaction():
		return s.router.remote.link.AwaitMemory(ctx, wait)
	case s.tx.main != nil:
		return s.tx.main.AwaitMemory(ctx, wait)
	}
	return wait(ctx)
}
