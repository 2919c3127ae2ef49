// Package fernleaf is the workload of a photo-licensing service, sent over the
// MySQL wire by a stock driver, so that it runs against any MySQL server.
//
// Every row and every sale is a function of the run's seed and its own number.
// That lets the client check each answer, and the books at the end, while
// remembering only a few counters.
package fernleaf

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Workload names what a run does once its tables are filled.
type Workload string

const (
	// Sales is the main job: read a photo, count the sale, credit the photo's
	// owner, insert a licence, commit.
	Sales Workload = "sales"
	// HotRow sells one and the same photo every time.
	HotRow Workload = "hot-row"
	// ReadCounter reads the photo's counter, and writes back one more than it read.
	ReadCounter Workload = "read-counter"
	// PointReads reads photos and sells none.
	PointReads Workload = "point-reads"
	// Scans reads ranges of the archive's index, and then the whole archive.
	Scans Workload = "scans"
	// Load only fills the tables, and leaves them for a later run.
	Load Workload = "load"
)

var workloads = []Workload{Sales, HotRow, ReadCounter, PointReads, Scans, Load}

// Config describes a run. Start from Default.
type Config struct {
	Servers        []string // HOST:PORT; any must serve any database
	User, Password string
	Text           bool // send statements as text instead of preparing them
	Connections    int  // most transactions at once
	// Timeout is how long a server may be silent before its connection is given
	// up, and Patience how long one request may go on failing before the run is.
	Timeout, Patience time.Duration

	Seed                          uint64
	Databases                     int
	Photos, Accounts, ArchiveRows int64 // in each database
	StatementBytes                int64 // of each INSERT that fills a table; zero is a thousand rows
	Loaded                        bool  // by an earlier Load with the same seed and sizes
	Keep                          bool  // do not drop the databases at the end

	Workload           Workload
	Rate               float64 // a second, over all databases; zero is a closed loop
	ReadRate           float64 // point reads a second, alongside the sales
	Warmup, Duration   time.Duration
	Drain              time.Duration // how long after the end a backlog may still be started
	ImageShare         float64       // of sales that insert an image
	ImageMin, ImageMax int64
	ColdShare          float64 // of sales that read a row of the archive

	MetricsAddrs []string // the --http addresses of Varve's nodes
	PID          int      // of any other server, if it runs on this machine

	// Finish, if it is closed, ends the traffic before Duration is up. The audit still follows.
	Finish <-chan struct{}

	Interval time.Duration // between ticks
	OnTick   func(Tick)    // optional
	OnPhase  func(string)  // optional
}

// Default returns the main job, without a seed.
func Default() Config {
	return Config{
		Servers: []string{"127.0.0.1:3306"}, User: "root", Connections: 2000, Timeout: 30 * time.Second, Patience: 2 * time.Minute,
		Databases: 1, Photos: 1_000_000, Accounts: 100_000,
		Workload: Sales, Rate: 5000, ReadRate: 1000, Warmup: 5 * time.Second, Duration: 30 * time.Second, Drain: 10 * time.Second,
		ImageMin: 100_000, ImageMax: 8_000_000, Interval: 5 * time.Second,
	}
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
	case min(c.Rate, c.ReadRate) < 0 || min(c.Warmup, c.Drain) < 0 || min(c.ArchiveRows, c.StatementBytes) < 0:
		return errors.New("rates, times and sizes cannot be negative")
	case min(c.ImageShare, c.ColdShare) < 0 || c.ImageShare+c.ColdShare > 1:
		return errors.New("the shares of images and cold reads must be from 0 to 1, together")
	case c.ImageMin < 1 || c.ImageMax < c.ImageMin:
		return errors.New("the smallest image must have at least a byte, and be no larger than the largest")
	case c.ArchiveRows == 0 && (c.ColdShare > 0 || c.Workload == Scans):
		return errors.New("cold reads and scans need an archive: give it some rows")
	}
	return nil
}
