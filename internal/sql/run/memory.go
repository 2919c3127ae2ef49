package run

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/output"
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
	txnBytes      int64 // of the open transaction
	remainsBytes  int64 // of what its variables were before it, which a replay starts from, and of the last warnings
	preparedBytes int64 // of statements that were prepared through the protocol
}

func (m *memoryAccount) workFor(client sql.Client, database string) {
	tenant := workmem.Tenant{User: client.User, Database: database}
	m.WorkFor(tenant)
	m.reply.WorkFor(tenant)
}

func (m *memoryAccount) keepTransaction(bytes int64) {
	m.Keep(bytes - m.txnBytes)
	m.txnBytes = bytes
}

// implicitLocksInWorkBytes is how many transactions can fill working memory with locks that they could do without.
const implicitLocksInWorkBytes = 16

// afford waits until the session may keep all that its transaction holds. askerBytes is what the txn.Txn
// that is about to grow holds, which may be an auxiliary one.
func (tx *txnManager) afford(ctx context.Context, askerBytes int64) error {
	tx.memory.keepTransaction(max(askerBytes, tx.heldBytes()))
	return tx.memory.Hold(ctx, 0)
}

// heldBytes estimates the memory of the transaction's writes, locks, reads and savepoints.
func (tx *transaction) heldBytes() (bytes int64) {
	if tx.main != nil {
		bytes = tx.main.HeldBytes()
	}
	if tx.temporary != nil {
		bytes += tx.temporary.HeldBytes()
	}
	if len(tx.savepoints) == 0 {
		return bytes
	}
	last := tx.savepoints[len(tx.savepoints)-1]
	if last.point.in != nil {
		bytes += last.point.in.PinnedBytes(last.point.at)
	}
	return bytes + last.point.temporary.PinnedBytes() + last.earlierBytes + savepointBytes*int64(len(tx.savepoints))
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
func (s *Local) FinishStatement() {
	*s.run = idle // which has the statement's text, tree and arguments
	s.request, s.out = Request{}, output.Buffer{}
	if s.timed.shared != nil {
		s.timed.shared.ApplyOpts(sql.WithQuery(""))
	}
	s.memory.keepTransaction(s.tx.heldBytes())
	const warningBytes = 256
	remains := s.tx.log.variableBytes + warningBytes*int64(s.state.WarningCount())
	s.memory.Keep(remains - s.memory.remainsBytes)
	s.memory.remainsBytes = remains
	s.parser.FinishStatement()
	s.memory.FinishStatement()
	s.DropReply()
}

// NoteMessage counts a client's message until FinishStatement, since small ones are in no budget.
func (s *Session) NoteMessage(bytes int) {
	const copies = 4 // on its way to a row
	s.memory.NoteUnasked(copies * int64(bytes))
}

// Hold implements storage.Session.
func (s *host) Hold(ctx context.Context, bytes int64) error { return s.memory.Hold(ctx, bytes) }

// Unhold implements storage.Session.
func (s *host) Unhold(bytes int64) { s.memory.Release(bytes) }

// HoldSpare implements storage.Session. It takes too little to make the session worth evicting.
func (s *host) HoldSpare(most int64) int64 {
	const uncharged = 512 << 10
	if bytes := min(most, s.engine.workMemory.Bytes()/20); s.memory.TryHold(bytes) {
		return bytes
	}
	return uncharged
}

// Pass implements row.Meter.
func (s *host) Pass(ctx context.Context, bytes int64) error { return s.memory.Pass(ctx, bytes) }

// AdmitReply waits for room for what another node has answered. An interrupted statement is still
// answered, so KILL QUERY does not end the wait. A small reply never waits, as it may report a commit.
//
// Replies have a budget of their own, and a session has none of it while it waits for more, or for the other node. So those
// who have it wait only for their clients. Working memory would not do: two nodes may each have filled it with results for the other.
func (s *Local) AdmitReply(bytes int) error {
	s.DropReply()
	if bytes <= quota.FreePacketBytes {
		return nil
	}
	return s.memory.reply.Pass(s.process.Context(), int64(bytes))
}

// DropReply gives back what AdmitReply took.
func (s *Local) DropReply() { s.memory.reply.FinishStatement() }

// Sender says whom the session's next large packet is charged to, as far as this node knows what it holds.
func (s *Local) Sender() quota.Sender {
	client := s.process.Client
	sender := quota.Sender{Account: client.User + "@" + client.Address, Database: system.Fold(s.state.GetCurrentDatabase())}
	switch {
	case s.locks.HoldsUpOthers():
		sender.Holding = quota.HoldsSessionLocks
	case s.tx.main != nil:
		sender.Holding = quota.HoldsTransaction
	}
	return sender
}
