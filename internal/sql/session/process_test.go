package session

import (
	"context"
	"testing"
)

func TestKillHangsUpBeforeItInterrupts(t *testing.T) {
	s := new(Session)
	s.process.life, s.process.end = context.WithCancel(t.Context())
	hungUpFirst := false
	s.conn.Close = func() { hungUpFirst = s.process.life.Err() == nil }
	s.Kill()
	if !hungUpFirst || s.process.life.Err() == nil {
		t.Error("a killed statement could still answer, or was not stopped")
	}
}
