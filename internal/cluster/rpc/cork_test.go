package rpc

import (
	"net"
	"slices"
	"testing"
)

type observedSocket struct {
	net.Conn
	onWrite func(string)
}

func (s observedSocket) Write(p []byte) (int, error) {
	s.onWrite(string(p))
	return len(p), nil
}

func TestGatheredRecordsLeaveTogetherAndNoneOvertakesThem(t *testing.T) {
	var writes []string
	c := new(corkable)
	c.Conn = observedSocket{onWrite: func(data string) {
		if data == "ab" {
			c.Write([]byte("alert"))
		}
		writes = append(writes, data)
	}}
	c.cork()
	c.Write([]byte("a"))
	c.Write([]byte("b"))
	c.uncork()
	c.Write([]byte("c"))
	if !slices.Equal(writes, []string{"ab", "alert", "c"}) {
		t.Errorf("got %q", writes)
	}
}
