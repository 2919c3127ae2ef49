package fernleaf

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
)

const (
	selectPhoto   = "SELECT owner, price, title FROM photos WHERE id = ?"
	selectCounter = "SELECT owner, price, title, sold FROM photos WHERE id = ?"
	countSale     = "UPDATE photos SET sold = sold + 1 WHERE id = ?"
	setCounter    = "UPDATE photos SET sold = ? WHERE id = ?"
	selectNotes   = "SELECT notes FROM archive WHERE id = ?"
	insertImage   = "INSERT INTO images (licence, image) VALUES (?, ?)"
	creditOwner   = "UPDATE accounts SET balance = balance + ? WHERE id = ?"
	insertLicence = "INSERT INTO licences (id, photo, buyer, price, issued) VALUES (?, ?, ?, ?, NOW(6))"
)

// tenant is one database, and what the client knows must be in it.
type tenant struct {
	name      string
	quiet     bool // it is in the half of the databases that gets less traffic
	pool      *pool
	readPool  *pool     // the same, unless there are ReplicaServers
	counts    []counter // of each photo's sales, by id
	revenue   []atomic.Int64
	customers []customerBooks

	likes         []counter    // of each photo, if the mix has visits
	doubtfulLikes atomic.Int64 // outside transactions, whose outcomes are unknown
}

// counter bounds a count that the server keeps: acknowledged <= count <= begun.
type counter struct{ begun, acknowledged atomic.Uint32 }

// least returns the lowest count that a read which begins now may see.
func (c *counter) least() int64 { return int64(c.acknowledged.Load()) }

// check judges a count that has just been read, given what least returned before the read.
func (c *counter) check(what string, id, least, got int64) error {
	if most := int64(c.begun.Load()); got < least || got > most {
		return wrong("there were %d %s %d, not from %d to %d", got, what, id, least, most)
	}
	return nil
}

// sell returns once the sale has happened exactly once.
func (r *run) sell(ctx context.Context, s sale) error {
	t, p, inDoubt := r.tenants[s.database], r.photo(s.photoID), doubt{}
	t.counts[s.photoID].begun.Add(1)
	err := r.retry(ctx, t.pool, func(c *conn) error {
		return r.commitOnce(c, &inDoubt, func() error { return r.write(c, s) })
	})
	if err != nil {
		return fmt.Errorf("sale %d: %w", s.number, err)
	}
	t.counts[s.photoID].acknowledged.Add(1)
	t.revenue[p.owner].Add(p.price)
	return nil
}

// commitOnce is one try at a transaction whose statements insert a row under its
// number. After a commit whose outcome is unknown the caller tries again: that key
// is then either free or a duplicate, and no late arrival of the first try can make it both.
func (r *run) commitOnce(c *conn, inDoubt *doubt, statements func() error) error {
	c.wrongIfCommitted = nil
	if _, err := c.exec("BEGIN"); err != nil {
		return err
	}
	err := statements()
	if codeOf(err) == duplicateKey {
		return resolveDoubt(c, *inDoubt, err)
	} else if err != nil {
		return err
	}
	if _, err = c.exec("COMMIT"); err != nil {
		r.noteDoubt(inDoubt, err, c.wrongIfCommitted)
		return err
	}
	return c.wrongIfCommitted
}

// doubt is what is known of a transaction's tries whose outcomes are unknown.
type doubt struct {
	exists           bool
	wrongIfCommitted error // nil if any of those tries had a right to commit
}

// noteDoubt hears the error of a statement that may commit.
func (r *run) noteDoubt(inDoubt *doubt, err, wrongIfCommitted error) {
	if mayHaveCommitted(err) {
		if !inDoubt.exists || inDoubt.wrongIfCommitted != nil {
			*inDoubt = doubt{true, wrongIfCommitted}
		}
		r.tally.unknown.Add(1)
	}
}

