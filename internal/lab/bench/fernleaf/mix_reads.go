package fernleaf

import (
	"context"
	"database/sql"
)

const (
	showPhoto = "SELECT p.owner, p.price, p.title, p.sold, a.name FROM photos p JOIN accounts a ON a.id = p.owner WHERE p.id = ?"
	// showGallery and showOrders each read a page of an index.
	showGallery = "SELECT l.place, p.id, p.owner, p.price, p.title FROM listings l JOIN photos p ON p.id = l.photo " +
		"WHERE l.gallery = ? AND l.place >= ? ORDER BY l.place LIMIT 10"
	showOrders = "SELECT o.id, o.edition, o.buyer FROM orders o WHERE o.photo = ? ORDER BY o.edition DESC LIMIT 10"
	pageRows   = 10
)

// view is one of the mix's reads: a single statement outside any transaction.
func (r *run) view(ctx context.Context, number int64, req *request) error {
	random := r.random(readStream, number)
	database, photoID := r.pick(random)
	t, kind := r.tenants[database], random.Float64()
	gallery, page, customer := r.pickGallery(random), random.Int64N(galleryPlaces/pageRows), 1+random.Int64N(r.Accounts)
	return r.serve(ctx, t.readPool, req, func(c *conn) error {
		switch {
		case kind < 0.5:
			return r.viewPhoto(c, t, photoID)
		case kind < 0.65:
			return r.viewGallery(c, gallery, page*pageRows)
		case kind < 0.85:
			return r.viewOrders(c, t, photoID)
		}
		_, err := r.loadCustomer(c, t, customer)
		return err
	})
}

func (r *run) viewPhoto(c *conn, t *tenant, id int64) error {
	var (
		p     photo
		sold  int64
		owner string
	)
	least := t.counts[id].least()
	if err := c.get(showPhoto, r.photoKey(id), &p.owner, &p.price, &p.title, &sold, &owner); err != nil {
		return err
	}
	if owner != r.accountName(p.owner) {
		return wrong("photo %d is joined to the account %q", id, owner)
	}
	if err := t.counts[id].check("sales of photo", id, least, sold); err != nil {
		return err
	}
	return r.checkPhoto(id, p)
}

func (r *run) viewGallery(c *conn, gallery, from int64) error {
	var (
		p         photo
		place, id int64
	)
	next := from
	n, err := c.each(showGallery, []any{gallery, from}, []any{&place, &id, &p.owner, &p.price, &p.title}, func() error {
		listed := r.listedPhoto(gallery, place)
		if place != next || id != r.photoKey(listed) {
			return wrong("gallery %d has photo %d at place %d, where place %d was due", gallery, id, place, next)
		}
		next++
		return r.checkPhoto(listed, p)
	})
	if err == nil && n != pageRows {
		return wrong("a page of gallery %d has %d rows", gallery, n)
	}
	return err
}

// viewOrders reads a photo's latest orders, whose editions must count down with no gap.
func (r *run) viewOrders(c *conn, t *tenant, photoID int64) error {
	var id, edition, buyer, latest, seen int64
	least := t.counts[photoID].least()
	_, err := c.each(showOrders, []any{photoID}, []any{&id, &edition, &buyer}, func() error {
		if seen == 0 {
			latest = edition
		}
		if tx := r.transaction(id); edition != latest-seen || !tx.isSale() || tx.photoID != photoID || tx.customer != buyer {
			return wrong("photo %d shows order %d of buyer %d as edition %d, where %d was due", photoID, id, buyer, edition, latest-seen)
		}
		seen++
		return nil
	})
	if err != nil {
		return err
	}
	if seen != min(latest, pageRows) {
		return wrong("photo %d shows %d of its %d orders", photoID, seen, latest)
	}
	return t.counts[photoID].check("orders of photo", photoID, least, latest)
}

func (r *run) loadCustomer(c *conn, t *tenant, id int64) (version int64, err error) {
	var (
		gotID, spent  int64
		name, address string
		updated       sql.NullString
	)
	edits := &t.customers[id].edits
	least := edits.least()
	if err := c.get(findCustomer, id, &gotID, &name, &address, &spent, &version, &updated); err != nil {
		return 0, err
	}
	if gotID != id || name != r.customerName(id) || address != r.address(id, version) || updated.Valid != (version > 0) {
		return 0, wrong("customer %d at version %d is %d, %q of %q, updated at %q", id, version, gotID, name, address, updated.String)
	}
	return version, edits.check("edits of customer", id, least, version)
}
