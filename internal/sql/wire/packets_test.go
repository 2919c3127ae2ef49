package wire

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/tenant/quota"
)

// nobody is a payer that has no session.
type nobody struct{}

func (nobody) CountTraffic(_, _ int) {}
func (nobody) Sender() quota.Sender  { return quota.Sender{} }
func (nobody) AwaitMemory(ctx context.Context, wait func(context.Context) error) error {
	return wait(ctx)
}

// sendSlowly has a client send a command of a megabyte, pausing before each sixteenth.
// It returns the server's end, and how reading that command went.
func sendSlowly(t *testing.T, pause time.Duration) (*packets, error) {
	const size = 1 << 20
	near, far := net.Pipe()
	t.Cleanup(func() {
		near.Close()
		time.Sleep(pause)
	})
	go func() {
		_, err := far.Write(append(binary.LittleEndian.AppendUint32(nil, size+2), mysql.ComQuery, ' '))
		for i := 0; i < 16 && err == nil; i++ {
			time.Sleep(pause)
			_, err = far.Write(make([]byte, size/16))
		}
	}()
	p := new(newPackets(near, t.Context(), quota.NewPackets(2*size)))
	p.payer = nobody{}
	n, err := p.readHeader()
	if err == nil {
		_, err = p.readMessage(n, 0)
	}
	return p, err
}

func TestATrickleCannotHoldThePacketBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := sendSlowly(t, stallLimit/2); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASlowClientMayFinishItsPacketAndThenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, err := sendSlowly(t, stallLimit/16)
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Hour, func() { p.conn.Close() })
		p.release()
		if _, err := p.readHeader(); !errors.Is(err, io.ErrClosedPipe) || p.reservation.Held() {
			t.Errorf("got %v; holding memory: %v", err, p.reservation.Held())
		}
	})
}
