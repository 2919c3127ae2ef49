package forward

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/base"
)

var replies = []Reply{
	{
		State: State{
			Flags: Open | Wrote, Database: "d", RowCount: -1, InsertID: 1 << 62,
			LastCommit: base.Commit{Seq: 7, Time: 8}, Savepoints: []string{"s"}, Variables: []byte{1},
		},
		Warnings: []*sql.Warning{{Level: "Note", Code: 1007, Message: "m"}},
		Result: sqltypes.Result{
			Fields: []*querypb.Field{{Name: "n", Table: "t", Type: sqltypes.Decimal, ColumnLength: 9, Decimals: 2, Flags: 1}},
			Rows:   [][]sqltypes.Value{{sqltypes.NULL}, {sqltypes.NewVarChar("")}, {sqltypes.NewInt64(-5)}},
		},
	},
	{State: State{Variables: []byte{}}, Err: &mysql.SQLError{Num: 50002, State: "40003", Message: "100%"}},
	{State: State{Variables: []byte{}}, Elsewhere: &base.Elsewhere{DB: base.DatabaseID{1}, Node: "n"}, Waited: time.Second, Progress: Progress{base.DatabaseID{2}, true}},
}

func decodeReply(data []byte) (Reply, error) {
	r := newReader(data, new(repeats))
	reply := r.reply(r.Byte())
	return reply, r.Finish()
}

func TestRepliesSurviveTheTripButNotTruncation(t *testing.T) {
	for _, want := range replies {
		data := frame(nil).reply(&want, new(repeats))
		if got, err := decodeReply(data); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
		for n := range data {
			if _, err := decodeReply(data[:n]); err == nil {
				t.Errorf("the first %d bytes of %+v were accepted", n, want)
			}
		}
	}
}

func TestOnlyAPeerOfThisReleaseIsSentTheTicket(t *testing.T) {
	sent := Request{Op: Ping, Age: time.Minute, Waited: time.Second}
	if got, _ := newReader(frame(nil).request(&sent, new(repeats)), new(repeats)).request(); got.Age != sent.Age || got.Waited != sent.Waited {
		t.Errorf("it arrived as %+v", got)
	}
	if !bytes.Equal(frame(nil).request(&sent, nil), frame(nil).request(&Request{Op: Ping}, nil)) {
		t.Error("release 0.4.0 would be sent fields that it cannot read")
	}
}

func FuzzFrames(f *testing.F) {
	for _, reply := range replies {
		f.Add([]byte(frame(nil).reply(&reply, new(repeats))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		newReader(data, new(repeats)).request()
		if reply, err := decodeReply(data); err == nil {
			once := frame(nil).reply(&reply, new(repeats))
			if again, err := decodeReply(once); err != nil || !bytes.Equal(frame(nil).reply(&again, new(repeats)), once) {
				t.Errorf("%+v became %+v, %v", reply, again, err)
			}
		}
	})
}
