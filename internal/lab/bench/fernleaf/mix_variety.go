package fernleaf

import (
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// In the usual mix every writer of a photo is a sale, and all sales have one shape. A server could be tuned to that.
// This file adds the other transactions that an application sends to the same popular rows.

// Variety says how much of a mix has other shapes. The zero Variety is the usual mix.
type Variety struct {
	PlainReads   float64  // the share of sales that read their buyer and another photo, without locking those
	Batches      float64  // the share of transactions that update batchPhotos photos in one statement
	OtherWriters float64  // the share of transactions that are one of Writers
	Writers      []Writer // equally likely
}

// Writer names a shape of transaction that locks or writes a photo.
type Writer = string

const (
	// Like adds one to the photo's likes, without reading them.
	Like Writer = "like"
	// AutocommitLike does so outside any transaction.
	AutocommitLike Writer = "autocommit"
	// LoadedLike first loads the whole photo with no lock, as an ORM does.
	LoadedLike Writer = "load"
	// LockedLike first locks the photo, with the same statement as a sale.
	LockedLike Writer = "lock"
	// CuriousLike then reads, with no lock, the balance of the photo's owner, which each of its sales changes.
	CuriousLike Writer = "balance"
	// Decline locks the photo as a sale does, and leaves it as it is.
	Decline Writer = "decline"
	// CountedSale is a sale that adds one to the counter, and then reads it.
	CountedSale Writer = "count"
	// RepeatedSale is a sale that is rolled back, and then made again.
	RepeatedSale Writer = "rollback"

	batch Writer = "batch"
)

var allWriters = []Writer{Like, AutocommitLike, LoadedLike, LockedLike, CuriousLike, Decline, CountedSale, RepeatedSale}

const (
	batchPhotos = 10

	addLikes      = "ALTER TABLE photos ADD COLUMN likes BIGINT NOT NULL DEFAULT 0, ADD COLUMN liked DATETIME(6)"
	createVisit   = "CREATE TABLE IF NOT EXISTS visits (id BIGINT PRIMARY KEY, customer BIGINT NOT NULL)"
	insertVisit   = "INSERT INTO visits (id, customer) VALUES (?, ?)"
	loadPhoto     = "SELECT owner, price, title, sold, likes, liked FROM photos WHERE id = ?"
	selectBalance = "SELECT name, balance FROM accounts WHERE id = ?"
	likePhoto     = "UPDATE photos SET likes = likes + 1, liked = NOW(6) WHERE id = ?"

	duplicateColumn = 1060
)

var likePhotos = "UPDATE photos SET likes = likes + 1 WHERE id IN (?" + strings.Repeat(", ?", batchPhotos-1) + ")"

func (v Variety) hasVisits() bool { return v.Batches > 0 || v.OtherWriters > 0 }

func (c Config) validateVariety() error {
	unknown := func(w Writer) bool { return !slices.Contains(allWriters, w) }
	switch {
	case min(c.PlainReads, c.Batches, c.OtherWriters) < 0 || max(c.PlainReads, c.Batches+c.OtherWriters) > 1:
		return errors.New("the share of plain reads must be from 0 to 1, and so must those of batches and other writers, together")
	case len(c.Writers) == 0 || slices.ContainsFunc(c.Writers, unknown):
		return fmt.Errorf("the other writers must be some of %v", allWriters)
	case c.Batches > 0 && c.Photos < 2*batchPhotos:
		return fmt.Errorf("batches need at least %d photos", 2*batchPhotos)
	case (c.hasVisits() || c.PlainReads > 0) && !c.Workload.isMix() && c.Workload != Load:
		return errors.New("only a mix has plain reads, batches and other writers")
	case c.PlainReads > 0 && c.Sale != Interactive:
		return errors.New("plain reads need the interactive sale")
	}
	return nil
}

// vary may give another shape to a transaction that has neither an image nor a cold read.
func (w *world) vary(t *transaction, random *rand.Rand) {
	anyPhoto := func() int64 { return 1 + int64(w.photoOf.Draw(random)) }
	if w.PlainReads > 0 && random.Float64() < w.PlainReads {
		t.relatedID = anyPhoto()
	}
	switch x := random.Float64(); {
	case x < w.Batches:
		t.writer = batch
		for len(t.liked) < batchPhotos {
			if id := anyPhoto(); !slices.Contains(t.liked, id) {
				t.liked = append(t.liked, id)
			}
		}
	case x < w.Batches+w.OtherWriters:
		t.writer = w.Writers[random.IntN(len(w.Writers))]
		if t.photoID == 0 {
			t.photoID = anyPhoto()
		}
		t.updatesFirst = t.writer == CountedSale
		if t.isVisit() && t.writer != Decline {
			t.liked = []int64{t.photoID}
		}
	}
}

// isVisit is true of a transaction that neither sells nor edits. Unless it is an AutocommitLike, its number is the id of its visit.
func (t transaction) isVisit() bool {
	return t.writer != "" && t.writer != CountedSale && t.writer != RepeatedSale
}

func (r *run) prepareVisits(c *conn) error {
	if _, err := c.exec(addLikes); err != nil && codeOf(err) != duplicateColumn {
		return err
	}
	_, err := c.exec(createVisit)
	return err
}

// visit is one try at a visit. An AutocommitLike whose outcome was unknown may count twice, so each try counts as begun.
func (r *run) visit(c *conn, t *tenant, tx transaction, inDoubt *doubt) (err error) {
	for _, id := range tx.liked {
		t.likes[id].begun.Add(1)
	}
	if tx.writer == AutocommitLike {
		err = c.changeOne(likePhoto, r.photoKey(tx.photoID))
		r.noteDoubt(inDoubt, err, nil)
		if mayHaveCommitted(err) {
			t.doubtfulLikes.Add(1)
		}
	} else {
		err = r.commitOnce(c, inDoubt, func() error { return r.recordVisit(c, t, tx) })
	}
	if err != nil {
		return err
	}
	for _, id := range tx.liked {
		t.likes[id].acknowledged.Add(1)
	}
	return nil
}

func (r *run) recordVisit(c *conn, t *tenant, tx transaction) (err error) {
	switch tx.writer {
	case LoadedLike:
		err = r.loadPhoto(c, t, tx.photoID)
	case LockedLike, Decline:
		_, _, err = r.readCounter(c, t, lockPhoto, tx.photoID)
	}
	switch {
	case err != nil:
	case tx.writer == batch:
		err = r.likeAll(c, tx.liked)
	case tx.writer != Decline:
		err = c.changeOne(likePhoto, r.photoKey(tx.photoID))
	}
	if err == nil && tx.writer == CuriousLike {
		err = r.readBalance(c, t, r.photo(tx.photoID).owner)
	}
	if err != nil {
		return err
	}
	return c.changeOne(insertVisit, tx.number, tx.customer)
}

func (r *run) loadPhoto(c *conn, t *tenant, id int64) error {
	var (
		p           photo
		sold, likes int64
		liked       sql.NullString
	)
	leastSold, leastLikes := t.counts[id].least(), t.likes[id].least()
	if err := c.get(loadPhoto, r.photoKey(id), &p.owner, &p.price, &p.title, &sold, &likes, &liked); err != nil {
		return err
	}
	return errors.Join(r.checkPhoto(id, p),
		t.counts[id].check("sales of photo", id, leastSold, sold), t.likes[id].check("likes of photo", id, leastLikes, likes))
}

func (r *run) readBalance(c *conn, t *tenant, id int64) error {
	var name string
	var balance int64
	least := t.revenue[id].Load()
	if err := c.get(selectBalance, id, &name, &balance); err != nil {
		return err
	} else if name != r.accountName(id) || balance < least {
		return wrong("account %d is %q and holds %d, though it had earned %d", id, name, balance, least)
	}
	return nil
}

func (r *run) likeAll(c *conn, ids []int64) error {
	var keys []any
	for _, id := range ids {
		keys = append(keys, r.photoKey(id))
	}
	return c.change(len(ids), likePhotos, keys...)
}

// readRelated is a sale's plain reads.
func (r *run) readRelated(c *conn, t *tenant, tx transaction) error {
	if _, err := r.loadCustomer(c, t, tx.customer); err != nil {
		return err
	}
	var p photo
	if err := c.get(selectPhoto, r.photoKey(tx.relatedID), &p.owner, &p.price, &p.title); err != nil {
		return err
	}
	return r.checkPhoto(tx.relatedID, p)
}

// sellAndRollBack is the first half of a RepeatedSale.
func (r *run) sellAndRollBack(c *conn, t *tenant, tx transaction) error {
	if _, _, err := r.takeEdition(c, t, tx); err != nil {
		return err
	}
	if _, err := c.exec("ROLLBACK"); err != nil {
		return err
	}
	c.wrongIfCommitted = nil
	_, err := c.exec("BEGIN")
	return err
}

func (r *run) auditLikes(c *conn, t *tenant, first, last int64) error {
	var key, likes int64
	const query = "SELECT id, likes FROM photos WHERE id BETWEEN ? AND ? AND MOD(id - 1, ?) = 0"
	rows, err := c.each(query, []any{r.photoKey(first), r.photoKey(last), r.PhotoGap}, []any{&key, &likes}, func() error {
		count := &t.likes[1+(key-1)/r.PhotoGap]
		if want := count.least(); likes < want || likes > min(want+t.doubtfulLikes.Load(), int64(count.begun.Load())) {
			return wrong("the photo with id %d was liked %d times, but shows %d", key, want, likes)
		}
		return nil
	})
	if err == nil && rows != last-first+1 {
		return wrong("there are %d photos from %d to %d", rows, first, last)
	}
	return err
}

func (r *run) auditVisits(c *conn, t *tenant, first, last int64) error {
	wanted := func(tx transaction) bool { return tx.isVisit() && tx.writer != AutocommitLike }
	return r.auditCustomersOf("visits", wanted, c, t, first, last)
}
