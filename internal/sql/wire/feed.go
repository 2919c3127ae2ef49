package wire

import (
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/feed"
)

// dumpFeed returns a command that streams the binary log.
func dumpFeed(parse func([]byte) (feed.Request, error)) func(*client, []byte) error {
	return func(c *client, arguments []byte) error {
		req, err := parse(arguments)
		if err == nil {
			c.release()
			err = c.session.Load().DumpFeed(req, follower{c})
		}
		if err == nil {
			c.endRows(0, 0)
		}
		return err
	}
}

// follower implements feed.Client.
type follower struct{ *client }

// Send copies a packet at a time, as an event may have hundreds of megabytes.
func (f follower) Send(e binlog.Event) {
	out := append(f.beginPacket(), mysql.OKPacket)
	for room := mysql.MaxPacketSize - 1; len(e) >= room; room = mysql.MaxPacketSize {
		out, e = append(out, e[:room]...), e[room:]
		f.putHeader(out[len(f.out):], mysql.MaxPacketSize)
		f.out = out
		f.flush()
		out = f.beginPacket()
	}
	f.endPacket(append(out, e...))
}

func (f follower) Flush() error {
	if f.server.stopping.Load() {
		return errShuttingDown
	}
	return f.flush()
}
