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
			w.appendInChain(writer)
		}
		if took := time.Since(began); took > 0 {
			w.Errorf("they waited %v for the store", took)
		}
		w.must(writer.WaitDurable(w.Context(), 8))
		log := w.log("successor", 1)
		w.wantRecords(log, w.sealAndRead(log, firstEpoch, base.Commit{}), writer.payloads)
	})
}

func TestAChainsLargeRecordsStayOutOfASharedLogsSegments(t *testing.T) {
	inWorld(t, func(w *world) {
		shared, writer := w.newShared(), w.newWriter(1)
		writer.commit(1, 10, 0)
		seat := shared.Reserve(base.DatabaseID{1})
		w.appendInChain(writer)
		w.must(writer.MoveTo(seat))
		writer.commit(1, 10, 0)
		for _, g := range w.sealAndSplit()[1] {
			if len(g.Body) >= 1<<20 {
				w.Errorf("its neighbours have waited behind %d bytes", len(g.Body))
			}
		}
	})
}

func (w *world) appendInChain(writer *writer) {
	payload := make([]byte, 1<<20)
	rand.Read(payload)
	entry, err := writer.Admit(wal.InChain(w.Context()), payload)
	w.must(err)
	_, err = writer.Append(entry)
	w.must(err)
	writer.payloads = append(writer.payloads, payload)
}
