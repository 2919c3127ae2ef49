package wal_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

func TestLargeRecordsInAChainTakeTheirPlacesBeforeTheyAreUploaded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Hostile())
		writer, began := w.newWriter(1), time.Now()
		for range 8 {
			payload := make([]byte, 1<<20)
			rand.Read(payload)
			entry, err := writer.Admit(wal.InChain(w.Context()), payload)
			w.must(err)
			_, err = writer.Append(entry)
			w.must(err)
			writer.payloads = append(writer.payloads, payload)
		}
		if took := time.Since(began); took > 0 {
			w.Errorf("they waited %v for the store", took)
		}
		w.must(writer.WaitDurable(w.Context(), 8))
		log := w.log("successor", 1)
		w.wantRecords(log, w.sealAndRead(log, firstEpoch, base.Commit{}), writer.payloads)
	})
}
