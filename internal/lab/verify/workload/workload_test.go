package workload

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

func TestClientsMustFinishSoonAfterTheLoad(t *testing.T) {
	for busy, alarms := range map[time.Duration]int{59 * time.Second: 0, 61 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "record.json.gz")
			writer, err := record.Create(path, record.Header{})
			if err != nil {
				t.Fatal(err)
			}
			finish := make(chan struct{})
			b := (&Workload{Config: Config{Patience: time.Minute, Record: writer}}).newBackground(t.Context(), finish)
			b.clients.Go(func() {
				time.Sleep(time.Hour)
				close(finish)
				time.Sleep(busy)
			})
			b.wait()
			if err := writer.Close(); err != nil {
				t.Fatal(err)
			}
			if r, err := record.Load(path); err != nil {
				t.Fatal(err)
			} else if len(r.Alarms) != alarms {
				t.Errorf("a client that was busy for %v raised %v", busy, r.Alarms)
			}
		})
	}
}
