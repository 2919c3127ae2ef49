package movein

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/go-mysql-org/go-mysql/replication"

	"github.com/varvedb/varve/internal/sql/inbound"
)

func TestTheReaderPassesNoGap(t *testing.T) {
	for events, want := range map[string]string{
		"file log.7 100; BEGIN; COMMIT; file log.8 101": "<nil>",
		"file log.7 101":                 "has been reset",
		"file log.7 100; file log.9 101": "some of it is missing",
		"file log.7 100; incident":       "cannot be applied",
		"file log.7 100; DELETE FROM t":  "a statement in place of its rows",
	} {
		r := &logReader{source: &source{server: server{database: "shop"}}, at: inbound.Position{File: "log.7", Created: 100, Offset: 4}, savepoints: map[string]int{}}
		var err error
		take := func(h replication.EventHeader, e replication.Event) {
			if err == nil {
				err = r.take(t.Context(), &replication.BinlogEvent{Header: &h, Event: e}, &h)
			}
		}
		for event := range strings.SplitSeq(events, "; ") {
			switch words := strings.Fields(event); words[0] {
			case "file":
				created, _ := strconv.Atoi(words[2])
				take(replication.EventHeader{}, &replication.RotateEvent{NextLogName: []byte(words[1])})
				take(replication.EventHeader{Timestamp: uint32(created)}, &replication.FormatDescriptionEvent{})
			case "incident":
				take(replication.EventHeader{EventType: replication.INCIDENT_EVENT}, &replication.GenericEvent{})
			default:
				take(replication.EventHeader{}, &replication.QueryEvent{Schema: []byte("shop"), Query: []byte(event)})
			}
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %s", events, err, want)
		}
	}
}

func TestWhatTheLogChangesIsComparedAgain(t *testing.T) {
	id := column{name: "id", unsignedBits: 24}
	c := &comparer{done: comparison{Tables: map[string]*tableComparison{}}, tables: map[string]*table{}}
	c.takeChanges()
	for _, name := range []string{"written", "altered", "untouched"} {
		c.tables[name] = &table{columns: []column{id}, key: []column{id}}
		c.done.Tables[name] = &tableComparison{Done: true, Suspects: map[string]int{}}
	}
	c.noteChanges(&batch{changes: []change{{Change: inbound.Change{Table: "Written", Columns: 1}, rows: [][]any{{int32(-1)}, {int32(7)}}}}})
	c.noteChanges(&batch{definition: &definition{Definition: inbound.Definition{Text: "TRUNCATE `Altered`"}}})
	c.takeChanges()
	const want = "&{[] true map[16777215:0 7:0] false} <nil> &{[] true map[] false}"
	if got := fmt.Sprint(c.done.Tables["written"], c.done.Tables["altered"], c.done.Tables["untouched"]); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestTheChildrenOfAChangedKeyAreComparedAgain(t *testing.T) {
	id, foreign := []column{{name: "id"}}, []column{{name: "parent"}}
	c := &comparer{tables: map[string]*table{
		"parent": {columns: id, key: id, cascades: []cascade{{"keyed", foreign, id}, {"keyless", foreign, id}}}, "keyed": {key: id}, "keyless": {},
	}}
	c.takeChanges()
	update := inbound.Change{Table: "parent", Columns: 1, Flags: inbound.HasOld | inbound.HasNew}
	c.noteChanges(&batch{changes: []change{{Change: update, rows: [][]any{{1}, {1}, {2}, {3}}}}})
	const want = "map[2\x00`parent`:{} 3\x00`parent`:{}] map[:{}]"
	if got := fmt.Sprint(c.keys["keyed"], c.keys["keyless"]); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
