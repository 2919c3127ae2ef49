package wal_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

const sharedID = 100

var sharedEpoch = wal.Epoch{Number: layout.SharedEpoch, Window: 8, Lease: 2 * time.Second}

// newShared starts a log whose requests go through a client of their own, so that it can be cut off alone.
func (w *world) newShared() *wal.Shared {
	cfg := wal.SharedConfig{Epoch: sharedEpoch, Pace: wal.DefaultPace, Clock: clock.Runtime(), Logger: discard}
	shared := w.log("shared", sharedID).NewShared(cfg)
	w.Cleanup(func() { shared.Stop() })
	return shared
}

func (w *world) newMember(shared *wal.Shared, id byte) *writer {
	member := w.newWriter(id)
	w.must(member.MoveTo(shared.Reserve(base.DatabaseID{id})))
	return member
}

// sealAndSplit ends the shared log, and returns each database's groups.
func (w *world) sealAndSplit() map[byte][]wal.Group {
	groups := make(map[byte][]wal.Group)
	for _, g := range w.sealAndRead(w.log("successor", sharedID), sharedEpoch, base.Commit{}) {
		parts, err := wal.DecodeParts(g)
		w.must(err)
		for _, p := range parts {
			groups[p.DB[0]] = append(groups[p.DB[0]], p.Group)
		}
	}
	return groups
}

func (w *writer) merge() {
	w.Merged(w.Unmerged(), w.Durable())
}

func TestAMembersBacklogDelaysOnlyItself(t *testing.T) {
	inWorld(t, func(w *world) {
		shared := w.newShared()
		loader, quiet := w.newMember(shared, 1), w.newMember(shared, 2)
		last := loader.append(400, 10<<10, 0)
		start := time.Now()
		quiet.commit(1, 10, 0)
		if took := time.Since(start); took > 300*time.Millisecond || loader.Durable() > last/2 {
			w.Errorf("the quiet member waited %v, by when the other had reached record %d", took, loader.Durable())
		}
		w.must(loader.WaitDurable(w.Context(), last))
		groups := w.sealAndSplit()
		w.wantRecords(w.log("successor", 1), groups[1], loader.payloads)
		w.wantRecords(w.log("successor", 2), groups[2], quiet.payloads)
	})
}

func TestTheFloorWaitsForEveryMembersArchive(t *testing.T) {
	inWorld(t, func(w *world) {
		shared := w.newShared()
		slow, quick := w.newMember(shared, 1), w.newMember(shared, 2)
		slow.commit(1, 10, 0)
		quick.commit(5, 10, time.Second)
		quick.merge()
		if p := shared.Advance(); p.Floor != 0 || !p.Unarchived || p.LongestWait < 5*time.Second {
			w.Errorf("before the slow member has archived: %+v", p)
		}
		w.must(slow.Close(w.Context()))
		slow.merge()
		p := shared.Advance()
		if p.Floor != p.Last || p.Parts != 6 || p.Unarchived || len(p.Members) != 1 || p.Members[0].Last != 5 || p.Departed[base.DatabaseID{1}] != 1 {
			w.Errorf("after it has archived and left: %+v", p)
		}
	})
}

func TestRecordsInFlightFollowAWriterFromLogToLog(t *testing.T) {
	inWorld(t, func(w *world) {
		shared, writer := w.newShared(), w.newWriter(1)
		writer.append(20, 100, 20*time.Millisecond)
		w.must(writer.MoveTo(shared.Reserve(base.DatabaseID{1})))
		writer.commit(20, 100, 20*time.Millisecond)
		archived := writer.Unmerged()
		if !slices.Equal(archived.Finished, []wal.Stay{{}}) {
			w.Fatalf("the finished stays are %v, and not the one in its own log", archived.Finished)
		}
		writer.merge()

		writer.commit(5, 100, 20*time.Millisecond)
		w.store.SetOutage("shared", simstore.BlackHole)
		last := writer.append(5, 100, 200*time.Millisecond)
		own := writer.OwnEpoch()
		w.must(writer.MoveToOwn())
		if finished := writer.Unmerged().Finished; len(finished) > 0 || own.Floor == 0 {
			w.Errorf("stays %v are finished with records still in doubt, and its own log resumes after slot %d", finished, own.Floor)
		}
		w.must(writer.WaitDurable(w.Context(), last))

		log := w.log("successor", 1)
		tail, err := wal.Following(w.sealAndSplit()[1], lastOf(archived.Groups))
		w.must(err)
		w.wantRecords(log, slices.Concat(archived.Groups, tail, w.sealAndRead(log, own, lastOf(tail))), writer.payloads)
	})
}

func TestAMemberOfASealedLogRefusesNothingUntilItIsFenced(t *testing.T) {
	inWorld(t, func(w *world) {
		shared := w.newShared()
		bystander, taken := w.newMember(shared, 1), w.newMember(shared, 2)
		bystander.merge()
		w.sealAndSplit()
		pending, refused := bystander.append(1, 10, 0), taken.append(1, 10, 0)
		<-shared.Lost()
		taken.Fence()
		if err := taken.WaitDurable(w.Context(), refused); !errors.Is(err, base.ErrNotCommitted) {
			w.Errorf("the fenced member's record gave %v", err)
		}
		w.must(bystander.MoveToOwn())
		w.must(bystander.WaitDurable(w.Context(), pending))
	})
}

func FuzzParts(f *testing.F) {
	f.Add(append([]byte{0, 25, 24}, append(make([]byte, 16), 1, 1, 1, 1, 0, 0, 1, 0)...))
	f.Fuzz(func(t *testing.T, body []byte) {
		parts, err := wal.DecodeParts(wal.Group{First: 1, Times: make([]base.Timestamp, 1), Body: body})
		if err == nil && (len(parts) != 1 || len(parts[0].Group.Times) == 0) {
			t.Fatalf("decoded %+v", parts)
		}
	})
}
