package workload

import (
	"database/sql"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// parseList reads the items column: each id follows a space. Anything else becomes
// an id that no transaction has, for the judge to find.
func parseList(items string) (list []record.ID) {
	for field := range strings.FieldsSeq(items) {
		id, _ := strconv.ParseInt(field, 10, 64)
		list = append(list, record.ID(id))
	}
	return list
}

func (c *client) item() string { return fmt.Sprint(" ", int64(c.op.ID)) }

// saw notes a list that was read.
func (c *client) saw(key record.Key, list []record.ID, locking bool) {
	own := len(list) > 0 && list[len(list)-1] == c.op.ID
	if own {
		list = list[:len(list)-1]
	}
	read := record.Summarize(key, list)
	read.Wrote, read.SawOwn = slices.Contains(c.op.Appends, key), own
	read.Firm = !locking && c.plainReadIsFirm(key)
	c.op.Reads = append(c.op.Reads, read)
}

// read looks up one list, with a locking clause or none.
func (c *client) read(key record.Key, clause string) error {
	var items string
	err := c.query("SELECT items FROM lists WHERE id = ?"+clause, []any{key}, []any{&items}, nil)
	if err == nil {
		c.saw(key, parseList(items), clause == " FOR UPDATE")
	}
	return err
}

// fetch returns the lists from one key up to, but not including, another. A wide
// range comes in pages, since a node limits the size of a result.
func (c *client) fetch(from, to record.Key) (map[record.Key][]record.ID, error) {
	const pageRows = 2000
	query := "SELECT id, items FROM lists" + c.asOf + " WHERE id >= ? AND id < ?"
	if to > from+pageRows {
		query += fmt.Sprint(" ORDER BY id LIMIT ", pageRows)
	}
	var key record.Key
	var items string
	lists := map[record.Key][]record.ID{}
	for ; ; from = key + 1 {
		before := len(lists)
		err := c.query(query, []any{from, to}, []any{&key, &items}, func() {
			if _, twice := lists[key]; twice || key < from || key >= to {
				c.w.Record.Alarm("sensible replies", "%s scanned from %d to %d, and got %d twice or out of range", c.op, from, to, key)
			}
			lists[key] = parseList(items)
		})
		if err != nil || len(lists)-before < pageRows {
			return lists, err
		}
	}
}

// scan reads a range of lists. Those with no row count as empty, so phantoms show.
func (c *client) scan(from, to record.Key) error {
	lists, err := c.fetch(from, to)
	for key := from; key < to && err == nil; key++ {
		c.saw(key, lists[key], false)
	}
	return err
}

// append adds the transaction's id to a list, unless it has already. It mostly uses
// two simple statements, which cost the server far less than an upsert.
func (c *client) append(key record.Key) error {
	if slices.Contains(c.op.Appends, key) {
		return nil
	}
	if c.random.IntN(10) == 0 {
		return c.upsert(key)
	}
	if found, err := c.extend(key); found || err != nil {
		return err
	}
	c.op.Appends = append(c.op.Appends, key)
	_, err := c.exec("INSERT INTO lists VALUES (?, ?, ?)", key, c.item(), c.op.ID)
	return err
}

// extend appends to a list that has a row. To find none is to read it as empty.
func (c *client) extend(key record.Key) (found bool, _ error) {
	c.op.Appends = append(c.op.Appends, key)
	changed, err := c.exec("UPDATE lists SET items = CONCAT(items, ?), tail = ? WHERE id = ?", c.item(), c.op.ID, key)
	if err == nil && changed == 0 {
		c.op.Appends = c.op.Appends[:len(c.op.Appends)-1]
		c.saw(key, nil, true)
	}
	return changed > 0, err
}

// upsert appends in one statement.
func (c *client) upsert(key record.Key) error {
	c.op.Appends = append(c.op.Appends, key)
	_, err := c.exec("INSERT INTO lists VALUES (?, ?, ?) ON DUPLICATE KEY UPDATE items = CONCAT(items, ?), tail = ?",
		key, c.item(), c.op.ID, c.item(), c.op.ID)
	return err
}

// swap appends to a list only if it ends in expect. A miss shows as a duplicate key
// or as no row changed, and both are replies that depend on data.
func (c *client) swap(key record.Key, expect record.ID) (err error) {
	const codeDuplicate = 1062
	c.op.Appends, c.op.Swap = []record.Key{key}, &record.Swap{Key: key, Expect: expect}
	var changed int64
	if expect != 0 {
		changed, err = c.exec("UPDATE lists SET items = CONCAT(items, ?), tail = ? WHERE id = ? AND tail = ?", c.item(), c.op.ID, key, expect)
	} else if changed, err = c.exec("INSERT INTO lists VALUES (?, ?, ?)", key, c.item(), c.op.ID); codeOf(err) == codeDuplicate {
		err = nil
	}
	if err == nil && changed == 0 {
		c.op.Appends, c.op.Swap.Missed = nil, true
	}
	return err
}

// readImages reads a range of images, and the lists that say who wrote them.
func (c *client) readImages(from, to record.Key) error {
	var image record.Image
	var images []record.Image
	var bytes sql.RawBytes
	reads := len(c.op.Reads)
	err := c.scan(from, to)
	if err == nil {
		err = c.query("SELECT list, writer, bytes FROM images"+c.asOf+" WHERE list >= ? AND list < ?", []any{from, to}, []any{&image.Key, &image.Writer, &bytes}, func() {
			image.Checksum = crc32.ChecksumIEEE(bytes)
			images = append(images, image)
		})
	}
	if err != nil {
		c.op.Reads = c.op.Reads[:reads]
		return err
	}
	c.seen().Images = images
	return nil
}

func (c *client) seen() *record.Seen {
	if c.op.Seen == nil {
		c.op.Seen = new(record.Seen)
	}
	return c.op.Seen
}
