package session

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// Go cannot say which goroutine owns which memory. So a session estimates what it
// holds wherever that can grow, and asks the node's budget first. What escapes
// the estimates is left to Shed.

// kept is what a session's account has been told outlasts the statement.
type kept struct {
	writes    int64
	prepared  int64              // through the protocol
	variables map[variable]int64 // statements from PREPARE too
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

func (s *Session) keepVariable(x variable, bytes int64) {
	const entryBytes = 256
	was := s.kept.variables[x]
	s.keep(&was, entryBytes+int64(len(x.name))+bytes)
	if s.kept.variables == nil {
		s.kept.variables = map[variable]int64{}
	}
	s.kept.variables[x] = was
}

// KeepPrepared waits until the session may keep so many bytes of prepared statements in all.
func (s *Session) KeepPrepared(bytes int64) error {
	if err := s.afford(s.process.life, max(0, bytes-s.kept.prepared)); err != nil {
		return err
	}
	s.keep(&s.kept.prepared, bytes)
	return nil
}

// afford waits for room for something that needs no counting once it exists.
func (s *Session) afford(ctx context.Context, bytes int64) error {
	err := s.memory.Hold(ctx, bytes)
	if err == nil {
		s.memory.Release(bytes)
	}
	return err
}

// affordParsing waits for room for a statement's tree and plan, which can be a hundred times its text.
func (s *Session) affordParsing(ctx context.Context, text string) error {
	return s.afford(ctx, parse.TreeBytes(text, s.ParserOptions()))
}

func (s *Session) affordWrites(ctx context.Context, bytes int64) error {
	s.keep(&s.kept.writes, bytes)
	return s.memory.Hold(ctx, 0)
}

// Pass implements row.Meter.
func (s *Session) Pass(ctx context.Context, bytes int64) error { return s.memory.Pass(ctx, bytes) }

// evict fails the running statement. With none to fail, or if that has not
// helped, only hanging up frees the memory.
func (s *Session) evict(again bool) {
	_, running := s.RunningSince()
	s.engine.log.Warn("out of working memory", "connection", s.conn.ID, "user", s.process.client.User, "disconnected", again || !running)
	if running && !again {
		s.interrupt(workmem.ErrExhausted)
	} else {
		s.Kill()
	}
}

// Shed is the last resort when the process is running out of memory. It evicts
// the largest session by the estimates. If they blame nobody, it fails the
// statement that has run longest without sending a row.
func (e *Engine) Shed() {
	if e.workMemory.Shed() {
		return
	}
	var suspect *Session
	oldest := time.Now().Add(-time.Second / 2)
	for _, s := range e.sessions.Range {
		if since, ok := s.(*Session).process.silentSince(); ok && since.Before(oldest) {
			suspect, oldest = s.(*Session), since
		}
	}
	if suspect != nil {
		suspect.evict(false)
	}
}
