package anysql

import (
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// The clients here hold something, a snapshot or a table, while others work and things fail.

// holdSnapshot reads the same things twice in one transaction, with commits, checkpoints and jobs in between.
func (c *client) holdSnapshot(finish <-chan struct{}) error {
	const longestPause = 40 * time.Second
	statements := append(everything(c.random.IntN(c.app.Shops)), stmt("SELECT COUNT(*), SUM(txn) FROM journal"))
	err := c.connect(c.app.Database)
	if err == nil {
		err = c.say("START TRANSACTION READ ONLY")
	}
	if err != nil {
		return err
	}
	before, err := c.askEach(statements)
	if err != nil {
		return err
	}
	pauseUnless(c.ctx, finish, time.Duration(c.random.Int64N(int64(longestPause))))
	after, err := c.askEach(statements)
	if err != nil {
		return err
	}
	for i := range before {
		if before[i] != after[i] {
			c.app.Record.Alarm(sameAsSerial, "at %.3fs, in one snapshot, %v gave\n  %s\nand then\n  %s",
				c.app.Record.Now().Seconds(), statements[i], around(before[i], after[i]), around(after[i], before[i]))
		}
	}
	c.app.snapshots.Add(1)
	return c.say("COMMIT")
}

// takeTicket reads the next free number, and inserts it in a second transaction. Only
// LOCK TABLES keeps another client from taking the number in between.
func (c *client) takeTicket() error {
	err := c.connect(c.app.Database)
	if err == nil {
		err = c.say("LOCK TABLES ticket WRITE")
	}
	if err != nil {
		return err
	}
	// A plain read could miss a commit in doubt, which may yet land.
	next, err := c.ask(stmt("SELECT COALESCE(MAX(n), 0) + 1 FROM ticket FOR UPDATE"))
	if err != nil {
		return err
	}
	clock.Sleep(c.ctx, time.Duration(c.random.IntN(500))*time.Millisecond)
	reply, err := c.ask(stmt(fmt.Sprintf("INSERT INTO ticket VALUES (%s)", next)))
	if err != nil {
		return err
	}
	if reply != "1 changed" {
		c.app.Record.Alarm(tableLocksHold, "at %.3fs, ticket %s was free under LOCK TABLES, and then its INSERT gave %s", c.app.Record.Now().Seconds(), next, reply)
	}
	c.app.tickets.Add(1)
	return c.say("UNLOCK TABLES")
}
