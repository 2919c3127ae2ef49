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

func (f follower) Send(e binlog.Event) {
	f.endPacket(append(append(f.beginPacket(), mysql.OKPacket), e...))
}

func (f follower) Flush() error {
	if f.server.stopping.Load() {
		return errShuttingDown
	}
	return f.flush()
}
