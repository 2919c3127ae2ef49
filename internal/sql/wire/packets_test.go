package wire

import (
	"bufio"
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
	p := &packets{Conn: near, in: bufio.NewReader(near), out: bufio.NewWriter(near), closed: t.Context(), reservation: quota.NewPackets(2 * size).NewReservation()}
	p.sender = func() quota.Sender { return quota.Sender{} }
	p.awaitMemory = func(ctx context.Context, wait func(context.Context) error) error { return wait(ctx) }
	_, err := io.ReadFull(p, make([]byte, headerBytes+size+2))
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
		time.AfterFunc(time.Hour, func() { p.Close() })
		if _, err := p.Read(make([]byte, 1)); !errors.Is(err, io.ErrClosedPipe) || p.reservation.Held() {
			t.Errorf("got %v; holding memory: %v", err, p.reservation.Held())
		}
	})
}
