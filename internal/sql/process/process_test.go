package process

import "testing"

func TestKillHangsUpBeforeItInterrupts(t *testing.T) {
	var p *Process
	hungUpFirst := false
	p = New(Connection{}, func() { hungUpFirst = p.Context().Err() == nil })
	p.Kill()
	if !hungUpFirst || p.Context().Err() == nil {
		t.Error("a killed statement could still answer, or was not stopped")
	}
}
