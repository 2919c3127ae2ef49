// Package fernleaf is the workload of a photo-licensing service, sent over the
// MySQL wire by a stock driver, so that it runs against any MySQL server.
//
// Every row and every transaction is a function of the run's seed and its own number.
// That lets the client check each answer, and the books at the end, while
// remembering only a few counters.
package fernleaf

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

// Workload names what a run does once its tables are filled.
type Workload string

const (
	// Mix is the main job, written as an application would write it: sales that
	// lock a popular row and go on for several statements, an ORM's edits, joins,
	// pages of an index, and images, all through one pool of connections.
	Mix Workload = "mix"
	// OneRow is the mix with every sale of the same photo. Half lock it and then
	// update it, and half update it and then read it.
	OneRow Workload = "one-row"
	// FloodedRow is the mix, and beside it more sales of one photo than its row can take.
	FloodedRow Workload = "flooded-row"
	// Sales is the simple sale of the baseline, which takes no lock and never reads
	// its counter: read a photo, count the sale, credit the owner, insert a licence.
	Sales Workload = "sales"
	// HotRow is Sales of one and the same photo every time.
	HotRow Workload = "hot-row"
	// ReadCounter reads the photo's counter, and writes back one more than it read.
	ReadCounter Workload = "read-counter"
	// PointReads reads photos and sells none.
	PointReads Workload = "point-reads"
	// Scans reads ranges of the archive's index, and then the whole archive.
	Scans Workload = "scans"
	// Vouchers inserts rows that have a random unique key.
	Vouchers Workload = "vouchers"
	// Stock takes from one row by a guarded update, in a transaction, until it has sold out.
	Stock Workload = "stock"
	// Load only fills the tables, and leaves them for a later run.
	Load Workload = "load"
)

var workloads = []Workload{Mix, OneRow, FloodedRow, Sales, HotRow, ReadCounter, PointReads, Scans, Vouchers, Stock, Load}

func (w Workload) isMix() bool { return w == Mix || w == OneRow || w == FloodedRow }

// Config describes a run. Start from Default.
type Config struct {
	Servers        []string // HOST:PORT; any must serve any database
	User, Password string
	Text           bool          // send statements as text instead of preparing them
	Connections    int           // most transactions at once; in a mix, reads count too
	TLS            *tls.Config   // or nil
	Distance       time.Duration // added to every round trip
	SessionSetup   []string      // statements that each connection runs first
	// Timeout is how long a server may be silent before its connection is given
	// up, and Patience how long one request may go on failing before the run is.
	Timeout, Patience time.Duration

	Seed                          uint64
	Databases                     int
	Photos, Accounts, ArchiveRows int64 // in each database
	StatementBytes                int64 // of each INSERT that fills a table; zero is a thousand rows
	Loaded                        bool  // by an earlier Load with the same seed and sizes
	Keep                          bool  // do not drop the databases at the end
	// GeneratedPhotos and GeneratedVouchers are rows that Load leaves for Generate. The traffic
	// uses only Photos of the photos, whose ids are PhotoGap apart, and cold reads go to any.
	GeneratedPhotos, GeneratedVouchers, PhotoGap int64

	// HotRows, unless it is empty, is given to each database as "varve hot-rows" would.
	HotRows string
	// ReplicaServers, if there are any, take the reads, through sessions of their own that ask for replicas.
	ReplicaServers []string
	// Sale and Tries are for a mix. A transaction that has been refused Tries times is given up.
	// Zero is no limit, except for images and sales of a flooded row.
	Sale  SaleForm
	Tries int
	// FullText has a mix index the words of the address, a dozen, all of which each edit replaces.
	FullText bool
	Variety

	Workload           Workload
	Rate               float64 // a second, over all databases; zero is a closed loop
	ReadRate           float64 // reads a second, alongside the transactions
	Warmup, Duration   time.Duration
	Drain              time.Duration // how long after the end a backlog may still be started
	ImageShare         float64       // of transactions that insert an image
	ImageMin, ImageMax int64
	ColdShare          float64 // of transactions that read a row of the archive
	// FloodedRow offers FloodRate sales a second of one photo, on top of Rate. Each
	// holds the row for FloodHold, so the row's limit hardly depends on the machine.
	FloodRate float64
	FloodHold time.Duration

	MetricsAddrs []string // the --http addresses of Varve's nodes
	PID          int      // of any other server, if it runs on this machine

	// Finish, if it is closed, ends the traffic before Duration is up. The audit still follows.
	Finish <-chan struct{}

	Interval time.Duration // between ticks
	OnTick   func(Tick)    // optional
	OnPhase  func(string)  // optional

	dial func(ctx context.Context, network, address string) (net.Conn, error) // a test's own network, or nil
}

