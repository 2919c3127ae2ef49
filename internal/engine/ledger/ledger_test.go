package ledger

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// Package checkpoint tests the ledger with real trees. Here the data is made up.

var (
	ctx     = context.Background()
	aPack   = base.ObjectID{Epoch: 1, Number: 1000}
	aBlob   = base.ObjectID{Epoch: 1, Number: 1001}
	unknown = base.ObjectID{Epoch: 1, Number: 1002}
)

func next(env *packtest.Env, l Ledger, e Entry) (Ledger, error) {
	w := l.pages.NewWriter(ctx, env.NewID, pack.DefaultBytes)
	defer w.Close()
	c, _, err := l.Next(ctx, w, btree.Shape{}, e)
	return Open(l.pages, c), errors.Join(err, w.Wait())
}

func sample(t testing.TB) (*packtest.Env, Ledger) {
	env := packtest.New(simstore.NewMemory())
	l, err := next(env, Open(env.Pages(), Checkpoint{}), Entry{
		Packs:   []pack.Info{{ID: aPack, Bytes: 120, PageBytes: 100}},
		Effects: btree.Effects{Blobs: []btree.BlobChange{{ID: aBlob, Bytes: 50, Refs: 1}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return env, l
}

func wantCorruption(t *testing.T, err error, text string) {
	t.Helper()
	if _, ok := errors.AsType[*base.CorruptionError](err); !ok || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want damage with %q", err, text)
	}
}

func TestCheckFindsWrongAccounts(t *testing.T) {
	_, l := sample(t)
	for text, falsify := range map[string]func(*btree.Census){
		"":                          func(*btree.Census) {},
		"has 99 live bytes":         func(c *btree.Census) { c.LiveBytes[aPack]-- },
		"live pages and no account": func(c *btree.Census) { c.LiveBytes[unknown]++ },
		"has 2 references":          func(c *btree.Census) { c.BlobRefs[aBlob]++ },
		"references and no account": func(c *btree.Census) { c.BlobRefs[unknown]++ },
	} {
		census := btree.NewCensus()
		census.LiveBytes[aPack], census.BlobRefs[aBlob] = 100, 1
		falsify(census)
		_, err := l.Check(ctx, census)
		if text != "" {
			wantCorruption(t, err, text)
		} else if err != nil {
			t.Error(err)
		}
	}
}

// An account that would go below zero was wrong before, and the collector must not act on it.
func TestImpossibleEntriesAreRefused(t *testing.T) {
	env, l := sample(t)
	for text, e := range map[string]Entry{
		"-1 live bytes":          {Effects: btree.Effects{Freed: []pack.Pointer{{Pack: aPack, Length: 101}}}},
		"-5 live bytes":          {Effects: btree.Effects{Freed: []pack.Pointer{{Pack: unknown, Length: 5}}}},
		"-1 references":          {Effects: btree.Effects{Blobs: []btree.BlobChange{{ID: aBlob, Refs: -2}}}},
		"already has an account": {Packs: []pack.Info{{ID: aPack, Bytes: 2, PageBytes: 1}}},
	} {
		_, err := next(env, l, e)
		wantCorruption(t, err, text)
	}
}

func fuzzTable[R comparable](f *testing.F, t table[R]) func(*testing.T, []byte, []byte) {
	var zero R
	f.Add(t.key(zero), t.append(nil, zero))
	return func(test *testing.T, key, data []byte) {
		row, err := t.decode(key, kv.NewValue(data))
		if err != nil {
			return
		}
		w := t.encode(row)
		if again, err := t.decode(w.Key, w.Value); err != nil || again != row {
			test.Fatalf("%+v came back as %+v, %v", row, again, err)
		}
	}
}

func FuzzRows(f *testing.F) {
	tables := []func(*testing.T, []byte, []byte){
		fuzzTable(f, packTable), fuzzTable(f, blobTable), fuzzTable(f, deadTable), fuzzTable(f, checkpointTable),
		fuzzTable(f, archiveTable), fuzzTable(f, detachedTable), fuzzTable(f, carryTable),
	}
	f.Fuzz(func(t *testing.T, key, data []byte) {
		for _, try := range tables {
			try(t, key, data)
		}
	})
}

func TestSizeOfAFewAccountsIsExactAndOfManyIsClose(t *testing.T) {
	for packs, tolerance := range map[int]float64{100: 0, sampledRows: 0, 2*sampledRows + 1: 0.01, 10 * sampledRows: 0.03} {
		env := packtest.New(simstore.NewMemory())
		var e Entry
		var want Size
		for i := range packs {
			p := pack.Info{ID: base.ObjectID{Epoch: 2, Number: uint64(i)}, Bytes: int64(1000 + i*7919%1000), PageBytes: 900}
			e.Packs = append(e.Packs, p)
			want.Count(p.ID, 1, p.Bytes, p.PageBytes)
		}
		e.Effects.Blobs = []btree.BlobChange{{ID: aBlob, Bytes: 50, Refs: 1}}
		want.Count(aBlob, 1, 50, 50)
		l, err := next(env, Open(env.Pages(), Checkpoint{}), e)
		if err != nil {
			t.Fatal(err)
		}
		got, err := l.Size(ctx, 1)
		near := func(got, want int64) bool { return math.Abs(float64(got-want)) <= tolerance*float64(want) }
		if err != nil || !near(got.Live, want.Live) || !near(got.History, want.History) || got.Inherited != 50 {
			t.Errorf("%d packs: got %+v, %v; want %+v", packs, got, err, want)
		}
	}
}
