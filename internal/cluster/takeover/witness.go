package takeover

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/failover"
)

// A spare is a witness for the node that serves, which otherwise asks the store for the time before each reply. The spare connects, as only it knows the other's address:
//
//	GET /claims/store/ID/witness?boot=BOOT_ID   101, after which the spare answers each byte with its monotonic clock, as a little-endian int64
//
// A false witness could hide a freeze, or invent one. The store's ID keeps strangers out, since only those who can read the store know it.

const (
	witnessProtocol = "varve-clock"
	// witnessEvery is how often a spare that is not on the panel is read, and how often one that was refused offers itself again.
	witnessEvery = time.Second
)

// Witnesses keeps the spares that are connected on a node's clock.Panel.
type Witnesses struct {
	Clock   clock.Clock
	StoreID string
	// OnLoopback means that no other machine can reach this node, and so a spare on this machine will do.
	OnLoopback bool

	mu     sync.Mutex
	seated []*clock.Witness // the longest heard first
}

// Serve takes in spares until ctx ends.
func (ws *Witnesses) Serve(ctx context.Context, mux *http.ServeMux) {
	mux.HandleFunc("GET /claims/store/{id}/witness", func(w http.ResponseWriter, r *http.Request) {
		bootID, err := hex.DecodeString(r.FormValue("boot"))
		if err != nil || r.PathValue("id") != ws.StoreID || clock.PanelOf(ws.Clock).Arrival() == nil {
			http.NotFound(w, r)
			return
		}
		conn, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+witnessProtocol+"\r\n\r\n"); err == nil {
			ws.hear(ctx, conn, bootID)
		}
	})
}

// hear has a spare on the panel from when it is known to be on another machine, until it fails to answer.
func (ws *Witnesses) hear(ctx context.Context, conn net.Conn, bootID []byte) {
	ctx, fail := context.WithCancel(ctx)
	defer fail()
	context.AfterFunc(ctx, func() { conn.Close() })
	witness := &clock.Witness{Read: func(context.Context) (clock.Told, error) {
		told, err := readClock(conn)
		if err != nil {
			fail()
		}
		return clock.Told{At: told}, err
	}}
	for machine := new(clock.Machine); !ws.OnLoopback; {
		asked := ws.Clock.Now()
		told, err := witness.Read(ctx)
		if err == nil && machine.IsAnother(bootID, asked, told.At, ws.Clock.Now()) {
			break
		} else if clock.Sleep(ctx, witnessEvery) != nil {
			return
		}
	}
	ws.edit(func(seated []*clock.Witness) []*clock.Witness { return append(seated, witness) })
	<-ctx.Done()
	ws.edit(func(seated []*clock.Witness) []*clock.Witness {
		return slices.DeleteFunc(seated, func(w *clock.Witness) bool { return w == witness })
	})
}

// edit works on a copy, since the panel keeps the slice.
func (ws *Witnesses) edit(change func([]*clock.Witness) []*clock.Witness) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.seated = change(slices.Clone(ws.seated))
	clock.PanelOf(ws.Clock).SetPeers(ws.seated)
}

func readClock(conn net.Conn) (clock.Instant, error) {
	var told [8]byte
	conn.SetDeadline(time.Now().Add(askLimit))
	_, err := conn.Write(told[:1])
	if err == nil {
		_, err = io.ReadFull(conn, told[:])
	}
	return clock.Instant(binary.LittleEndian.Uint64(told[:])), err
}

// BearWitness tells the time to each node for which this one stands by, until ctx ends.
func (s *Solo) BearWitness(ctx context.Context, storeID string, every time.Duration) {
	for clock.Sleep(ctx, every) == nil {
		if in := s.lastIncumbent(); in.Serves == failover.Yes {
			tellTime(ctx, s.Env.Clock, failover.HostOf(in.URL), storeID)
			clock.Sleep(ctx, witnessEvery)
		}
	}
}

// tellTime returns when the node at an address refuses, as release 0.4.0 does, or stops asking.
func tellTime(ctx context.Context, c clock.Clock, address, storeID string) {
	conn, err := (&net.Dialer{Timeout: askLimit}).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetDeadline(time.Now().Add(askLimit))
	request, err := http.NewRequest(http.MethodGet, "http://"+address+"/claims/store/"+storeID+"/witness?boot="+hex.EncodeToString(clock.BootID()), nil)
	if err != nil {
		return
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {witnessProtocol}}
	request.Write(conn) // if this fails, so will the next read
	questions := bufio.NewReader(conn)
	if response, err := http.ReadResponse(questions, request); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		return
	}
	for answer := make([]byte, 8); ; {
		if _, err := questions.ReadByte(); err != nil {
			return
		}
		binary.LittleEndian.PutUint64(answer, uint64(c.Now()))
		conn.SetDeadline(time.Now().Add(askLimit))
		conn.Write(answer)
	}
}
