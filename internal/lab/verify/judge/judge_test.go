package judge_test

import (
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/judge"
	. "github.com/varvedb/varve/internal/lab/verify/record"
)

// story builds a record by hand. Times are in seconds.
type story struct {
	*Record
	final *Seen
}

func newStory() *story {
	header := Header{Nodes: []string{"a", "b"}, Lease: 2 * time.Second, Patience: time.Minute}
	return &story{&Record{Header: header, Lists: map[Key][]ID{}, Audited: true}, &Seen{Balances: make([]int64, 2), Until: math.MaxInt64}}
}

// op adds an op. The pointer holds until the next is added.
func (s *story) op(start, end int, outcome Outcome, reads ...Read) *Op {
	s.Ops = append(s.Ops, Op{ID: ID(len(s.Ops) + 1), Start: seconds(start), End: seconds(end), Outcome: outcome, Reads: reads})
	return &s.Ops[len(s.Ops)-1]
}

// write adds an op whose appends were all applied.
func (s *story) write(start, end int, outcome Outcome, keys ...Key) *Op {
	op := s.op(start, end, outcome)
	op.Appends = keys
	for _, key := range keys {
		s.Lists[key] = append(s.Lists[key], op.ID)
	}
	return op
}

// pay adds a transfer of 5, with a commit time.
func (s *story) pay(start, end int, stamp Stamp, key Key) {
	op := s.write(start, end, OK, key)
	op.Stamp, op.Transfer = stamp, &Transfer{From: 0, To: 1, Amount: 5}
	s.final.Balances[0] -= 5
	s.final.Balances[1] += 5
}

func (s *story) restore(until Stamp, paid int64, reads ...Read) {
	op := s.op(50, 51, OK, reads...)
	op.Kind, op.Seen = Restore, &Seen{Until: until, Balances: []int64{-paid, paid}}
}

func (s *story) broken() (rules []string) {
	final := s.op(99, 99, OK)
	final.Kind, final.Seen = Final, s.final
	for _, f := range judge.Judge(s.Record).Findings {
		rules = append(rules, f.Rule)
	}
	slices.Sort(rules)
	return rules
}

func seconds(n int) time.Duration { return time.Duration(n) * time.Second }
func saw(key Key, ids ...ID) Read { return Summarize(key, ids) }

