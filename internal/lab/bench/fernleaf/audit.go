package fernleaf

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"strings"
)

const auditRows = 10_000 // to a statement

// auditStep checks the ids from 1 to ids of one table, a batch at a time.
type auditStep struct {
	what  string
	ids   int64
	batch int64
	check func(c *conn, t *tenant, first, last int64) error
}

// audit balances the books: the tables must hold every sale that was made, whole
// and once, and nothing else.
func (r *run) audit(ctx context.Context) error {
	steps := []auditStep{
		r.photoAudit(),
		{"the index of licences", r.Photos, auditRows, r.auditIndex},
		{"accounts", r.Accounts, auditRows, r.auditAccounts},
		{"licences", r.sales.Load(), auditRows, r.auditLicences},
		{"images", r.sales.Load(), r.imageBatch(), r.auditImages},
	}
	if r.Workload.isMix() {
		steps = r.mixAudit()
	} else if r.Workload == Vouchers {
		steps = []auditStep{{"vouchers", r.sales.Load(), auditRows, r.auditVouchers}}
	} else if r.Workload == Stock {
		steps = []auditStep{{"the stock", 1, 1, r.auditStock}}
	}
	return r.check(ctx, steps...)
}

func (r *run) check(ctx context.Context, steps ...auditStep) error {
	for _, step := range steps {
		err := r.inBatches(ctx, step.ids, step.batch, func(ctx context.Context, t *tenant, first, last int64) error {
			return r.retry(ctx, t.pool, func(c *conn) error { return step.check(c, t, first, last) })
		})
		if err != nil {
			return fmt.Errorf("auditing %s: %w", step.what, err)
		}
	}
	return nil
}

// imageBatch is a run of sales that has a few images in it.
func (r *run) imageBatch() int64 { return int64(min(auditRows, 4/r.ImageShare)) }

// expectRows checks that a query on a run of ids gives a row for just those that
// are wanted, in order. The id is its first column.
func expectRows(c *conn, query string, first, last int64, wanted func(id int64) bool, dest []any, check func(id int64) error) error {
	var id int64
	next := first
	skip := func() {
		for next <= last && wanted != nil && !wanted(next) {
			next++
		}
	}
	_, err := c.each(query, []any{first, last}, append([]any{&id}, dest...), func() error {
		skip()
		if id != next || id > last {
			return wrong("found row %d where %d was due", id, next)
		}
		next++
		return check(id)
	})
	skip()
	if err == nil && next <= last {
		return wrong("row %d is missing", next)
	}
	return err
}

func (r *run) photoAudit() auditStep {
	if r.GeneratedPhotos > 0 {
		const listedRows = 100
		return auditStep{"photos", r.Photos, listedRows, r.auditGeneratedPhotos}
	}
	return auditStep{"photos", r.Photos, auditRows, r.auditPhotos}
}

// auditGeneratedPhotos asks for each photo in use by its id, and reads none of those in between.
func (r *run) auditGeneratedPhotos(c *conn, t *tenant, first, last int64) error {
	var (
		p         photo
		key, sold int64
		caption   string
	)
	var keys []any
	for id := first; id <= last; id++ {
		keys = append(keys, r.photoKey(id))
	}
	query := "SELECT id, owner, price, title, sold, caption FROM photos WHERE id IN (?" + strings.Repeat(",?", len(keys)-1) + ") ORDER BY id"
	next := first
	_, err := c.each(query, keys, []any{&key, &p.owner, &p.price, &p.title, &sold, &caption}, func() error {
		id := next
		next++
		if id > last || key != r.photoKey(id) {
			return wrong("found the photo with id %d where photo %d was due", key, id)
		}
		if want := t.counts[id].least(); sold != want || len(caption) < GeneratedPhotoBytes/2 || !strings.HasPrefix(r.caption(id), caption) {
			return wrong("photo %d was sold %d times, but shows %d and the caption %q", id, want, sold, caption)
		}
		return r.checkPhoto(id, p)
	})
	if err == nil && next <= last {
		return wrong("photo %d is missing", next)
	}
	return err
}

func (r *run) auditPhotos(c *conn, t *tenant, first, last int64) error {
	var (
		p       photo
		sold    uint32
		caption string
	)
	const query = "SELECT id, owner, price, title, sold, caption FROM photos WHERE id BETWEEN ? AND ? ORDER BY id"
	return expectRows(c, query, first, last, nil, []any{&p.owner, &p.price, &p.title, &sold, &caption}, func(id int64) error {
		if want := t.counts[id].acknowledged.Load(); sold != want || caption != r.caption(id) {
			return wrong("photo %d was sold %d times, but shows %d and the caption %q", id, want, sold, caption)
		}
		return r.checkPhoto(id, p)
	})
}

func (r *run) auditIndex(c *conn, t *tenant, first, last int64) error {
	var count uint32
	sold := func(id int64) bool { return t.counts[id].acknowledged.Load() > 0 }
	const query = "SELECT photo, COUNT(*) FROM licences WHERE photo BETWEEN ? AND ? GROUP BY photo ORDER BY photo"
	return expectRows(c, query, first, last, sold, []any{&count}, func(id int64) error {
		if want := t.counts[id].acknowledged.Load(); count != want {
			return wrong("photo %d has %d licences, not %d", id, count, want)
		}
		return nil
	})
}

func (r *run) auditAccounts(c *conn, t *tenant, first, last int64) error {
	var balance int64
	const query = "SELECT id, balance FROM accounts WHERE id BETWEEN ? AND ? ORDER BY id"
	return expectRows(c, query, first, last, nil, []any{&balance}, func(id int64) error {
		if want := t.revenue[id].Load(); balance != want {
			return wrong("account %d holds %d, not %d", id, balance, want)
		}
		return nil
	})
}

func (r *run) auditLicences(c *conn, t *tenant, first, last int64) error {
	var photoID, buyer, price int64
	here := func(id int64) bool { return r.tenants[r.sale(id).database] == t }
	const query = "SELECT id, photo, buyer, price FROM licences WHERE id BETWEEN ? AND ? ORDER BY id"
	return expectRows(c, query, first, last, here, []any{&photoID, &buyer, &price}, func(id int64) error {
		if s := r.sale(id); photoID != s.photoID || buyer != s.buyer || price != r.photo(photoID).price {
			return wrong("licence %d is for photo %d, buyer %d and price %d, which is not what was sold", id, photoID, buyer, price)
		}
		return nil
	})
}

// imageIn returns the image that a transaction has put in this database, or nil.
func (r *run) imageIn(t *tenant, number int64) []byte {
	if r.Workload.isMix() {
		if tx, committed := r.committed(t, number); committed {
			return tx.image
		}
	} else if s := r.sale(number); r.tenants[s.database] == t {
		return s.image
	}
	return nil
}

func (r *run) auditImages(c *conn, t *tenant, first, last int64) error {
	var image sql.RawBytes
	here := func(id int64) bool { return r.imageIn(t, id) != nil }
	const query = "SELECT licence, image FROM images WHERE licence BETWEEN ? AND ? ORDER BY licence"
	return expectRows(c, query, first, last, here, []any{&image}, func(id int64) error {
		if !bytes.Equal(image, r.imageIn(t, id)) {
			return wrong("the image of licence %d has other bytes", id)
		}
		return nil
	})
}
