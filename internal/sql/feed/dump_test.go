package feed

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/binlog"
)

type recorder struct{ bytes.Buffer }

func (r *recorder) Send(e binlog.Event) { r.Write(e) }
func (r *recorder) Flush() error        { return nil }

func TestAStreamGoesOnFromWhereverItsOwnerWasLost(t *testing.T) {
	const commits, eventsOfEach = 3, 3
	serve := func(d *dump, events int) {
		encoder := binlog.Encoder{Emit: func(rest []byte) (err error) {
			for ; len(rest) > 0 && events > 0 && err == nil; events-- {
				var e binlog.Event
				e, rest = binlog.Cut(rest)
				err = d.takeEvent(e)
			}
			return err
		}}
		err := d.begin(extent{After: d.sub.After, Last: commits})
		for seq := d.sub.After + 1; seq <= commits && err == nil; seq++ {
			err = encoder.Add(t.Context(), base.Commit{Seq: seq}, nil)
		}
		if err = cmp.Or(err, encoder.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	received := func(eventsOfOwners ...int) []byte {
		var client recorder
		d := &dump{client: &client, offset: binlog.FirstOffset, file: binlog.NewHistory(base.DatabaseID{1}).File(0)}
		for _, events := range append(eventsOfOwners, commits*eventsOfEach) {
			serve(d, events)
		}
		return client.Bytes()
	}
	whole := received()
	for first := range commits * eventsOfEach {
		for second := range commits * eventsOfEach {
			if got := received(first, second); !bytes.Equal(got, whole) || len(got) == 0 {
				t.Errorf("owners that were lost after %d and %d events gave %d bytes, not %d", first, second, len(got), len(whole))
			}
		}
	}
}

func TestAStreamKnowsWhetherItsPresentOwnerIsAnotherNode(t *testing.T) {
	d := &dump{offset: binlog.FirstOffset}
	if err := deliver([]byte{extentFrame, '{', '}'}, d); err != nil || !d.relayed {
		t.Errorf("after a peer's answer, relayed is %v: %v", d.relayed, err)
	}
	if err := d.begin(extent{}); err != nil || d.relayed {
		t.Errorf("after this node's answer, relayed is %v: %v", d.relayed, err)
	}
}

func FuzzRequest(f *testing.F) {
	f.Add([]byte{})
	f.Add(bytes.Repeat([]byte{0xff}, 60))
	f.Add(append(make([]byte, 22), bytes.Repeat([]byte{0xff}, 60)...))
	f.Fuzz(func(t *testing.T, arguments []byte) {
		for _, parse := range []func([]byte) (Request, error){ByPosition, ByGTID} {
			req, err := parse(arguments)
			if err == nil {
				err = req.place(new(dump), binlog.NewHistory(base.DatabaseID{}))
			}
			if err != nil && !errFatal.Is(err) {
				t.Errorf("%x gives %v", arguments, err)
			}
		}
	})
}
