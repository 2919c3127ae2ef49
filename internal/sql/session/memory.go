package session

import (
	"context"

	"github.com/varvedb/varve/internal/sql/parse"
)

// Go cannot say which goroutine owns which memory. So a session estimates what it
// holds wherever that can grow, and asks the node's budget first. What escapes
// the estimates is left to Shed.

// kept is what a session's account has been told outlasts the statement.
type kept struct {
	writes   int64
	prepared int64 // through the protocol
}

// FinishStatement gives back the memory of the last statement. Call it when its result has been sent.
func (s *Session) FinishStatement() {
	var writes int64
	if s.tx.main != nil {
		writes = s.tx.main.HeldBytes()
	}
	s.keep(&s.kept.writes, writes)
	s.memory.FinishStatement()
}

func (s *Session) keep(was *int64, bytes int64) {
	s.memory.Keep(bytes - *was)
	*was = bytes
}

// KeepPrepared waits until the session may keep so many bytes of prepared statements in all.
func (s *Session) KeepPrepared(bytes int64) error {
	if err := s.memory.Afford(s.process.Context(), max(0, bytes-s.kept.prepared)); err != nil {
		return err
	}
	s.keep(&s.kept.prepared, bytes)
	return nil
}

// affordParsing waits for room for a statement's tree and plan, which can be a hundred times its text.
func (s *Session) affordParsing(ctx context.Context, text string) error {
	return s.memory.Afford(ctx, parse.TreeBytes(text, s.ParserOptions()))
}

func (s *Session) affordWrites(ctx context.Context, bytes int64) error {
	s.keep(&s.kept.writes, bytes)
	return s.memory.Hold(ctx, 0)
}

// Pass implements row.Meter.
func (s *Session) Pass(ctx context.Context, bytes int64) error { return s.memory.Pass(ctx, bytes) }
