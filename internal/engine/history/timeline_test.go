package history

import (
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack/packtest"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// commitAt is the commit of a made-up database that has one every second.
func commitAt(seq base.Seq) base.Commit {
	return base.Commit{Seq: seq, Time: base.TimestampOf(time.Unix(int64(seq), 0))}
}

// sample has checkpoints 1 to 4 at commits 10 to 40, and an archive for every five commits up to 45.
// Each checkpoint replaces the image of the one row.
type sample struct {
	*testing.T
	env      *packtest.Env
	manifest manifest.Manifest
}

func newSample(t *testing.T) *sample {
	s := &sample{T: t, env: packtest.New(simstore.NewMemory())}
	s.manifest.Lineage = s.env.Lineage
	for seq := base.Seq(10); seq <= 40; seq += 10 {
		image := base.BlobRef{ID: s.env.NewID(), Bytes: 1000, Sums: []uint64{7}}
		log := checkpoint.Log{Archives: []base.ArchiveRef{s.archive(seq - 5), s.archive(seq)}}
		changes := kv.Batch{Writes: []kv.Write{{Key: []byte("row"), Value: kv.NewValue(nil, image)}}}
		next, err := checkpoint.Write(t.Context(), s.env.Pages(), s.env.NewID, s.manifest.Checkpoint,
			checkpoint.Input{Commit: commitAt(seq), Changes: changes, Log: log.Ready})
		s.must(err)
		s.manifest.Checkpoint = next
	}
	s.manifest.Archives, s.manifest.Archived = []base.ArchiveRef{s.archive(45)}, commitAt(45)
	return s
}

func (s *sample) archive(last base.Seq) base.ArchiveRef {
	return base.ArchiveRef{ID: s.env.NewID(), First: commitAt(last - 4), Last: commitAt(last), Bytes: 100}
}

func (s *sample) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *sample) load(horizon base.Seq) Timeline {
	s.manifest.Horizon = commitAt(horizon).Time
	timeline, err := Load(s.Context(), s.env.Pages(), &s.manifest)
	s.must(err)
	return timeline
}

func lastsOf(archives []base.ArchiveRef) (lasts []base.Seq) {
	for _, a := range archives {
		lasts = append(lasts, a.Last.Seq)
	}
	return lasts
}

func TestARouteIsTheLastCheckpointAndTheLogAfterIt(t *testing.T) {
	s := newSample(t)
	timeline := s.load(0)
	for _, test := range []struct {
		at            base.Seq
		from, through ledger.Number
		archives      []base.Seq
	}{
		{3, 0, 1, []base.Seq{5}},
		{10, 1, 2, nil},
		{11, 1, 2, []base.Seq{15}},
		{29, 2, 3, []base.Seq{25, 30}},
		{45, 4, 6, []base.Seq{45}}, // the fifth checkpoint may have begun before commit 45
	} {
		r, err := timeline.Route(t.Context(), commitAt(test.at).Time)
		s.must(err)
		if r.From.Number != test.from || r.Keeps.Through != test.through || !slices.Equal(lastsOf(r.Log.Archives), test.archives) {
			t.Errorf("to commit %d: from checkpoint %d, keeping %+v, by archives %v", test.at, r.From.Number, r.Keeps, lastsOf(r.Log.Archives))
		}
	}
}

func TestARouteStartsBeforeACorruptPack(t *testing.T) {
	s := newSample(t)
	timeline := s.load(0)
	r, err := timeline.Route(t.Context(), commitAt(35).Time, timeline.Checkpoints[3].Data.Page.Pack)
	s.must(err)
	if r.From.Number != 2 || !slices.Equal(lastsOf(r.Log.Archives), []base.Seq{25, 30, 35}) {
		t.Errorf("from checkpoint %d, by archives %v", r.From.Number, lastsOf(r.Log.Archives))
	}
}

func TestAHoleInTheLogIsCorruption(t *testing.T) {
	s := newSample(t)
	for name, archives := range map[string][]base.ArchiveRef{"a gap": {s.archive(50)}, "an early end": {s.archive(45)}} {
		s.manifest.Archives, s.manifest.Archived = archives, commitAt(50)
		if err := s.load(0).Log(t.Context(), 0, func(base.ArchiveRef) error { return nil }); !base.IsCorruption(err) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestOnlyWhatIsBeforeTheBaseAndNotHeldIsGarbage(t *testing.T) {
	s := newSample(t)
	first := s.load(0).Checkpoints[1]
	for _, test := range []struct {
		name     string
		horizon  base.Seq
		pins     []manifest.Pin
		archives []base.Seq
		images   []ledger.Number // by the checkpoint that brought each
	}{
		{"nothing has expired", 9, nil, nil, nil},
		{"the base is the third checkpoint", 39, nil, []base.Seq{5, 10, 15, 20, 25, 30}, []ledger.Number{1, 2}},
		{"a branch shares the first", 39, []manifest.Pin{{Hold: manifest.Hold{Checkpoint: 1, Through: 1}}}, []base.Seq{5, 10, 15, 20, 25, 30}, []ledger.Number{2}},
		{"a restore is replaying from it", 39, []manifest.Pin{{Hold: manifest.Onward(first)}}, []base.Seq{5, 10}, nil},
	} {
		s.manifest.Pins = test.pins
		timeline := s.load(test.horizon)
		var archives []base.ArchiveRef
		var images []ledger.Number
		s.must(timeline.Garbage(t.Context(), timeline.Needs(), func(d ledger.Dead) error {
			if d.IsBlob {
				images = append(images, d.Born)
			}
			return nil
		}, func(a base.ArchiveRef) error {
			archives = append(archives, a)
			return nil
		}))
		if !slices.Equal(lastsOf(archives), test.archives) || !slices.Equal(images, test.images) {
			t.Errorf("%s: archives %v and images %v are garbage", test.name, lastsOf(archives), images)
		}
	}
}

func TestThinningKeepsTheBaseAndTheNewest(t *testing.T) {
	s := newSample(t)
	dropped, err := s.load(25).Thin(t.Context(), commitAt(3600).Time, 14*24*time.Hour)
	s.must(err)
	if len(dropped) != 2 || dropped[0].Number != 1 || dropped[1].Number != 3 {
		t.Errorf("dropped %+v", dropped)
	}
}

func TestADatabaseThatIsNoCopySharesNothing(t *testing.T) {
	s := newSample(t)
	if pages, blobs, err := s.load(0).Shares(t.Context()); pages || blobs || err != nil {
		t.Errorf("it shares pages: %v, and blobs: %v (%v)", pages, blobs, err)
	}
}
