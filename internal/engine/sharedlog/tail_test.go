package sharedlog

import (
	"context"
	"log/slog"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// deadLog is a quick log whose writer has died. Its first slot was won, and the later ones are only in the first store.
type deadLog struct {
	*testing.T
	main   *simstore.Memory
	stores *simstore.LogStores
	clock  clock.Clock
	first  *Manifest
}

func withDeadLog(t *testing.T, test func(*deadLog)) {
	synctest.Test(t, func(t *testing.T) {
		d := &deadLog{T: t, clock: clock.Runtime(), main: simstore.NewMemory(), stores: simstore.NewLogStores(3, 1)}
		defer d.stores.Close()
		writer := d.as("writer", d.main)
		pool := NewPool(Config{Lease: time.Second}, writer.store, writer.logStores, writer.clock, nil, "writer", slog.New(slog.DiscardHandler))
		seat, err := pool.Join(t.Context(), base.DatabaseID{1})
		d.must(err)
		writer.id = seat.Epoch(1).Stay.Log
		d.first, err = writer.listed(t.Context())
		d.must(err)

		time.Sleep(2 * time.Second)
		d.cut("writer", 1, 2)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		seat.Probe(ctx)
		time.Sleep(50 * time.Millisecond)
		pool.Close(ctx)
		test(d)
	})
}

func (d *deadLog) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *deadLog) as(node string, main objstore.Bucket) log {
	l := log{store: objstore.NewClient(main, objstore.Config{}), logStores: d.stores.Pool(node), clock: d.clock, witness: new(wal.Witness)}
	d.Cleanup(l.logStores.Close)
	if d.first != nil {
		l.id = d.first.Log
	}
	return l
}

func (d *deadLog) cut(node string, stores ...int) {
	for _, i := range stores {
		f := simstore.Zonal()
		f.ClientOutages = map[string]simstore.Outage{node: simstore.BlackHole}
		d.stores.Stores[i].SetFaults(f)
	}
}

// interrupted calls before ahead of each create of a name that holds some text.
type interrupted struct {
	objstore.Bucket
	text   string
	before func()
}

func (b interrupted) Create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, b.text) {
		b.before()
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestTheLoserOfARaceToEndALogTakesTheWinnersEndAndWaitsAgain(t *testing.T) {
	withDeadLog(t, func(d *deadLog) {
		d.cut("loser", 0)
		var won *Manifest
		var wonAt clock.Instant
		loser := d.as("loser", interrupted{d.main, layout.LogTailPrefix(d.first.Log), func() {
			var err error
			won, wonAt, err = d.as("winner", d.main).end(d.Context(), d.first)
			d.must(err)
		}})
		m, seen, err := loser.end(d.Context(), d.first)
		d.must(err)
		if won.Last < 2 || m.Last != won.Last || seen < wonAt {
			t.Errorf("the winner saw slot %d at %v, and the loser goes by slot %d at %v", won.Last, wonAt, m.Last, seen)
		}
	})
}

func TestTheOnlyCopyOfTheLastSegmentIsReadOnce(t *testing.T) {
	withDeadLog(t, func(d *deadLog) {
		l := d.as("successor", d.main)
		slots, err := l.slots(d.first)
		d.must(err)
		sealed, err := slots.Seal(d.Context(), d.first.epoch(), l.clock)
		d.must(err)
		d.must(d.stores.Stores[0].Empty())
		if _, err := slots.SealedTail(d.Context(), sealed, base.Commit{}); err != nil || sealed.Last < 2 {
			t.Errorf("reading up to slot %d: %v", sealed.Last, err)
		}
		if known := l.witness.Last(l.id); known.Slot > 1 {
			t.Errorf("slot %d is remembered as won", known.Slot)
		}
	})
}

func TestATailSurvivesOnlyUndamaged(t *testing.T) {
	tail := SavedTail{Log: base.DatabaseID{7}, Last: 9, Groups: []wal.Group{{First: 3, Times: make([]base.Timestamp, 2), Body: []byte("parts"), Landed: 12345}}}
	data := tail.encode()
	if got, err := DecodeTail(data); err != nil || !reflect.DeepEqual(got, tail) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range data {
		data[i]++
		if _, err := DecodeTail(data); err == nil {
			t.Errorf("damage to byte %d goes unnoticed", i)
		}
		data[i]--
	}
}
