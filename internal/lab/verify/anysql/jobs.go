package anysql

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

const (
	// ballastRows of photo belong to no shop, and never change. They make its jobs large enough to be resumed.
	ballastRows  = 120_000
	ballastShop  = 1_000_000
	rowsPerChunk = 2_000
	jobLimit     = 10 * time.Minute

	codeIndexExists = 1061
	codeNoSuchIndex = 1091
	codeOutOfRange  = 1210
)

// ballastRow returns a row's values. Its keys are in no order.
func ballastRow(i int) (id, code, price int) { return i * 7919 % 1_000_003, i, i * 31 % 1000 }

// ballastSums is a query, and what it must give for the first rows of the ballast.
func ballastSums(table string, rows int) (query statement, want string) {
	var ids, products int64
	for i := range rows {
		id, code, price := ballastRow(i)
		ids, products = ids+int64(id), products+int64(code*price)
	}
	query = stmt("SELECT COUNT(*), COALESCE(SUM(id), 0), COALESCE(SUM(code * price), 0) FROM "+table+" WHERE shop = ? AND title = CONCAT('ballast ', code)", ballastShop)
	return query, fmt.Sprint(rows, ids, products)
}

// runJob runs a statement that may take long.
func (c *client) runJob(text string) (changed int64, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, jobLimit)
	defer cancel()
	defer c.app.checkFinishing(text)
	result, err := c.conn.ExecContext(ctx, text)
	if errors.Is(err, context.DeadlineExceeded) {
		c.app.Record.Alarm(serviceReturns, "%s had not ended after %v", text, jobLimit)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", text, err)
	}
	return result.RowsAffected()
}

// importBallast fills an empty table by the protocol of docs/import.md, or goes on with an
// import that was interrupted. The table must have all of the rows or none.
func (c *client) importBallast(table string, rows int) error {
	query, whole := ballastSums(table, rows)
	replies, err := c.readOnly(c.app.Database, query)
	if err != nil || replies[0] == whole {
		return err
	}
	if replies[0] != "0 0 0" {
		c.app.Record.Alarm(wholeJobs, "an import into %s left the sums %s, and not %s", table, replies[0], whole)
		return nil
	}
	if err := c.sendChunks(table, rows); err != nil {
		return err
	}
	replies, err = c.readOnly(c.app.Database, query)
	if err == nil && replies[0] != whole {
		c.app.Record.Alarm(wholeJobs, "an import into %s ended with the sums %s, and not %s", table, replies[0], whole)
	}
	return err
}

func (c *client) sendChunks(table string, rows int) error {
	chunks := int64(rows / rowsPerChunk)
	chunk, err := c.runJob("ALTER TABLE " + table + " START IMPORT 'ballast'")
	for ; chunk < chunks && err == nil; chunk++ {
		tuples := make([]string, rowsPerChunk)
		for i := range tuples {
			id, code, price := ballastRow(int(chunk)*rowsPerChunk + i)
			tuples[i] = fmt.Sprintf("(%d,%d,NULL,%d,%d,'ballast %d',NULL)", ballastShop, id, code, price, code)
		}
		if err = c.say(fmt.Sprint("SET varve_import_chunk = ", chunk)); err == nil {
			err = c.say("INSERT INTO " + table + " VALUES " + strings.Join(tuples, ","))
		}
	}
	if err == nil {
		err = c.say("SET varve_import_chunk = -1")
	}
	if err == nil {
		_, err = c.runJob(fmt.Sprintf("ALTER TABLE %s FINISH IMPORT 'ballast' AFTER %d CHUNKS", table, chunks))
	}
	return err
}

// importTable makes a table, imports its rows, and drops it.
func (c *client) importTable() {
	table := fmt.Sprint("imported", c.app.lastID.Add(1))
	rows := rowsPerChunk * (1 + c.random.IntN(ballastRows/rowsPerChunk))
	err := c.persist(func() error { return c.define("CREATE TABLE IF NOT EXISTS " + table + " (" + photoColumns + ")") })
	if err == nil && c.persist(func() error { return c.importBallast(table, rows) }) == nil {
		c.app.imports.Add(1)
		c.failed(c.checkIndex(c.app.Database, table, "by_price", "price"))
	}
	c.persist(func() error { return c.define("DROP TABLE IF EXISTS " + table) })
}

