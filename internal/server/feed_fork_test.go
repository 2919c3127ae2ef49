package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/cluster/address"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// feedPosition is where a reader has got to, in each of the ways in which it can say so.
type feedPosition struct {
	gtids, file string
	earlierFile string // which it reached at an offset
	offset      uint32
}

func (f *fed) positionAfter(statements, earlierFile string) feedPosition {
	f.root.run(statements)
	p := feedPosition{earlierFile: earlierFile}
	p.file, p.gtids = f.status()
	events := f.fromFile("f", earlierFile, 4, stopsAtTheEnd).rest()
	p.offset = events[len(events)-1].end
	return p
}

// expectFrom checks the words of the streams from a position, but for the numbers of commits.
func (f *fed) expectFrom(p feedPosition, want string) {
	f.Helper()
	for way, s := range map[string]stream{
		"GTIDs": f.fromGTIDs(p.gtids), "a file": f.fromFile("f", p.file, 4, stopsAtTheEnd), "an offset": f.fromFile("f", p.earlierFile, p.offset, stopsAtTheEnd),
	} {
		var words []string
		for _, e := range s.rest() {
			if e.word == "1236" || strings.Trim(e.word, "0123456789") != "" {
				words = append(words, e.word)
			}
		}
		if got := strings.Join(words, " "); got != want {
			f.Errorf("from %s of %+v, the stream has %q, not %q", way, p, got, want)
		}
	}
}

// serveAdopted stops the node, and starts one on a bucket.
func (f *fed) serveAdopted(bucket *simstore.Memory) {
	f.Close()
	_, _, err := address.Adopt(f.Context(), bucket, false)
	must(f.T, err)
	f.start(bucket)
}

func TestAfterAnAdoptionAReaderGoesOnOnlyIfTheCopyHasAllThatItHas(t *testing.T) {
	f, original := &fed{T: t}, simstore.NewMemory()
	f.start(original)
	first, _ := f.status()
	early := f.positionAfter("INSERT INTO t VALUES (1, '')", first)
	level := f.positionAfter("DELETE FROM t", first)
	f.Close()
	copied, sibling := copyOf(t, original, "nothing").(*simstore.Memory), copyOf(t, original, "nothing").(*simstore.Memory)
	f.start(original)
	ahead := f.positionAfter("INSERT INTO t VALUES (2, '')", first)

	const later = "INSERT INTO t VALUES (3, ''); UPDATE t SET v = 'a'; UPDATE t SET v = 'b'; UPDATE t SET v = 'c'"
	f.serveAdopted(sibling)
	forked, _ := f.status()
	onSibling := f.positionAfter("INSERT INTO t VALUES (4, '')", forked)

	f.serveAdopted(copied)
	forked, _ = f.status()
	caughtUp := f.positionAfter(later, forked)
	f.expectFrom(early, "delete insert update update update")
	f.expectFrom(level, "insert update update update")
	f.expectFrom(ahead, "1236")
	f.expectFrom(onSibling, "1236")
	if uuid := f.follower.table("SELECT @@server_uuid"); strings.Count(caughtUp.gtids, uuid) != 1 || strings.Contains(ahead.gtids, uuid) || forked <= ahead.file {
		t.Errorf("%+v is followed by %+v, from the server %s", ahead, caughtUp, uuid)
	}

	// A whole copy keeps every position, and has the earlier forks.
	f.Close()
	f.serveAdopted(copyOf(t, copied, "nothing").(*simstore.Memory))
	f.root.run("DELETE FROM t")
	f.expectFrom(caughtUp, "delete")
	f.expectFrom(level, "insert update update update delete")
	f.expectFrom(ahead, "1236")
}

func TestTheEventsAfterAnAdoptionHaveTheNewUUID(t *testing.T) {
	f, bucket := &fed{T: t}, simstore.NewMemory()
	f.start(bucket)
	file, _ := f.status()
	f.root.run("INSERT INTO t VALUES (1, '')")
	before := f.follower.table("SELECT @@server_uuid")
	f.serveAdopted(bucket)
	f.root.run("DELETE FROM t")
	var uuids []string
	for s := f.fromFile("f", file, 4, stopsAtTheEnd); ; {
		packet, err := s.ReadPacket(f.Context())
		must(t, err)
		if packet[0] != 0 {
			break
		} else if packet[5] == 33 {
			uuids = append(uuids, fmt.Sprintf("%x", packet[21:37]))
		}
	}
	got, want := uuids[0]+" "+uuids[len(uuids)-1], before+" "+f.follower.table("SELECT @@server_uuid")
	if got != strings.ReplaceAll(want, "-", "") || uuids[0] == uuids[len(uuids)-1] {
		t.Errorf("the first and last commits are from %s, not %s", got, want)
	}
}
