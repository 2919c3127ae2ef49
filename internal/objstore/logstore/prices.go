package logstore

import "github.com/varvedb/varve/internal/objstore"

// S3 Express One Zone's list prices in us-east-1, in dollars. Deletes are free.
const (
	dollarsPerWrite    = 0.00113 / 1000 // PUT or LIST
	dollarsPerRead     = 0.00003 / 1000
	dollarsPerUpload   = 0.0032 / (1 << 30) // for each byte
	dollarsPerDownload = 0.0006 / (1 << 30)
)

// Dollars returns what some requests to a log store would cost on S3 Express One Zone, storage aside.
func Dollars(s objstore.Stats) float64 {
	return float64(s.Creates+s.Lists)*dollarsPerWrite + float64(s.Gets)*dollarsPerRead +
		float64(s.BytesWritten)*dollarsPerUpload + float64(s.BytesRead)*dollarsPerDownload
}

// SegmentDollars returns the price of one segment in so many log stores, with the reads of markers that it brings, and without its bytes.
func SegmentDollars(stores int) float64 {
	return Dollars(objstore.Stats{Creates: int64(stores), Gets: int64(stores - 1)})
}

// Dollars is the sum for all the requests that have been sent through the Pool, which may be nil.
func (p *Pool) Dollars() (sum float64) {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, store := range p.reached {
		sum += Dollars(store.client.Stats())
	}
	return sum
}
