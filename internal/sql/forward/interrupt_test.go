package forward

import (
	"context"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/sql/parse"
)

// sleeper runs USE sleep until that is interrupted. Each reply's RowCount is the last request that was.
type sleeper struct {
	fragileSession
	inbound       *Inbound
	began, wakeUp chan struct{}
}

func (s sleeper) Close() {}

func (s sleeper) Interrupt() {
	select {
	case s.wakeUp <- struct{}{}:
	default:
	}
}

func (s sleeper) Handle(request *Request, _ func(*sqltypes.Result) error) Reply {
	if request.Statement.Text == parse.Use("sleep").Text {
		s.began <- struct{}{}
		for !s.inbound.Overtaken() {
			<-s.wakeUp
		}
	}
	return Reply{State: State{RowCount: int64(s.inbound.interrupted.Load())}}
}

func TestAContextInterruptsOnlyTheRequestsThatRunUnderItOnceItHasEnded(t *testing.T) {
	near, far := rpctest.Listen(t), rpctest.Listen(t)
	began := make(chan struct{}, 10)
	defer Serve(far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(in *Inbound) Session {
		return sleeper{inbound: in, began: began, wakeUp: make(chan struct{}, 1)}
	}).Close()
	link, err := Dial(t.Context(), near, far.Self(), Identity{})
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	use := func(ctx context.Context, database string, lastInterrupted int64) {
		t.Helper()
		reply, err := link.Run(ctx, &Request{Statement: parse.Use(database)}, Client{})
		if err != nil || reply.State.RowCount != lastInterrupted {
			t.Fatalf("request %d was the last to be interrupted, and not %d: %v", reply.State.RowCount, lastInterrupted, err)
		}
	}

	first, endFirst := context.WithCancel(t.Context())
	use(first, "d", 0)
	endFirst() // between statements
	second, endSecond := context.WithCancel(t.Context())
	use(second, "d", 0)
	use(second, "d", 0)
	go func() {
		<-began
		endSecond()
	}()
	use(second, "sleep", 4)
	use(second, "sleep", 5) // its watch has fired already
	use(t.Context(), "d", 5)
}