// define changes the schema. The codes mean that an earlier try has done so.
func (c *client) define(text string, done ...uint16) error {
	err := c.connect(c.app.Database)
	if err == nil {
		_, err = c.runJob(text)
	}
	if err != nil && slices.Contains(done, codeOf(err)) {
		return nil
	}
	return err
}

// alterTable changes a table in a way that changes no reply. After a failure it runs the
// same statement again, which resumes the job.
func (c *client) alterTable() {
	alter := func(text string, done ...uint16) bool {
		return c.persist(func() error { return c.define("ALTER TABLE "+text, done...) }) == nil
	}
	if c.random.IntN(2) == 0 {
		if alter("photo DROP INDEX by_title", codeNoSuchIndex) && alter("photo ADD INDEX by_title (shop, title)", codeIndexExists) {
			c.app.indexes.Add(1)
			c.failed(c.checkIndex(c.app.Database, "photo", "by_title", "title"))
		}
		return
	}
	integer := pick(c.random, []string{"INT", "BIGINT", "DECIMAL(12,0)"})
	if alter(pick(c.random, []string{
		"photo FORCE", "photo MODIFY price " + integer + " NOT NULL",
		"tag FORCE", "sale MODIFY amount " + integer + " NOT NULL", "counter FORCE", "journal FORCE",
	})) {
		c.app.rewrites.Add(1)
		c.failed(c.checkTables(c.app.Database))
	}
}

// checkIndex compares an index's entries with its table's rows, in one snapshot.
func (c *client) checkIndex(database, table, index, column string) error {
	sums := func(index string) statement {
		return stmt(fmt.Sprintf("SELECT COUNT(*), SUM(CRC32(CONCAT_WS(' ', shop, id, %s))) FROM %s FORCE INDEX (%s) WHERE shop >= 0", column, table, index))
	}
	replies, err := c.readOnly(database, sums(index), sums("PRIMARY"))
	if err == nil && replies[0] != replies[1] {
		c.app.Record.Alarm(indexesAgree, "at %.3fs, %s.%s has the sums %s, and its index %s has %s", c.app.Record.Now().Seconds(), database, table, replies[1], index, replies[0])
	}
	return err
}

// checkTables wants the ballast to be whole, and the indexes of photo to agree with it.
func (c *client) checkTables(database string) error {
	query, want := ballastSums("photo", ballastRows)
	replies, err := c.readOnly(database, query,
		stmt("SELECT DISTINCT index_name FROM information_schema.statistics WHERE table_schema = ? AND table_name = 'photo' AND index_name = 'by_title'", database))
	if err != nil {
		return err
	}
	if replies[0] != want {
		c.app.Record.Alarm(wholeJobs, "at %.3fs, the ballast of %s has the sums %s, and not %s", c.app.Record.Now().Seconds(), database, replies[0], want)
	}
	err = c.checkIndex(database, "photo", "by_price", "price")
	if err == nil {
		err = c.checkIndex(database, "photo", "by_code", "code")
	}
	if err == nil && replies[1] != "" {
		err = c.checkIndex(database, "photo", "by_title", "title")
	}
	return err
}

// restoreDatabase notes the time by the clients' clock, lets jobs and commits go on, and then
// restores that moment. Each shop's referee judges which commits the copy has.
func (c *client) restoreDatabase() {
	c.app.restoring.Store(true)
	defer c.app.restoring.Store(false)
	instant := c.app.Record.Now()
	clock.Sleep(c.ctx, time.Duration(c.random.IntN(8000))*time.Millisecond)
	name := fmt.Sprint(c.app.Database, "_", c.app.lastID.Add(1))
	err := c.connect(c.app.Database)
	if err == nil {
		_, err = c.runJob(fmt.Sprintf("CALL varve.restore('%s', '%s', '%s')", c.app.Database, c.app.Record.TimeOfDay(instant).UTC().Format(time.RFC3339Nano), name))
	}
	if err == nil {
		err = c.checkTables(name)
	}
	for i := 0; i < len(c.app.shops) && err == nil; i++ {
		err = c.app.shops[i].read(c, name, &attempt{statements: everything(i), restoredTo: instant})
	}
	if err == nil {
		c.app.restores.Add(1)
	}
	// A run keeps as little as a minute of history, which a fault may outlast.
	if expired := codeOf(err) == codeOutOfRange && c.app.Record.Now()-instant > time.Minute-clockSlack; !expired {
		c.failed(err)
	}
	c.persist(func() error { return c.define("DROP DATABASE IF EXISTS " + name) })
}
