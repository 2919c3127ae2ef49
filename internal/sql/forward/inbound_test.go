package forward

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

type fragileSession struct {
	Session
	closed chan<- struct{}
}

func (fragileSession) Decode(data []byte) (*parse.Statement, error) { return parse.Decode(data) }

func (fragileSession) FinishStatement() {}
func (fragileSession) Kill()            {}
func (fragileSession) Interrupt()       {}
func (s fragileSession) Close()         { s.closed <- struct{}{} }

func (fragileSession) Handle(request *Request, _ func(*sqltypes.Result) error) Reply {
	if request.Statement.Text == parse.Use("bug").Text {
		panic("a bug")
	}
	return Reply{}
}

func TestAPanicCostsOnlyItsLink(t *testing.T) {
	near, far := rpctest.Listen(t), rpctest.Listen(t)
	closed := make(chan struct{}, 2)
	defer Serve(far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(*Inbound) Session { return fragileSession{closed: closed} }).Close()
	use := func(database string) error {
		link, err := Dial(t.Context(), near, far.Self(), Identity{})
		if err != nil {
			t.Fatal(err)
		}
		defer link.Close()
		_, err = link.Run(t.Context(), &Request{Statement: parse.Use(database)}, Client{})
		return err
	}
	if err := use("bug"); err == nil || errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("got %v, but the statement may have run", err)
	}
	<-closed // which rolls back its transaction
	if err := use("d"); err != nil {
		t.Error(err)
	}
}

func TestAPanicAsASessionStartsCostsOnlyItsLink(t *testing.T) {
	near, far := rpctest.Listen(t), rpctest.Listen(t)
	defer Serve(far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(*Inbound) Session { panic("a bug") }).Close()
	link, err := Dial(t.Context(), near, far.Self(), Identity{})
	if err == nil {
		defer link.Close()
		_, err = link.Run(t.Context(), &Request{Statement: parse.Use("d")}, Client{})
	}
	if err == nil {
		t.Error("the statement was answered")
	}
}

// loader answers each request with how reading a file ended.
type loader struct {
	fragileSession
	inbound *Inbound
	reading chan<- struct{}
}

func (l loader) Close() {}

func (l loader) Handle(*Request, func(*sqltypes.Result) error) (reply Reply) {
	file, _ := l.inbound.ReadFile("f")
	l.reading <- struct{}{}
	if _, err := io.Copy(io.Discard, file); err != nil {
		reply.Err = sqlerr.Translate(err)
	}
	return reply
}

type loading struct {
	*Server
	near, far *rpc.Network
	reading   chan struct{}
}

func newLoading(t *testing.T) loading {
	l := loading{near: rpctest.Listen(t), far: rpctest.Listen(t), reading: make(chan struct{}, 100)}
	l.Server = Serve(l.far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(v *Inbound) Session { return loader{inbound: v, reading: l.reading} })
	t.Cleanup(l.Close)
	return l
}

