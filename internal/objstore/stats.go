package objstore

import (
	"sync/atomic"
	"time"
)

// Stats counts what a Client has sent. Retries and hedges are included in the
// counts by kind.
type Stats struct {
	Creates int64 `json:"creates"`
	Gets    int64 `json:"gets"`
	Lists   int64 `json:"lists"`
	Deletes int64 `json:"deletes"` // requests, each of up to MaxBatch names

	BytesWritten int64 `json:"bytes_written"`
	BytesRead    int64 `json:"bytes_read"`

	Retries   int64 `json:"retries"`
	Hedges    int64 `json:"hedges"`
	Raced     int64 `json:"raced"` // extra copies of reads
	Throttles int64 `json:"throttles"`
	Timeouts  int64 `json:"timeouts"`
	BadBodies int64 `json:"bad_bodies"` // short, or failed their check
}

// S3 Standard's list prices in us-east-1, in dollars. Deletes are free.
const (
	dollarsPerWrite = 0.005 / 1000 // PUT or LIST
	dollarsPerRead  = 0.0004 / 1000
)

// StorageDollars returns what it costs to keep so many bytes on S3 Standard for a month.
func StorageDollars(bytes int64) float64 { return 0.023 * float64(bytes) / (1 << 30) }

// BillingMonth is the month that cloud prices are quoted for.
const BillingMonth = 730 * time.Hour

// Dollars returns what the requests would cost on S3, storage aside.
func (s Stats) Dollars() float64 {
	return float64(s.Creates+s.Lists)*dollarsPerWrite + float64(s.Gets)*dollarsPerRead
}

// CreateDollars returns what so many creates would cost on S3. It need not be a whole number.
func CreateDollars(creates float64) float64 { return creates * dollarsPerWrite }

// counter indexes counters. The first few are the request kinds.
type counter int

const (
	countBytesWritten = counter(kinds) + iota
	countBytesRead
	countRetries
	countHedges
	countRaced
	countThrottles
	countTimeouts
	countBadBodies

	counterCount
)

type counters [counterCount]atomic.Int64

func (c *Client) count(which counter, n int64) {
	c.tenant.counters[which].Add(n)
	if c.tenant != c.root {
		c.root.counters[which].Add(n)
	}
}

// Stats returns the counts of this view. Those of the Client that NewClient
// returned include all its tenants'.
func (c *Client) Stats() Stats {
	n := &c.tenant.counters
	return Stats{
		Creates:      n[kindCreate].Load(),
		Gets:         n[kindGet].Load(),
		Lists:        n[kindList].Load(),
		Deletes:      n[kindDelete].Load(),
		BytesWritten: n[countBytesWritten].Load(),
		BytesRead:    n[countBytesRead].Load(),
		Retries:      n[countRetries].Load(),
		Hedges:       n[countHedges].Load(),
		Raced:        n[countRaced].Load(),
		Throttles:    n[countThrottles].Load(),
		Timeouts:     n[countTimeouts].Load(),
		BadBodies:    n[countBadBodies].Load(),
	}
}