var stories = []struct {
	name   string
	tell   func(*story)
	broken []string
}{
	{"a fault excuses the alarms that name it, while it lasts", func(s *story) {
		s.OneClock, s.Faults = true, []Fault{{Name: "weather", Weather: true, Start: seconds(20), End: seconds(30)}}
		s.Alarms = []Alarm{
			{Rule: "named", At: seconds(25), Unless: "weather"},
			{Rule: "any", At: seconds(25), Unless: AnyFault},
			{Rule: "another fault", At: seconds(25), Unless: "bad-disk"},
			{Rule: "no excuse", At: seconds(25)},
			{Rule: "too late", At: seconds(45), Unless: AnyFault},
		}
	}, []string{"another fault", "no excuse", "too late"}},
	{"a restore is judged by the clients' clock, though the commit times bear it out", func(s *story) {
		s.Began = time.Unix(0, 0)
		s.pay(10, 11, 60e6, 1)
		s.restore(45e6, 0, saw(1))
	}, []string{"exact restore", "orderly commit times"}},
	{"and must lack what began after its instant", func(s *story) {
		s.Began = time.Unix(0, 0)
		s.write(40, 41, OK, 1)
		s.restore(30e6, 0, saw(1, 1))
	}, []string{"exact restore"}},
	{"a wrong clock may shift a commit by two seconds", func(s *story) {
		s.Began, s.OneClock, s.Faults = time.Unix(0, 0), true, []Fault{{WrongClock: true, Start: seconds(5), End: seconds(9)}}
		s.pay(10, 11, 12.9e6, 1)
		s.restore(12.8e6, 0, saw(1))
	}, nil},
	{"but a right one may not", func(s *story) {
		s.Began, s.OneClock = time.Unix(0, 0), true
		s.pay(10, 11, 12.9e6, 1)
		s.restore(12.8e6, 0, saw(1))
	}, []string{"exact restore", "orderly commit times"}},
	{"a commit in doubt may land late, or never", func(s *story) {
		s.write(0, 1, Unknown, 1)
		s.op(2, 3, OK, saw(1))
		s.op(4, 5, OK, saw(1, 1))
		s.op(0, 1, Unknown).Appends = []Key{1}
	}, nil},
	{"but once seen it stays", func(s *story) {
		s.write(0, 1, Unknown, 1)
		s.op(2, 3, OK, saw(1, 1))
		s.op(4, 5, OK, saw(1))
	}, []string{"no dependency cycle"}},
	{"lost", func(s *story) { s.op(0, 1, OK).Appends = []Key{1} }, []string{"no lost commit"}},
	{"torn", func(s *story) { s.write(0, 1, Unknown, 1).Appends = []Key{1, 2} }, []string{"whole or nothing"}},
	{"refused", func(s *story) { s.write(0, 1, Refused, 1) }, []string{"refused means never applied"}},
	{"rolled back", func(s *story) { s.write(0, 1, RolledBack, 1) }, []string{"refused means never applied"}},
	{"applied twice", func(s *story) { s.write(0, 1, OK, 1, 1) }, []string{"nothing invented"}},
	{"invented", func(s *story) { s.Lists[1] = []ID{0} }, []string{"nothing invented"}},
	{"a provisional read may be undone", func(s *story) { s.op(0, 1, Refused, saw(1, 7)) }, nil},
	{"unless ROLLBACK succeeded", func(s *story) { s.op(0, 1, RolledBack, saw(1, 7)) }, []string{"reads are durable"}},
	{"or that read was", func(s *story) { s.op(0, 1, Refused, saw(1, 7)).Reads[0].Firm = true }, []string{"reads are durable"}},
	{"or it was firm", func(s *story) { s.op(0, 1, Refused, saw(1, 7)).Firm = true }, []string{"reads are durable"}},
	{"reordered", func(s *story) {
		s.write(0, 9, OK, 1)
		s.write(0, 9, OK, 1)
		s.write(0, 9, OK, 1)
		s.op(0, 9, OK, saw(1, 2, 1, 3))
	}, []string{"reads are durable"}},
	{"own write", func(s *story) { s.write(0, 1, OK, 1).Reads = []Read{{Key: 1, Wrote: true}} }, []string{"own writes are seen"}},
	{"stale", func(s *story) {
		s.write(0, 1, OK, 1)
		s.op(2, 3, OK, saw(1))
	}, []string{"no dependency cycle", "no stale read"}},
	{"write skew", func(s *story) {
		s.write(0, 9, OK, 1).Reads = []Read{saw(2)}
		s.write(0, 9, OK, 2).Reads = []Read{saw(1)}
	}, []string{"no dependency cycle"}},
	{"lost update", func(s *story) {
		s.write(0, 9, OK, 1)
		s.write(0, 9, OK, 1).Reads = []Read{saw(1)}
	}, []string{"no dependency cycle"}},
	{"serializable, but not in real time", func(s *story) {
		s.write(0, 1, OK, 1)
		s.write(2, 3, OK, 2)
		s.op(0, 9, OK, saw(1), saw(2, 2))
	}, []string{"no dependency cycle"}},
	{"a swap that should have missed", func(s *story) {
		s.write(0, 1, OK, 1).Kind = Register
		op := s.write(2, 3, OK, 1)
		op.Kind, op.Swap = Register, &Swap{Key: 1}
	}, []string{"linearizable registers"}},
	{"a swap that should have hit", func(s *story) {
		s.write(0, 1, OK, 1).Kind = Register
		op := s.op(2, 3, OK)
		op.Kind, op.Swap = Register, &Swap{Key: 1, Expect: 1, Missed: true}
	}, []string{"linearizable registers"}},
	{"time goes back", func(s *story) {
		s.pay(0, 1, 20, 1)
		s.pay(2, 3, 10, 2)
	}, []string{"orderly commit times"}},
	{"a transfer without its money", func(s *story) {
		s.pay(0, 1, 10, 1)
		clear(s.final.Balances)
	}, []string{"balanced books"}},
	{"a book out", func(s *story) { s.op(0, 1, OK).Seen = &Seen{Total: new(int64(3))} }, []string{"balanced books"}},
	{"an index short", func(s *story) { s.op(0, 1, OK).Seen = &Seen{Indexed: 1, Scanned: 2} }, []string{"indexes agree"}},
	{"an image", func(s *story) {
		s.write(0, 1, OK, -1)
		s.op(2, 3, OK, saw(-1, 1)).Seen = &Seen{Images: []Image{{Key: -1, Writer: 1, Checksum: crc32.ChecksumIEEE(ImageOf(1))}}}
	}, nil},
	{"a damaged image", func(s *story) {
		s.write(0, 1, OK, -1)
		s.op(2, 3, OK, saw(-1, 1)).Seen = &Seen{Images: []Image{{Key: -1, Writer: 1, Checksum: 5}}}
	}, []string{"intact images"}},
	{"restores to each side of a commit", func(s *story) {
		s.pay(0, 1, 10, 1)
		s.restore(9, 0, saw(1))
		s.restore(10, 5, saw(1, 1))
	}, nil},
	{"a restore a microsecond out", func(s *story) {
		s.pay(0, 1, 10, 1)
		s.restore(9, 0, saw(1, 1))
	}, []string{"exact restore"}},
	{"a restore whose books are of another time", func(s *story) {
		s.pay(0, 1, 10, 1)
		s.restore(10, 0)
	}, []string{"exact restore"}},
	{"a restore may have a commit of unknown time, but only whole", func(s *story) {
		s.pay(0, 1, 0, 1)
		s.restore(10, 0, saw(1, 1))
	}, []string{"exact restore"}},
	{"a read under the lease", func(s *story) {
		s.Faults = []Fault{{Start: seconds(1), End: seconds(9), Outage: true}}
		s.op(2, 3, OK, saw(1))
		s.write(2, 10, OK, 2)
		s.write(10, 11, OK, 2)
	}, nil},
	{"a read after the lease", func(s *story) {
		s.Faults = []Fault{{Start: seconds(1), End: seconds(9), Outage: true}}
		s.op(4, 5, OK, saw(1))
		s.write(10, 11, OK, 2)
	}, []string{"honest in an outage"}},
	{"a commit without the store", func(s *story) {
		s.Faults = []Fault{{Start: seconds(1), End: seconds(9), Outage: true}}
		s.write(2, 3, OK, 2)
		s.write(10, 11, OK, 2)
	}, []string{"honest in an outage"}},
	{"no failover", func(s *story) {
		s.Faults = []Fault{{Start: seconds(1), End: seconds(9), Survivable: true}}
		s.write(10, 11, OK, 2)
	}, []string{"service returns"}},
	{"one node never comes back", func(s *story) {
		s.EveryNode, s.Faults = true, []Fault{{Start: seconds(1), End: seconds(9)}}
		s.write(10, 11, OK, 2)
	}, []string{"service returns"}},
	{"a long stall", func(s *story) {
		s.write(0, 1, OK, 1)
		s.write(70, 71, OK, 1)
	}, []string{"service returns"}},
	{"a bug reported", func(s *story) { s.op(0, 1, Refused).Code = 1815 }, []string{"documented errors"}},
	{"a statement outlasts a stopping node's minute", interruptedAt(61, "the node is stopping"), nil},
	{"one is interrupted within it", interruptedAt(59, "the node is stopping"), []string{"documented errors"}},
	{"or once the node has ended", interruptedAt(70, "the node is stopping"), []string{"documented errors"}},
	{"or for no reason", interruptedAt(61, "interrupted"), []string{"documented errors"}},
	{"a crash may leave a moment in doubt", doubtedAfter("kill", 25), nil},
	{"but not one long before it", doubtedAfter("kill", 40), []string{"documented errors"}},
	{"nor may a cut of the clients", doubtedAfter("cut-clients", 20), []string{"documented errors"}},
	{"a corrupt page is reported while there is one", func(s *story) {
		s.Faults = []Fault{{Start: seconds(1), End: seconds(9), Corrupt: true}}
		s.op(2, 3, Refused).Code = 50007
		s.write(10, 11, OK, 1)
	}, nil},
	{"and long after it has been put back", func(s *story) {
		s.Faults = []Fault{{Start: seconds(1), End: seconds(9), Corrupt: true}}
		s.write(10, 11, OK, 1)
		s.op(30, 31, Refused).Code = 50007
	}, []string{"documented errors"}},
	{"a fault that was only reported excuses no stall", func(s *story) {
		s.Reported = []Fault{{Start: seconds(1), End: seconds(69), Total: true}}
		s.write(0, 1, OK, 1)
		s.write(70, 71, OK, 1)
	}, []string{"service returns"}},
	{"the past is refused at a node's limit", func(s *story) {
		op := s.op(0, 1, Refused)
		op.Code, op.PastReaders = 1041, 12
	}, nil},
	{"and below it", func(s *story) {
		op := s.op(0, 1, Refused)
		op.Code, op.PastReaders = 1041, 11
	}, []string{"documented errors"}},
	{"no audit", func(s *story) { s.Audited = false }, []string{"service returns"}},
}

