package fernleaf

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/varvedb/varve/internal/lab/bench/load"
)

var schema = []string{
	`CREATE TABLE IF NOT EXISTS accounts (id BIGINT PRIMARY KEY, name VARCHAR(100) NOT NULL, balance BIGINT NOT NULL)`,
	`CREATE TABLE IF NOT EXISTS photos (id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, price INT NOT NULL,
		sold BIGINT NOT NULL, title VARCHAR(100) NOT NULL, caption VARCHAR(500) NOT NULL)`,
	`CREATE TABLE IF NOT EXISTS licences (id BIGINT PRIMARY KEY, photo BIGINT NOT NULL, buyer BIGINT NOT NULL,
		price INT NOT NULL, issued DATETIME(6) NOT NULL, KEY by_photo (photo))`,
	`CREATE TABLE IF NOT EXISTS images (licence BIGINT PRIMARY KEY, image LONGBLOB NOT NULL)`,
	`CREATE TABLE IF NOT EXISTS archive (id BIGINT PRIMARY KEY, shelf BIGINT NOT NULL, notes VARCHAR(1000) NOT NULL,
		KEY by_shelf (shelf))`,
	`CREATE TABLE IF NOT EXISTS vouchers (id BIGINT PRIMARY KEY, code BIGINT NOT NULL, UNIQUE KEY by_code (code))`,
}

const (
	skew       = 0.99
	notesBytes = 1000
	shelfRows  = 1000 // of the archive, scattered evenly over it
)

// Each kind of thing has its own stream of random numbers.
const (
	photoStream = iota + 1
	captionStream
	accountStream
	notesStream
	saleStream
	readStream
	poolStream
	customerStream
	addressStream
	listingStream
	codeStream
)

// world makes up the data. Ids start at 1.
type world struct {
	Config
	hottest                       map[int64]bool // the ids of the hottestPhotos
	words                         []string
	photoOf, galleryOf, databases *load.Zipf
	// Images are cut from the pool, since making 8 MB of random bytes would add
	// several milliseconds to the wait that is being measured.
	pool []byte

	unshuffle int64 // see vouchers.go
}

func newWorld(cfg Config) *world {
	w := &world{Config: cfg, photoOf: load.NewZipf(uint64(cfg.Photos), skew), databases: load.NewZipf(uint64(cfg.Databases), skew)}
	if cfg.Workload.isMix() {
		w.photoOf, w.galleryOf = load.NewZipf(uint64(cfg.Photos), mixSkew), load.NewZipf(uint64(w.galleries()), mixSkew)
	}
	w.hottest = map[int64]bool{}
	for rank := range uint64(hottestPhotos) {
		w.hottest[1+int64(w.photoOf.OfRank(1+rank))] = true
	}
	w.unshuffle = unshuffle(cfg.GeneratedVouchers)
	random := w.random(poolStream, 0)
	// A vocabulary of this size makes text compress about as well as prose does.
	w.words = make([]string, 8192)
	for i := range w.words {
		word := make([]byte, 3+random.IntN(7))
		for j := range word {
			word[j] = byte('a' + random.IntN(26))
		}
		w.words[i] = string(word)
	}
	for cfg.ImageShare > 0 && int64(len(w.pool)) < 8*cfg.ImageMax {
		w.pool = binary.LittleEndian.AppendUint64(w.pool, random.Uint64())
	}
	return w
}

func (w *world) random(stream uint64, id int64) *rand.Rand {
	// PCG's first outputs are alike for seeds that are alike, so spread the ids out.
	x := (uint64(id)<<8 | stream) * 0x9e3779b97f4a7c15
	return rand.New(rand.NewPCG(w.Seed^x, x^x>>29))
}

func (w *world) text(random *rand.Rand, size int) string {
	text := make([]byte, 0, size+10)
	for len(text) < size {
		text = append(append(text, w.words[random.IntN(len(w.words))]...), ' ')
	}
	return string(append(text[:size-1], '.'))
}

type photo struct {
	owner, price int64
	title        string
}

// photoKey returns the id in the table of photos. Everywhere else the photos in use are numbered without gaps.
func (w *world) photoKey(id int64) int64 { return 1 + (id-1)*w.PhotoGap }

func (w *world) photo(id int64) photo    { return w.photoWithID(w.photoKey(id)) }
func (w *world) caption(id int64) string { return w.captionWithID(w.photoKey(id)) }

func (w *world) photoWithID(id int64) photo {
	random := w.random(photoStream, id)
	return photo{owner: 1 + random.Int64N(w.Accounts), price: 100 + random.Int64N(9900), title: w.text(random, 20+random.IntN(40))}
}

func (w *world) captionWithID(id int64) string {
	random := w.random(captionStream, id)
	if w.GeneratedPhotos > 0 {
		return w.text(random, GeneratedPhotoBytes) // of which the row keeps what fits
	}
	return w.text(random, 50+random.IntN(150))
}

func (w *world) accountName(id int64) string { return w.text(w.random(accountStream, id), 24) }
func (w *world) notes(id int64) string       { return w.text(w.random(notesStream, id), notesBytes) }
func (w *world) shelves() int64              { return max(1, w.ArchiveRows/shelfRows) }

// coldRows is how many rows a cold read chooses from: the archive's, or else the generated photos.
func (w *world) coldRows() int64 { return cmp.Or(w.ArchiveRows, w.GeneratedPhotos) }

// pick chooses a database and a photo, each with a Zipf skew.
func (w *world) pick(random *rand.Rand) (database int, photoID int64) {
	database = int(w.databases.Draw(random))
	if w.Workload == HotRow {
		return database, 1
	}
	return database, 1 + int64(w.photoOf.Draw(random))
}

// image draws its size so that each doubling is as likely as any other.
func (w *world) image(random *rand.Rand) []byte {
	size := int(float64(w.ImageMin) * math.Pow(float64(w.ImageMax)/float64(w.ImageMin), random.Float64()))
	return w.pool[random.IntN(len(w.pool)-size):][:size]
}

// sale is what one transaction of the simple workloads does. Its number is the id of its licence.
type sale struct {
	number, photoID, buyer int64
	database               int
	image                  []byte // or nil
	archiveID              int64  // or zero
}

func (w *world) sale(number int64) sale {
	random := w.random(saleStream, number)
	s := sale{number: number, buyer: 1 + random.Int64N(w.Accounts)}
	s.database, s.photoID = w.pick(random)
	switch x := random.Float64(); {
	case x < w.ImageShare:
		s.image = w.image(random)
	case x < w.ImageShare+w.ColdShare:
		s.archiveID = 1 + random.Int64N(w.coldRows())
	}
	return s
}
