package remote

import (
	"errors"
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/peer"
	"github.com/varvedb/varve/internal/peer/peertest"
	"github.com/varvedb/varve/internal/sql/statement"
)

type fragileSession struct {
	Session
	closed chan<- struct{}
}

func (fragileSession) Kill()    {}
func (s fragileSession) Close() { s.closed <- struct{}{} }

func (fragileSession) Obey(order *Order, _ func(*sqltypes.Result) error) Reply {
	if order.Statement.Text == statement.Use("bug").Text {
		panic("a bug")
	}
	return Reply{}
}

func TestAPanicCostsOnlyItsLink(t *testing.T) {
	near, far := peertest.Listen(t), peertest.Listen(t)
	closed := make(chan struct{}, 2)
	defer Serve(far, Limits{Visits: 10, OrderBytes: 1 << 20}, func(*Visit) Session { return fragileSession{closed: closed} }).Close()
	use := func(database string) error {
		link, err := Dial(t.Context(), near, far.Self(), Visitor{})
		if err != nil {
			t.Fatal(err)
		}
		defer link.Close()
		_, err = link.Run(t.Context(), &Order{Statement: statement.Use(database)}, Client{})
		return err
	}
	if err := use("bug"); err == nil || errors.Is(err, peer.ErrNotSent) {
		t.Errorf("got %v, but the statement may have run", err)
	}
	<-closed // which rolls back its transaction
	if err := use("d"); err != nil {
		t.Error(err)
	}
}