// Default returns the usual settings of a workload, without a seed.
func Default(workload Workload) Config {
	cfg := Config{
		Servers: []string{"127.0.0.1:3306"}, User: "root", Connections: 2000, Timeout: 30 * time.Second, Patience: 2 * time.Minute,
		Databases: 1, Photos: 1_000_000, Accounts: 100_000, PhotoGap: 1,
		Workload: workload, Rate: 5000, ReadRate: 1000, Warmup: 5 * time.Second, Duration: 30 * time.Second, Drain: 10 * time.Second,
		ImageMin: 100_000, ImageMax: 8_000_000, Interval: 5 * time.Second,
		Sale: Interactive, Variety: Variety{Writers: allWriters}, FloodRate: 400, FloodHold: 5 * time.Millisecond,
	}
	if workload.isMix() {
		cfg.ReadRate, cfg.ImageShare = 5000, 0.002
	}
	return cfg
}

// Validate returns what is wrong with the settings, if anything.
func (c Config) Validate() error {
	switch {
	case !slices.Contains(workloads, c.Workload):
		return fmt.Errorf("unknown workload %q: want one of %v", c.Workload, workloads)
	case len(c.Servers) == 0:
		return errors.New("no server given")
	case min(int64(c.Connections), int64(c.Databases), c.Photos, c.Accounts) < 1:
		return errors.New("connections, databases, photos and accounts must each be at least 1")
	case min(c.Duration, c.Interval, c.Timeout, c.Patience) <= 0:
		return errors.New("the duration, the interval, the timeout and the patience must be positive")
	case min(c.Rate, c.ReadRate, c.FloodRate) < 0 || min(c.Warmup, c.Drain, c.Distance, c.FloodHold) < 0 || min(c.ArchiveRows, c.StatementBytes) < 0:
		return errors.New("rates, times and sizes cannot be negative")
	case min(c.ImageShare, c.ColdShare) < 0 || c.ImageShare+c.ColdShare > 1:
		return errors.New("the shares of images and cold reads must be from 0 to 1, together")
	case c.ImageMin < 1 || c.ImageMax < c.ImageMin:
		return errors.New("the smallest image must have at least a byte, and be no larger than the largest")
	case c.Workload == FloodedRow && c.Rate == 0:
		return errors.New("a flood needs a rate for the other transactions")
	case c.ArchiveRows == 0 && (c.ColdShare > 0 && c.GeneratedPhotos == 0 || c.Workload == Scans):
		return errors.New("cold reads and scans need an archive: give it some rows")
	}
	return errors.Join(c.validateSales(), c.validateVariety(), c.validateGenerated())
}

func (c Config) validateSales() error {
	switch {
	case !slices.Contains(saleForms, c.Sale):
		return fmt.Errorf("unknown form of sale %q: want one of %v", c.Sale, saleForms)
	case c.Tries < 0:
		return errors.New("the tries cannot be negative")
	case !c.Workload.isMix() && c.Workload != Load && (c.Sale != Interactive || c.Tries > 0):
		return errors.New("only a mix has forms of sale, and a limit on tries")
	case c.Workload == Stock && (c.Rate == 0 || c.Databases > 1):
		return errors.New("the stock is for one database, and needs a rate")
	case c.Sale != Interactive && (c.ColdShare > 0 || c.Workload == FloodedRow):
		return errors.New("cold reads and a flooded row need the interactive sale")
	}
	return nil
}

func (c Config) validateGenerated() error {
	switch {
	case c.PhotoGap < 1 || c.PhotoGap > 1 && c.GeneratedPhotos == 0:
		return errors.New("the gap between photos must be 1, or more if they are generated")
	case c.GeneratedPhotos != 0 && c.GeneratedPhotos/c.PhotoGap < c.Photos:
		return errors.New("the generated photos must be at least the photos in use times the gap between them")
	case c.GeneratedVouchers < 0 || c.GeneratedVouchers > maxGeneratedVouchers:
		return fmt.Errorf("at most %d vouchers can be generated", maxGeneratedVouchers)
	case c.Databases > 1 && (c.GeneratedPhotos > 0 || c.GeneratedVouchers > 0 || c.Workload == Vouchers):
		return errors.New("generated rows and vouchers are for one database")
	}
	return nil
}