// load sends a file on a link that stays open, and returns the answer.
func (l loading) load(t *testing.T, user string, file io.Reader) error {
	t.Helper()
	link, err := Dial(t.Context(), l.near, l.far.Self(), Identity{Client: sql.Client{User: user}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	reply, err := link.Run(t.Context(), &Request{Statement: parse.Use("d"), State: &State{}}, Client{
		ReadFile: func(string) (io.ReadCloser, error) { return io.NopCloser(file), nil },
	})
	if err != nil {
		t.Fatalf("there was no answer: %v", err)
	} else if reply.Err != nil {
		return reply.Err
	}
	return nil
}

func TestAFileThatIsCutShortIsNotWhole(t *testing.T) {
	half := io.MultiReader(strings.NewReader("1\t1"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if newLoading(t).load(t, "u", half) == nil {
		t.Error("it was loaded")
	}
}

// stopper is a file that stops its server, and only then has more to send.
type stopper struct{ loading }

func (s stopper) Read([]byte) (int, error) {
	<-s.reading
	s.Close()
	return 0, io.EOF
}

func TestStoppingLeavesNoLoadInDoubt(t *testing.T) {
	l := newLoading(t)
	if err := l.load(t, "u", io.MultiReader(stopper{l}, strings.NewReader("1\t1"))); !sqlerr.NotCommitted.Is(err) {
		t.Errorf("got %v", err)
	}
}

// Each node keeps some places from a user, but two nodes have more between them than an owner has.
func TestOneUserCannotTakeEverySession(t *testing.T) {
	l := newLoading(t)
	var err error
	for range 11 {
		err = l.load(t, "greedy", strings.NewReader(""))
	}
	if !sqlerr.TooManyConnections.Is(err) {
		t.Errorf("the greedy user got %v", err)
	}
	if err := l.load(t, "other", strings.NewReader("")); err != nil {
		t.Errorf("the other got %v", err)
	}
}

// A link whose session has yet to start cannot be told from one that has ended, unless it has been answered before.
func TestALinkThatMayYetRunItsFirstRequestIsNotSaidToHaveEnded(t *testing.T) {
	near, far := rpctest.Listen(t), rpctest.Listen(t)
	starting, start := make(chan struct{}, 2), make(chan struct{}, 2)
	defer Serve(far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(*Inbound) Session {
		starting <- struct{}{}
		<-start
		return fragileSession{closed: make(chan struct{}, 1)}
	}).Close()
	defer close(start)
	dial := func() *Link {
		link, err := Dial(t.Context(), near, far.Self(), Identity{Connection: 1})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(link.Close)
		<-starting
		return link
	}
	request := &Request{Statement: parse.Use("d")}
	earlier := dial() // of the same connection, so it must not be taken for the other
	start <- struct{}{}
	if _, err := earlier.Run(t.Context(), request, Client{}); err != nil {
		t.Fatal(err)
	}
	delayed := dial()
	delayed.Close()
	delayed.Run(t.Context(), request, Client{})
	if delayed.Abandon(t.Context()) {
		t.Error("a link that has not started is said to have ended")
	}

	earlier.Run(t.Context(), &Request{Statement: parse.Use("bug")}, Client{})
	if !earlier.Abandon(t.Context()) {
		t.Error("a link that has ended is not said to have")
	}
}

// The process may end as soon as Close has returned. A request that was on its way then would be in doubt, though it was never run.
func TestAClosedServerTakesNoLink(t *testing.T) {
	l := newLoading(t)
	l.Close()
	if _, err := Dial(t.Context(), l.near, l.far.Self(), Identity{}); !errors.Is(err, rpc.ErrNotSent) {
		t.Errorf("got %v", err)
	}
}

func TestCloseSaysGoodbyeToALinkThatHasOnlyJustBeenOpened(t *testing.T) {
	l := newLoading(t)
	conn, err := l.near.Open(t.Context(), l.far.Self(), service)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	l.Close()
	l.far.Close()
	if data, err := conn.Receive(); err != nil || len(data) != 1 || data[0] != goodbyeTag {
		t.Errorf("got %q and %v", data, err)
	}
}

// decoding tells when a request has arrived, and holds it up until it is told to go on.
type decoding struct {
	loader
	step chan struct{}
}

func (d decoding) Decode(data []byte) (*parse.Statement, error) {
	d.step <- struct{}{}
	<-d.step
	return parse.Decode(data)
}

// Refused clients try again at once. With enough of them, some goodbye is always on its way.
func TestDrainWaitsForNoGoodbye(t *testing.T) {
	listener, step := rpctest.Listener(t), make(chan struct{})
	wire := rpctest.NewWire(t, listener.Addr().String())
	far := rpc.Listen(listener, rpc.Config{Self: rpc.NewID(wire.Address), Key: rpctest.Key(), FailureTimeout: time.Minute})
	defer far.Close()
	server := Serve(far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(*Inbound) Session { return decoding{step: step} })
	defer server.Close()
	server.Drain(t.Context())
	link, err := Dial(t.Context(), rpctest.Listen(t), far.Self(), Identity{})
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	go link.Run(t.Context(), &Request{Statement: parse.Use("d")}, Client{})
	<-step
	wire.Cut()
	defer wire.Repair()
	step <- struct{}{}
	time.Sleep(goodbyeLimit / 20)
	ctx, cancel := context.WithTimeout(t.Context(), goodbyeLimit/2)
	defer cancel()
	server.Drain(ctx)
	if ctx.Err() != nil {
		t.Error("it waited for a request that it had refused")
	}
}

func TestALinkThatWasAbandonedBeforeItArrivedRunsNothing(t *testing.T) {
	near, far := rpctest.Listen(t), rpctest.Listen(t)
	defer Serve(far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(*Inbound) Session { return fragileSession{closed: make(chan struct{}, 1)} }).Close()
	conn, err := near.Open(t.Context(), far.Self(), service)
	if err != nil {
		t.Fatal(err)
	}
	link := &Link{peers: near, conn: conn, id: "late"}
	defer link.Close()
	if err := link.NextCancel(true)(true); err != nil {
		t.Fatal(err)
	}
	conn.SendJSON(Identity{Link: link.id})
	if _, err := link.Run(t.Context(), &Request{Statement: parse.Use("d")}, Client{}); err == nil {
		t.Error("its statement ran")
	}
}
