package workload

import (
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// mix is what the crowd does, in parts per thousand.
var mix = []struct {
	parts int
	do    func(*client)
}{
	{250, (*client).mixLists},
	{20, (*client).skew},
	{250, (*client).transfer},
	{200, (*client).appendAlone},
	{130, (*client).useRegister},
	{60, (*client).readNewest},
	{60, (*client).readLists},
	{10, (*client).abandon},
	{10, (*client).sumBook},
	{6, (*client).hurry},
	{2, (*client).storeImage},
	{2, (*client).viewImage},
}

// writingShare of the mix commits a write, when all is well.
const writingShare = 0.79

// busyReadsMix takes the place of mix with Config.BusyReads.
var busyReadsMix = []func(*client){(*client).appendAlone, (*client).appendAlone, (*client).readNewest, (*client).readLists, (*client).readLists}

func (c *client) doSomething() {
	if c.w.BusyReads {
		busyReadsMix[c.random.IntN(len(busyReadsMix))](c)
		return
	}
	if (c.w.Pipelined || c.w.lockedReads()) && c.random.Float64() < salesShare {
		c.sell()
		return
	}
	part := c.random.IntN(1000)
	for _, m := range mix {
		part -= m.parts
		if part < 0 {
			m.do(c)
			return
		}
	}
}

func (c *client) appendAlone() {
	var key record.Key
	op := c.transact("append", autocommit, func() error {
		key = c.listKey()
		_, err := c.extend(key)
		return err
	})
	if op.Outcome == record.OK && !op.Acknowledged() {
		c.transact("append", autocommit, func() error { return c.upsert(key) })
	}
}

// hurry leaves the session with little patience for the store, so that short
// faults too bring out the errors that long ones would.
func (c *client) hurry() {
	c.attempt("hurry", func() (err error) {
		if err = c.connect(); err == nil {
			err = c.say(fmt.Sprint("SET varve_store_timeout = ", 1+c.random.IntN(3)))
		}
		if err == nil {
			c.op.Outcome = record.OK
		}
		return err
	})
}

// changePace sets or clears the database's own pace. With one, it has a log to itself.
func (c *client) changePace() {
	pace := []string{"default", "50"}[c.random.IntN(2)]
	c.attempt("change pace", func() (err error) {
		if err = c.connect(); err == nil {
			err = c.say(fmt.Sprintf("CALL varve.set_pace('%s', '%s')", c.w.Database, pace))
		}
		if err == nil {
			c.op.Outcome = record.OK
		}
		return err
	})
}

// readNewest reads what was last written, which a stale node is surest to lack.
func (c *client) readNewest() {
	key, _ := c.w.Latest()
	if key < 0 {
		c.viewImageAt(key)
		return
	}
	frame := []framing{autocommit, autocommit, readOnly, readWrite}[c.random.IntN(4)]
	c.transact("read", frame, func() error { return c.read(key, "") })
}

func (c *client) readLists() {
	c.transact("read", readOnly, func() (err error) {
		for i := 0; i < 3 && err == nil; i++ {
			err = c.look(c.listKey(), "")
		}
		return err
	})
}

// look reads a list, sometimes with its neighbours.
func (c *client) look(key record.Key, clause string) error {
	if c.random.IntN(5) == 0 {
		return c.scan(key, key+6)
	}
	return c.read(key, clause)
}

func (c *client) mixLists() { c.transact("lists", readWrite, c.readAndAppend) }
func (c *client) abandon()  { c.transact("abandon", abandoned, c.readAndAppend) }

// readAndAppend takes a few steps in any order, of which at least one is an append.
func (c *client) readAndAppend() (err error) {
	key, steps := c.listKey(), 2+c.random.IntN(3)
	sure := c.random.IntN(steps)
	for step := 0; step < steps && err == nil; step++ {
		if c.random.IntN(4) > 0 {
			key = c.listKey()
		}
		if step == sure || c.random.IntN(3) == 0 {
			err = c.append(key)
		} else {
			err = c.look(key, []string{"", "", "", " FOR UPDATE", " LOCK IN SHARE MODE"}[c.random.IntN(5)])
		}
		if c.random.IntN(10) == 0 {
			c.dawdle()
		}
	}
	return err
}

// skew reads one of a pair of lists, often before it has a row, and appends to the
// other. Two that overlap cannot both commit.
func (c *client) skew() {
	c.transact("skew", readWrite, func() (err error) {
		key := rowOf(c.op.ID) + hotKeys + record.Key(c.random.IntN(2))
		if c.random.IntN(2) == 0 {
			err = c.scan(key, key+1)
		} else {
			err = c.read(key, "")
		}
		if err != nil {
			return err
		}
		c.dawdle()
		return c.upsert(key ^ 1)
	})
}

// dawdle keeps a transaction open, so that others overlap it.
func (c *client) dawdle() { time.Sleep(time.Duration(c.random.IntN(100)) * time.Millisecond) }

// useRegister writes a register, or reads it and perhaps then swaps what it read.
func (c *client) useRegister() {
	key, choice := c.registerKey(), c.random.IntN(3)
	if choice == 0 {
		c.transact(record.Register, autocommit, func() error { return c.upsert(key) })
		return
	}
	read := c.transact(record.Register, autocommit, func() error { return c.read(key, "") })
	if choice == 1 && read.Outcome == record.OK {
		c.transact(record.Register, autocommit, func() error { return c.swap(key, read.Reads[0].Last) })
	}
}

func (c *client) transfer() {
	book := int64(c.random.IntN(c.w.books()) * bookSize)
	account := func() int64 { return book + int64(c.w.accounts.Draw(c.random)) }
	t := record.Transfer{From: account(), To: account(), Amount: 1 + c.random.Int64N(1000)}
	c.transact("transfer", readWrite, func() error {
		c.op.Transfer = &t
		if err := c.credit(t.From, -t.Amount); err != nil {
			return err
		}
		if err := c.append(c.warmKey()); err != nil {
			return err
		}
		return c.credit(t.To, t.Amount)
	})
}

// credit sometimes does the sum itself, which a lost update would show.
func (c *client) credit(account, amount int64) error {
	if c.random.IntN(5) > 0 {
		_, err := c.exec("UPDATE accounts SET balance = balance + ? WHERE id = ?", amount, account)
		return err
	}
	var balance int64
	err := c.query("SELECT balance FROM accounts WHERE id = ?", []any{account}, []any{&balance}, nil)
	if err == nil {
		_, err = c.exec("UPDATE accounts SET balance = ? WHERE id = ?", balance+amount, account)
	}
	return err
}

func (c *client) sumBook() {
	book := c.random.IntN(c.w.books()) * bookSize
	c.transact("sum", []framing{autocommit, readOnly, readWrite}[c.random.IntN(3)], func() error {
		var balance, total int64
		err := c.query("SELECT balance FROM accounts WHERE id >= ? AND id < ?", []any{book, book + bookSize}, []any{&balance}, func() { total += balance })
		if err == nil {
			c.seen().Total = &total
		}
		return err
	})
}

func (c *client) storeImage() {
	c.transact("store image", readWrite, func() error {
		key := c.imageKey()
		if err := c.append(key); err != nil {
			return err
		}
		if _, err := c.exec("DELETE FROM images WHERE list = ?", key); err != nil {
			return err
		}
		_, err := c.exec("INSERT INTO images VALUES (?, ?, ?)", key, c.op.ID, record.ImageOf(c.op.ID))
		return err
	})
}

func (c *client) viewImage() { c.viewImageAt(c.imageKey()) }

// viewImageAt takes two statements, so it must not be in autocommit.
func (c *client) viewImageAt(key record.Key) {
	c.transact("view image", []framing{readOnly, readWrite}[c.random.IntN(2)], func() error { return c.readImages(key, key+1) })
}

// buildIndex makes an index anew under load, and then compares it with its table.
func (c *client) buildIndex() {
	const codeNoSuchIndex = 1091
	c.transact("drop index", autocommit, func() error {
		if err := c.say("DROP INDEX by_tail ON lists"); codeOf(err) != codeNoSuchIndex {
			return err
		}
		return nil
	})
	c.transact("build index", autocommit, func() error {
		const codeIndexExists = 1061 // the drop failed
		c.w.Indexing.Store(true)
		defer c.w.Indexing.Store(false)
		if err := c.say("CREATE INDEX by_tail ON lists (tail)"); codeOf(err) != codeIndexExists {
			return err
		}
		return nil
	})
	c.transact("use index", readOnly, func() error {
		var indexed, scanned int64
		err := c.query("SELECT COUNT(*) FROM lists WHERE tail > 0", nil, []any{&indexed}, nil)
		if err == nil {
			err = c.query("SELECT COUNT(*) FROM lists WHERE tail + 0 > 0", nil, []any{&scanned}, nil)
		}
		if err == nil {
			c.seen().Indexed, c.seen().Scanned = indexed, scanned
		}
		return err
	})
}