func TestStories(t *testing.T) {
	for _, c := range stories {
		s := newStory()
		c.tell(s)
		if got := s.broken(); !slices.Equal(got, c.broken) {
			t.Errorf("%s: broke %q, not %q", c.name, got, c.broken)
		}
	}
}

func TestStallsBeyondAFailoverAreListed(t *testing.T) {
	s := newStory()
	s.Faults = []Fault{
		{Name: "kill", Start: seconds(1), End: seconds(4)},
		{Name: "outage", Start: seconds(6), End: seconds(30), Outage: true},
		{Name: "pause", Start: seconds(33), End: seconds(36)},
	}
	for _, end := range []int{1, 5, 32, 50} {
		s.write(end-1, end, OK, 1)
	}
	s.Audited = false
	stalls := judge.Judge(s.Record).Stalls
	if len(stalls) != 1 || stalls[0].Start != seconds(32) || !slices.Equal(stalls[0].Faults, []string{"pause"}) {
		t.Fatal(stalls)
	}
}

// serial tells of n transactions that take effect one by one, each at some point
// between its start and its end.
func serial(n int) *story {
	s, random := newStory(), rand.New(rand.NewPCG(1, 2))
	for i := range n {
		key := func() Key { return Key(i/10 + random.IntN(30)) }
		read := key()
		reads := []Read{Summarize(read, s.Lists[read])}
		op := s.write(0, 0, OK, key())
		op.Reads, op.Stamp = reads, Stamp(1+i)
		op.Start, op.End = time.Duration(i-random.IntN(500)), time.Duration(i+random.IntN(500))
	}
	return s
}

