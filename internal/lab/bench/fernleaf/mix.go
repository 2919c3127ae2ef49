package fernleaf

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
)

// mixSchema has the tables that the mix needs besides photos, accounts and images.
var mixSchema = []string{
	`CREATE TABLE IF NOT EXISTS customers (id BIGINT PRIMARY KEY, name VARCHAR(100) NOT NULL, address VARCHAR(200) NOT NULL,
		spent BIGINT NOT NULL, lock_version INT NOT NULL, updated_at DATETIME(6))`,
	`CREATE TABLE IF NOT EXISTS revisions (id BIGINT PRIMARY KEY, customer BIGINT NOT NULL, version INT NOT NULL,
		KEY by_customer (customer, version))`,
	`CREATE TABLE IF NOT EXISTS orders (id BIGINT PRIMARY KEY, photo BIGINT NOT NULL, edition BIGINT NOT NULL, buyer BIGINT NOT NULL,
		price INT NOT NULL, placed DATETIME(6) NOT NULL, KEY by_photo (photo, edition), KEY by_buyer (buyer))`,
	`CREATE TABLE IF NOT EXISTS listings (id BIGINT PRIMARY KEY, gallery BIGINT NOT NULL, place INT NOT NULL, photo BIGINT NOT NULL,
		KEY by_gallery (gallery, place))`,
}

const (
	// mixSkew gives the most popular of a million photos 4.9% of the sales.
	mixSkew = 0.95
	// hottestPhotos are those that the usual rate offers ten sales a second or more, which is all that durable reads allow.
	hottestPhotos = 23
	// editShare of the transactions edit a customer. The rest are sales.
	editShare = 0.2
	// featuredPhoto is the row that OneRow and FloodedRow contend for. It is the
	// one that the other traffic wants least.
	featuredPhoto = 1
	galleryPlaces = 200
)

// transaction is one of the mix's writes: a sale, or if it has no photo an edit
// of the customer. Its number is the id of its order or its revision.
type transaction struct {
	number, customer, photoID int64
	database                  int
	featured                  bool   // it is a sale of featuredPhoto
	updatesFirst              bool   // it counts the sale and then reads, instead of locking first
	image                     []byte // or nil
	archiveID                 int64  // or zero

	// These are for a Variety.
	writer    Writer  // or empty
	relatedID int64   // a photo that a sale reads plainly, or zero
	liked     []int64 // the photos whose likes it adds to
}

func (t transaction) isSale() bool { return t.photoID != 0 && !t.isVisit() }
func (t transaction) isEdit() bool { return t.photoID == 0 && !t.isVisit() }

func (w *world) transaction(number int64) transaction {
	random := w.random(saleStream, number)
	t := transaction{number: number, customer: 1 + random.Int64N(w.Accounts)}
	t.database, t.photoID = w.pick(random)
	if w.Workload == FloodedRow && random.Float64()*(w.Rate+w.FloodRate) < w.FloodRate {
		t.database, t.photoID, t.featured = 0, featuredPhoto, true
		return t
	}
	switch x := random.Float64(); {
	case x < w.ImageShare:
		t.image = w.image(random)
	case x < w.ImageShare+w.ColdShare:
		t.archiveID = 1 + random.Int64N(w.coldRows())
	case x >= 1-editShare:
		t.photoID = 0
	case w.Workload == OneRow:
		t.photoID, t.featured, t.updatesFirst = featuredPhoto, true, random.IntN(2) == 0
	}
	if t.image == nil && t.archiveID == 0 {
		w.vary(&t, random)
	}
	return t
}

func (w *world) customerName(id int64) string { return w.text(w.random(customerStream, id), 20) }

// address is a function of the version, so that any read of a customer can be checked.
func (w *world) address(id, version int64) string {
	return w.text(w.random(addressStream, version*(w.Accounts+1)+id), 80)
}

// galleries hold about as many listings as there are customers.
func (w *world) galleries() int64 { return max(1, w.Accounts/galleryPlaces) }

// listedPhoto returns the photo at a place, from 0, in a gallery.
func (w *world) listedPhoto(gallery, place int64) int64 {
	return 1 + w.random(listingStream, gallery*galleryPlaces+place).Int64N(w.Photos)
}

func (w *world) pickGallery(random *rand.Rand) int64 { return int64(w.galleryOf.Draw(random)) }

// prepareMix adds the mix's own tables to those that every workload has.
func (r *run) prepareMix(ctx context.Context) error {
	schema := mixSchema
	if r.FullText {
		schema = append([]string{strings.TrimSuffix(schema[0], ")") + ", FULLTEXT (address))"}, schema[1:]...)
	}
	if r.Sale == OneCall {
		schema = append([]string{dropSell, createSell}, schema...)
	}
	err := r.forEachTenant(ctx, func(ctx context.Context, t *tenant) error {
		if err := r.execute(ctx, t.pool, schema...); err != nil || !r.hasVisits() {
			return err
		}
		t.likes = make([]counter, r.Photos+1)
		return r.retry(ctx, t.pool, r.prepareVisits)
	})
	if err != nil {
		return err
	}
	_, err = r.fillTables(ctx, []tableFill{
		{"customers", r.Accounts, func(to []byte, id int64) []byte {
			return fmt.Appendf(to, "(%d,'%s','%s',0,0,NULL),", id, r.customerName(id), r.address(id, 0))
		}},
		{"listings", r.galleries() * galleryPlaces, func(to []byte, id int64) []byte {
			// A gallery's rows are scattered over the table, as if added over time.
			gallery, place := (id-1)%r.galleries(), (id-1)/r.galleries()
			return fmt.Appendf(to, "(%d,%d,%d,%d),", id, gallery, place, r.photoKey(r.listedPhoto(gallery, place)))
		}},
	})
	return err
}

// customerBooks is what the client knows of one customer.
type customerBooks struct {
	edits counter
	spent atomic.Int64
}

// numberSet holds the numbers of transactions.
type numberSet struct{ numbers sync.Map }

func (s *numberSet) add(number int64) { s.numbers.Store(number, nil) }

func (s *numberSet) has(number int64) bool {
	_, found := s.numbers.Load(number)
	return found
}
