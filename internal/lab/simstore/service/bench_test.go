package service

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// BenchmarkService offers a fixed load to the service in its own process, with
// the default faults, through the SDK. Each op is a PUT or a GET; every object
// is written, read back and compared. A service that keeps up has waits of 125
// and 198.5 ms at p50 and p99, plus a body's time at 90 MB/s. Give it some
// seconds: -benchtime 200000x for requests, -benchtime 2000x for bytes.
func BenchmarkService(b *testing.B) {
	b.Run("requests/10000", func(b *testing.B) { offerLoad(b, 4<<10, 10_000) })
	b.Run("requests/20000", func(b *testing.B) { offerLoad(b, 4<<10, 20_000) })
	b.Run("bytes/500MB", func(b *testing.B) { offerLoad(b, 4e6, 125) })
	b.Run("bytes/1000MB", func(b *testing.B) { offerLoad(b, 4e6, 250) })
}

func offerLoad(b *testing.B, size, perSecond int) {
	control, kill := spawn(b, b.TempDir())
	must(b, control.SetFaults(b.Context(), simstore.Typical()))
	bucket := connect(b, control.Endpoint, "a")
	b.SetBytes(int64(size))
	waits := make([]time.Duration, b.N+b.N%2)
	noise()

	b.ResetTimer()
	var clients sync.WaitGroup
	start := time.Now()
	for i := 0; i < len(waits); i += 2 {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		clients.Go(func() {
			name, want := fmt.Sprintf("db/pack/%02x/%d", i/2%64, i), contents(int64(i), size)
			putErr := bucket.Create(b.Context(), name, want)
			written := time.Now()
			got, err := bucket.Get(b.Context(), name, objstore.Range{})
			waits[i], waits[i+1] = written.Sub(due), time.Since(written)
			if putErr != nil || !bytes.Equal(got, want) {
				b.Errorf("%s is wrong: %v, %v", name, putErr, err)
			}
		})
	}
	clients.Wait()
	b.StopTimer()

	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(kill().Seconds()/(float64(len(waits))/float64(perSecond)), "service-cores")
}