func TestOneWrongReadAmongMany(t *testing.T) {
	if broken := serial(50_000).broken(); broken != nil {
		t.Fatalf("a serial history broke %q", broken)
	}
	s := serial(50_000)
	s.Ops[25_000].Reads = []Read{Summarize(2600, s.Lists[2600])}
	if broken := s.broken(); !slices.Contains(broken, "no dependency cycle") {
		t.Fatalf("a read of the future broke only %q", broken)
	}
}

func BenchmarkJudgeAMillion(b *testing.B) {
	s := serial(1_000_000)
	for b.Loop() {
		judge.Judge(s.Record)
	}
}

func interruptedAt(second int, message string) func(*story) {
	return func(s *story) {
		s.Faults = []Fault{{Start: seconds(1), End: seconds(second), Total: true, Stopping: [2]time.Duration{0, seconds(63)}}}
		s.write(0, 1, OK, 1)
		op := s.op(1, second, Refused)
		op.Code, op.Error = 1317, message
		s.write(second+1, second+2, OK, 1)
	}
}

// doubtedAfter has a read of the past, as of 21 s, refused after a fault that began at some second.
func doubtedAfter(fault string, start int) func(*story) {
	return func(s *story) {
		s.Began, s.OneClock, s.Faults = time.Unix(0, 0), true, []Fault{{Name: fault, Start: seconds(start), End: seconds(start + 5)}}
		s.write(46, 47, OK, 1)
		refused := s.op(50, 51, Refused)
		refused.Code = 1210
		refused.Error = "commit times around 1970-01-01T00:00:21.000000Z are in doubt: use a time up to then, or exactly 1970-01-01T00:00:20.000000Z for the last commit"
	}
}
