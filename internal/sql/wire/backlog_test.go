package wire_test

import (
	"fmt"
	"testing"

	"github.com/varvedb/varve/internal/sql/wire"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// The later clients' replies go through the outbox.
func TestEachClientOfABacklogGetsItsOwnRepliesBeforeItIsDisconnected(t *testing.T) {
	r := newRig(t, wire.Config{})
	clients := make([]*rawClient, 100)
	for i := range clients {
		clients[i] = r.dialRaw()
	}
	callNext, relieve := quota.Saturate(r.engine.Shares())
	defer relieve()
	for i, c := range clients {
		c.Write(queryPackets(fmt.Sprint("select ", i%10)))
	}
	eventually(t, "all are waiting", func() bool { return r.engine.Shares().Stats().Waiting == len(clients) })
	for range clients {
		callNext()
	}
	for i, c := range clients {
		c.expectReplies(fmt.Sprintf("[%d]", i%10), "select")
		c.expectAhead("ok", "commit release")
		if reply := c.read(); reply != nil {
			t.Errorf("after its last reply a client got %q", reply)
		}
	}
}
