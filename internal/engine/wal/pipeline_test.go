package wal

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// script drives a pipeline from text, one event on each line:
//
//	append N [BYTES]           N records, as one group
//	spill N, uploaded FIRST    the same with a body still uploading, and its end
//	won|failed|sealed SLOT     the answer to a try
//	renew                      a reader wants the lease
//	wait DURATION              time passes
//
// The output shows each request, and each rise of the durable record.
type script struct {
	pipe    *pipeline
	now     clock.Instant
	last    base.Seq
	flights map[base.Slot]*flight
	out     strings.Builder
}

const scriptStart = clock.Instant(time.Hour)

func TestPipeline(t *testing.T) {
	datadriven.Walk(t, "testdata/pipeline", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var window uint64
			d.ScanArgs(t, "window", &window)
			s := script{
				pipe: newPipeline(Segment{}, base.Slot(window), DefaultPace, 0),
				now:  scriptStart, flights: make(map[base.Slot]*flight),
			}
			for line := range strings.Lines(d.Input) {
				words := append(strings.Fields(line), "", "")
				s.step(words[0], words[1], words[2])
			}
			if s.pipe.fenced {
				s.printf("fenced: records after %d are refused", s.pipe.mayHaveLanded())
			}
			return s.out.String()
		})
	})
}

func (s *script) step(verb, arg, size string) {
	n, _ := strconv.Atoi(arg)
	until := s.now
	switch verb {
	case "append", "spill":
		bytes, _ := strconv.Atoi(size)
		s.pipe.add(Group{First: s.last + 1, Times: make([]base.Timestamp, n), Body: make([]byte, bytes)}, verb == "spill")
		s.last += base.Seq(n)
	case "uploaded":
		s.pipe.uploaded(base.Seq(n))
	case "won", "failed", "sealed":
		o := map[string]outcome{"won": outcomeWon, "failed": outcomeUnknown, "sealed": outcomeSealed}[verb]
		won := s.pipe.won
		s.pipe.finish(s.now, s.flights[base.Slot(n)], o)
		if s.pipe.won > won {
			s.printf("durable to %d, lease from %v", s.pipe.durable, s.pipe.wonSent.Sub(scriptStart))
		}
	case "renew":
		s.pipe.renewFrom = s.now
	case "wait":
		d, _ := time.ParseDuration(arg)
		until = s.now.Add(d)
	default:
		panic("unknown verb " + verb)
	}
	for due := s.pipe.due(false); due <= until; due = s.pipe.due(false) {
		s.now = max(s.now, due)
		f := s.pipe.send(s.now)
		s.flights[f.slot] = f
		segment, err := DecodeSegment(f.data)
		if err != nil {
			panic(err)
		}
		s.printf("slot %d try %d: records (%d, %d] on %v", f.slot, f.tries, segment.Durable, segment.Last(), segment.Trail)
	}
	s.now = until
}

func (s *script) printf(format string, args ...any) {
	fmt.Fprintf(&s.out, "%-6v %s\n", s.now.Sub(scriptStart).Round(time.Millisecond), fmt.Sprintf(format, args...))
}

func TestPaceFollowsLoad(t *testing.T) {
	for commitsPerSecond, want := range map[float64]float64{50: 10, 1000: 48, 5000: 100, 50000: 100} {
		p := pacer{pace: DefaultPace}
		const seconds = 100
		sent := 0.0
		for now := scriptStart; now < scriptStart.Add(seconds*time.Second); sent++ {
			gap := min(now.Sub(p.at), time.Second)
			p.spend(now, int(gap.Seconds()*commitsPerSecond+0.5))
			now = p.next(false)
		}
		if got := sent / seconds; got < 0.95*want || got > 1.05*want {
			t.Errorf("%v commits/s: %v segments/s, want about %v", commitsPerSecond, got, want)
		}
	}
}
