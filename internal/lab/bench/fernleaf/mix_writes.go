package fernleaf

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	lockPhoto      = selectCounter + " FOR UPDATE"
	insertOrder    = "INSERT INTO orders (id, photo, edition, buyer, price, placed) VALUES (?, ?, ?, ?, ?, NOW(6))"
	chargeBuyer    = "UPDATE customers SET spent = spent + ? WHERE id = ?"
	findCustomer   = "SELECT `customers`.* FROM `customers` WHERE `customers`.`id` = ? LIMIT 1"
	insertRevision = "INSERT INTO `revisions` (`id`, `customer`, `version`) VALUES (?, ?, ?)"
	saveCustomer   = "UPDATE `customers` SET `customers`.`address` = ?, `customers`.`lock_version` = ?, `customers`.`updated_at` = ? " +
		"WHERE `customers`.`id` = ? AND `customers`.`lock_version` = ?"
)

// mixStatements are those that a connection has prepared before the traffic begins.
var mixStatements = []string{
	lockPhoto, setCounter, countSale, selectCounter, insertOrder, insertImage, creditOwner, chargeBuyer,
	findCustomer, saveCustomer, insertRevision, showPhoto, showGallery, showOrders,
}

// errStaleObject is how an ORM's optimistic locking fails, on a server whose
// isolation lets another transaction change a row between its read and its write.
var errStaleObject = errors.New("the customer has changed since it was read")

// transact returns once the transaction has happened exactly once, or with
// errUnsent or errTurnedAway if it never will.
func (r *run) transact(ctx context.Context, tx transaction, req *request) error {
	t := r.tenants[tx.database]
	count, statements := new(counter), r.editCustomer
	if tx.isSale() {
		count, statements = &t.counts[tx.photoID], r.placeOrder
	} else if tx.isEdit() {
		count = &t.customers[tx.customer].edits
	}
	count.begun.Add(1)
	err := r.serve(ctx, t.pool, req, func(c *conn) error {
		if tx.isVisit() {
			return r.visit(c, t, tx, &req.inDoubt)
		} else if tx.isSale() && r.Sale != Interactive {
			return r.sellWhole(c, t, tx, &req.inDoubt)
		}
		return r.commitOnce(c, &req.inDoubt, func() error { return statements(c, t, tx) })
	})
	if err != nil {
		r.neverCommitted.add(tx.number)
		return fmt.Errorf("transaction %d: %w", tx.number, err)
	}
	count.acknowledged.Add(1)
	if tx.isSale() {
		p := r.photo(tx.photoID)
		t.customers[tx.customer].spent.Add(p.price)
		if !tx.featured {
			t.revenue[p.owner].Add(p.price)
		}
	}
	return nil
}

// placeOrder sells the next numbered edition of a photo. The photo's row is held
// from the first statement until COMMIT, five round trips later.
func (r *run) placeOrder(c *conn, t *tenant, tx transaction) error {
	if tx.writer == RepeatedSale {
		if err := r.sellAndRollBack(c, t, tx); err != nil {
			return err
		}
	}
	p, edition, err := r.takeEdition(c, t, tx)
	if err == nil && tx.relatedID != 0 {
		err = r.readRelated(c, t, tx)
	}
	if err == nil {
		err = c.changeOne(insertOrder, tx.number, tx.photoID, edition, tx.customer, p.price)
	}
	if err == nil && tx.archiveID != 0 {
		err = r.readCold(c, tx.archiveID)
	}
	if err == nil && tx.image != nil {
		err = c.changeOne(insertImage, tx.number, tx.image)
	}
	// The featured photo earns no royalty. Its owner's account would be a second
	// row just as hot, and those workloads are about one.
	if err == nil && !tx.featured {
		err = c.changeOne(creditOwner, p.price, p.owner)
	}
	if err == nil {
		err = c.changeOne(chargeBuyer, p.price, tx.customer)
	}
	return err
}

// takeEdition adds one to the photo's counter, and returns the new count.
func (r *run) takeEdition(c *conn, t *tenant, tx transaction) (p photo, edition int64, err error) {
	if tx.updatesFirst {
		return r.updateThenRead(c, t, tx.photoID)
	}
	p, sold, err := r.readCounter(c, t, lockPhoto, tx.photoID)
	if err != nil {
		return p, 0, err
	}
	if tx.featured && r.Workload == FloodedRow {
		time.Sleep(r.FloodHold)
	}
	return p, sold + 1, c.changeOne(setCounter, sold+1, r.photoKey(tx.photoID))
}

// updateThenRead counts a sale and reads the count back. The read must show this sale, and every one acknowledged
// before the UPDATE. A pipelined UPDATE of a busy row may not hold its lock, so other sales can be acknowledged between
// the two statements. The read may miss those, but then the transaction must not commit.
func (r *run) updateThenRead(c *conn, t *tenant, id int64) (p photo, sold int64, err error) {
	count := &t.counts[id]
	beforeUpdate := count.least()
	if err := c.changeOne(countSale, r.photoKey(id)); err != nil {
		return p, 0, err
	}
	beforeRead := count.least()
	if err := c.get(selectCounter, r.photoKey(id), &p.owner, &p.price, &p.title, &sold); err != nil {
		return p, 0, err
	}
	if err := count.check("sales of photo", id, beforeUpdate+1, sold); err != nil && (sold <= beforeUpdate || !r.mayMispredict()) {
		return p, 0, err
	}
	c.wrongIfCommitted = count.check("sales, in a transaction that committed, of photo", id, beforeRead+1, sold)
	return p, sold, r.checkPhoto(id, p)
}

// editCustomer is an ORM's read-then-write: it loads the whole object with no
// lock, saves it if its version has not changed, and keeps a trail of revisions.
func (r *run) editCustomer(c *conn, t *tenant, tx transaction) error {
	version, err := r.loadCustomer(c, t, tx.customer)
	if err != nil {
		return err
	}
	now := time.Now().UTC().Format("2006-01-02 15:04:05.000000")
	result, err := c.exec(saveCustomer, r.address(tx.customer, version+1), version+1, now, tx.customer, version)
	if err != nil {
		return err
	}
	if n, _ := result.RowsAffected(); n == 0 {
		return errStaleObject
	}
	return c.changeOne(insertRevision, tx.number, tx.customer, version+1)
}
