package forward

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/quota"
)

func TestARepeatedReplyIsShort(t *testing.T) {
	var sent, received repeats
	want := replies[0]
	want.Result.Info = strings.Repeat("Rows matched", 20)
	for i := range 3 {
		data := frame(nil).reply(&want, &sent)
		r := newReader(data, &received)
		if got := r.reply(r.Byte()); r.Finish() != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, r.Finish())
		} else if i > 0 && len(data) > 70 {
			t.Errorf("reply %d takes %d bytes", i, len(data))
		}
	}
}

// There are more statements than are kept, some are too long to keep, and some requests are refused unread.
func TestEveryRequestThatIsReadHasItsOwnStatement(t *testing.T) {
	var sent, received repeats
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		n := random.IntN(kept * 3 / 2)
		want := parse.Use(fmt.Sprint(n, strings.Repeat("d", n*longestKept/kept)))
		data := frame(nil).request(&Request{Statement: want}, &sent)
		if random.IntN(200) == 0 {
			sent.forget()
			continue
		}
		r := newReader(data, &received)
		if _, got := r.request(); r.Finish() != nil || string(got) != string(want.Append(nil)) {
			t.Fatalf("sent %.20q, and got %.20q, %v", want.Text, got, r.Finish())
		}
	}
}

// cramped has no memory for a large request, and answers the others with their text.
type cramped struct{ echo }

func (cramped) AwaitMemory(context.Context, func(context.Context) error) error {
	return workmem.ErrExhausted
}

func (cramped) Handle(request *Request, _ func(*sqltypes.Result) error) Reply {
	return Reply{Result: sqltypes.Result{Info: request.Statement.Text}}
}

func TestAStatementThatWasRefusedUnreadIsSentWholeAgain(t *testing.T) {
	near, far := rpctest.Listen(t), rpctest.Listen(t)
	defer Serve(far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(*Inbound) Session { return cramped{} }).Close()
	link, err := Dial(t.Context(), near, far.Self(), Identity{})
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	st, large := parse.Use("d"), sqltypes.NewVarChar(strings.Repeat("x", quota.FreePacketBytes))
	if _, err := link.Run(t.Context(), &Request{Statement: st, Args: []sqltypes.Value{large}}, Client{}); !errors.As(err, new(*Refusal)) {
		t.Fatalf("a large request got %v", err)
	}
	if reply, err := link.Run(t.Context(), &Request{Statement: st}, Client{}); err != nil || reply.Result.Info != st.Text {
		t.Errorf("got %q, %v", reply.Result.Info, err)
	}
}
