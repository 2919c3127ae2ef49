package fernleaf

// mixAudit lists the checks that balance the books of a mix.
func (r *run) mixAudit() []auditStep {
	steps := []auditStep{
		r.photoAudit(),
		{"editions", r.Photos, auditRows, r.auditEditions},
		{"accounts", r.Accounts, auditRows, r.auditAccounts},
		{"customers", r.Accounts, auditRows, r.auditCustomers},
		{"versions", r.Accounts, auditRows, r.auditVersions},
		{"orders", r.sales.Load(), auditRows, r.auditOrders},
		{"revisions", r.sales.Load(), auditRows, r.auditRevisions},
		{"images", r.sales.Load(), r.imageBatch(), r.auditImages},
	}
	if r.hasVisits() {
		steps = append(steps, auditStep{"likes", r.Photos, auditRows, r.auditLikes}, auditStep{"visits", r.sales.Load(), auditRows, r.auditVisits})
	}
	return steps
}

// committed returns a transaction, and whether its rows must be in this database.
func (r *run) committed(t *tenant, number int64) (transaction, bool) {
	tx := r.transaction(number)
	return tx, r.tenants[tx.database] == t && !r.neverCommitted.has(number)
}

// auditEditions finds lost updates: no two sales of a photo may have read the same count.
func (r *run) auditEditions(c *conn, t *tenant, first, last int64) error {
	const query = "SELECT photo, edition FROM orders WHERE photo BETWEEN ? AND ? ORDER BY photo, edition"
	return expectSeries(c, query, first, last, func(id int64) int64 { return t.counts[id].least() })
}

func (r *run) auditVersions(c *conn, t *tenant, first, last int64) error {
	const query = "SELECT customer, version FROM revisions WHERE customer BETWEEN ? AND ? ORDER BY customer, version"
	return expectSeries(c, query, first, last, func(id int64) int64 { return t.customers[id].edits.least() })
}

// expectSeries checks that a query gives each id of a run with the numbers from 1 to its count, in order.
func expectSeries(c *conn, query string, first, last int64, count func(id int64) int64) error {
	var id, number int64
	dueID, dueNumber := first, int64(0)
	advance := func() {
		dueNumber++
		for dueID <= last && dueNumber > count(dueID) {
			dueID, dueNumber = dueID+1, 1
		}
	}
	advance()
	_, err := c.each(query, []any{first, last}, []any{&id, &number}, func() error {
		if id != dueID || number != dueNumber || id > last {
			return wrong("found number %d of row %d where number %d of row %d was due", number, id, dueNumber, dueID)
		}
		advance()
		return nil
	})
	if err == nil && dueID <= last {
		return wrong("number %d of row %d is missing", dueNumber, dueID)
	}
	return err
}

func (r *run) auditCustomers(c *conn, t *tenant, first, last int64) error {
	var (
		spent, version int64
		address        string
	)
	const query = "SELECT id, spent, lock_version, address FROM customers WHERE id BETWEEN ? AND ? ORDER BY id"
	return expectRows(c, query, first, last, nil, []any{&spent, &version, &address}, func(id int64) error {
		want := &t.customers[id]
		if spent != want.spent.Load() || version != want.edits.least() || address != r.address(id, version) {
			return wrong("customer %d spent %d and had %d edits, but shows %d, %d and the address %q",
				id, want.spent.Load(), want.edits.least(), spent, version, address)
		}
		return nil
	})
}

func (r *run) auditOrders(c *conn, t *tenant, first, last int64) error {
	var photoID, buyer, price int64
	here := func(id int64) bool {
		tx, committed := r.committed(t, id)
		return committed && tx.isSale()
	}
	const query = "SELECT id, photo, buyer, price FROM orders WHERE id BETWEEN ? AND ? ORDER BY id"
	return expectRows(c, query, first, last, here, []any{&photoID, &buyer, &price}, func(id int64) error {
		if tx := r.transaction(id); photoID != tx.photoID || buyer != tx.customer || price != r.photo(photoID).price {
			return wrong("order %d is for photo %d, buyer %d and price %d, which is not what was sold", id, photoID, buyer, price)
		}
		return nil
	})
}

func (r *run) auditRevisions(c *conn, t *tenant, first, last int64) error {
	return r.auditCustomersOf("revisions", transaction.isEdit, c, t, first, last)
}

// auditCustomersOf checks a table in which each wanted transaction has a row that names its customer.
func (r *run) auditCustomersOf(table string, wanted func(transaction) bool, c *conn, t *tenant, first, last int64) error {
	var customer int64
	here := func(id int64) bool {
		tx, committed := r.committed(t, id)
		return committed && wanted(tx)
	}
	query := "SELECT id, customer FROM " + table + " WHERE id BETWEEN ? AND ? ORDER BY id"
	return expectRows(c, query, first, last, here, []any{&customer}, func(id int64) error {
		if customer != r.transaction(id).customer {
			return wrong("row %d of %s names customer %d, who was not the transaction's", id, table, customer)
		}
		return nil
	})
}