// resolveDoubt ends a try that has found its transaction's number taken.
func resolveDoubt(c *conn, inDoubt doubt, duplicate error) error {
	if !inDoubt.exists {
		return wrong("it is there, though every try was refused: %v", duplicate)
	}
	_, err := c.exec("ROLLBACK") // what a transaction saw is provisional until it has ended
	return cmp.Or(err, inDoubt.wrongIfCommitted)
}

// write runs the statements of a sale. The slow extras come just after the
// update of the photo, where they hurt most: others may be waiting for that row.
func (r *run) write(c *conn, s sale) error {
	p, err := r.updatePhoto(c, s)
	if err == nil && s.archiveID != 0 {
		err = r.readCold(c, s.archiveID)
	}
	if err == nil && s.image != nil {
		err = c.changeOne(insertImage, s.number, s.image)
	}
	if err == nil {
		err = c.changeOne(creditOwner, p.price, p.owner)
	}
	if err == nil {
		err = c.changeOne(insertLicence, s.number, s.photoID, s.buyer, p.price)
	}
	return err
}

func (r *run) updatePhoto(c *conn, s sale) (p photo, err error) {
	if r.Workload == ReadCounter {
		p, sold, err := r.readCounter(c, r.tenants[s.database], selectCounter, s.photoID)
		if err != nil {
			return p, err
		}
		return p, c.changeOne(setCounter, sold+1, r.photoKey(s.photoID))
	}
	if err := c.get(selectPhoto, r.photoKey(s.photoID), &p.owner, &p.price, &p.title); err != nil {
		return p, err
	}
	if err := r.checkPhoto(s.photoID, p); err != nil {
		return p, err
	}
	return p, c.changeOne(countSale, r.photoKey(s.photoID))
}

// readCounter reads a photo, which must show every sale acknowledged before.
func (r *run) readCounter(c *conn, t *tenant, query string, id int64) (p photo, sold int64, err error) {
	least := t.counts[id].least()
	if err := c.get(query, r.photoKey(id), &p.owner, &p.price, &p.title, &sold); err != nil {
		return p, 0, err
	}
	err = t.counts[id].check("sales of photo", id, least, sold)
	if err != nil && sold > least && query == lockPhoto && r.mayMispredict() {
		c.wrongIfCommitted, err = err, nil
	}
	return p, sold, cmp.Or(err, r.checkPhoto(id, p))
}

// mayMispredict reports whether the server may predict a sale by a transaction that has only locked the photo.
// A transaction may then be shown a count that is too high, and must not commit.
func (r *run) mayMispredict() bool { return r.OtherWriters > 0 && r.HotRows == "pipelined" }

func (r *run) checkPhoto(id int64, got photo) error {
	if want := r.photo(id); got != want {
		return wrong("photo %d is %+v, not %+v", id, got, want)
	}
	return nil
}

// readCold reads one of coldRows.
func (r *run) readCold(c *conn, id int64) error {
	if r.ArchiveRows > 0 {
		return r.readNotes(c, id)
	}
	var got photo
	if err := c.get(selectPhoto, id, &got.owner, &got.price, &got.title); err != nil {
		return err
	}
	if want := r.photoWithID(id); got != want {
		return wrong("the photo with id %d is %+v, not %+v", id, got, want)
	}
	return nil
}

func (r *run) readNotes(c *conn, id int64) error {
	var notes string
	if err := c.get(selectNotes, id, &notes); err != nil {
		return err
	}
	return r.checkNotes(id, notes)
}

func (r *run) checkNotes(id int64, got string) error {
	if got != r.notes(id) {
		return wrong("row %d of the archive has other notes", id)
	}
	return nil
}

// browse is a point read outside any transaction.
func (r *run) browse(ctx context.Context, number int64) error {
	database, id := r.pick(r.random(readStream, number))
	t := r.tenants[database]
	return r.retry(ctx, t.readPool, func(c *conn) error {
		_, _, err := r.readCounter(c, t, selectCounter, id)
		return err
	})
}
