package forward

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/account"
)

// The services' names carry the protocol's version.
const (
	service                                      = "session/2"
	interrupt rpc.Method[interruption, struct{}] = "interrupt/1"
	// abandon kills the session of a link, and answers whether there was one.
	abandon rpc.Method[linkID, bool] = "abandon/1"

	filePieceBytes = 64 << 10
	// interruptEvery is how often an interruption is repeated. It may overtake its statement.
	interruptEvery = 250 * time.Millisecond
	// interruptLimit is how long the other node may take to answer one.
	interruptLimit = 5 * time.Second
)

// Identity is the client on whose behalf a link is opened. The node that it is
// connected to has checked its password; the other checks its privileges.
type Identity struct {
	Client     sql.Client
	Account    account.Identity `json:",omitzero"`
	Connection uint32
	Address    string
	Link       linkID `json:",omitempty"` // Dial sets it
}

// linkID tells a link from all others, even those of the same connection. It is random.
type linkID string

// Link is a session's connection to its remote session on another node.
type Link struct {
	peers      *rpc.Network
	conn       *rpc.Stream
	id         linkID
	connection uint32
	requests   uint64
	watch      *watch // of the last request

	asked, told *repeats
}

// Dial starts a session on another node.
func Dial(ctx context.Context, peers *rpc.Network, to rpc.ID, identity Identity) (*Link, error) {
	conn, err := peers.Open(ctx, to, service)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", rpc.ErrNotSent, err)
	}
	identity.Link = linkID(rand.Text())
	conn.SendJSON(identity) // if that fails, so will the first request
	l := &Link{peers: peers, conn: conn, id: identity.Link, connection: identity.Connection}
	l.asked, l.told = repeatsWith(to)
	return l, nil
}

// Peer returns the other node.
func (l *Link) Peer() rpc.ID { return l.conn.Peer }

// Broken reports whether a request would probably not be answered. Knowing that
// before a commit is sent spares the client an unknown outcome.
func (l *Link) Broken() bool {
	return l.conn.Closed() || l.peers.Health(l.Peer()).Down() || l.peers.LosingRelay(l.conn)
}

// Detoured reports whether the link depends on a third node, as a new link would not.
func (l *Link) Detoured() bool { return l.peers.Detoured(l.conn) }

// Close ends the session on the other node, which rolls back its transaction.
func (l *Link) Close() { l.conn.Close() }

// AfterClose calls f, in a goroutine of its own, once either end has closed the link or it has failed.
func (l *Link) AfterClose(f func()) (stop func() bool) { return l.conn.AfterClose(f) }

// KeepCurrent is rpc.Stream.KeepCurrent, for a session that has locks on the other node.
func (l *Link) KeepCurrent(current bool) { l.conn.KeepCurrent(current) }

// Client is where the rows of a long result go, and files come from.
type Client struct {
	Stream   func(*sqltypes.Result) error
	ReadFile func(name string) (io.ReadCloser, error)
	// Admit, if it is set, waits for room for a reply or a batch of rows, before that is received.
	Admit func(bytes int) error
}

// Run sends a request and waits for its reply. If ctx ends, the statement is
// interrupted, and still answered. After any error but a *Refusal the link must be closed,
// and of those only rpc.ErrNotSent means that the statement has not been run.
func (l *Link) Run(ctx context.Context, request *Request, client Client) (Reply, error) {
	l.requests++
	number, watch := l.requests, l.watchFor(ctx)
	defer watch.running.Store(0)
	if l.conn.Relayed() {
		defer l.peers.Awaiting(l.conn, func() { watch.interrupt(number) })()
	}
	if err := l.conn.Send(frame(l.conn.Frame()).request(request, l.asked)); err != nil {
		return Reply{}, fmt.Errorf("%w: %v", rpc.ErrNotSent, err)
	}
	for {
		data, err := l.conn.ReceiveWithin(client.Admit)
		if err != nil {
			return Reply{}, err
		}
		r := newReader(data, l.told)
		switch tag := r.Byte(); tag {
		case rowsTag:
			rows := r.result()
			if err = r.Finish(); err == nil {
				err = client.Stream(&rows)
			}
		case goodbyeTag:
			err = rpc.ErrStopping
		case refusedTag:
			l.asked.forget() // the request may not have been read
			err = &Refusal{r.sqlError()}
		case wantFileTag:
			l.sendFile(r.text(), client)
		default:
			reply := r.reply(tag)
			return reply, r.Finish()
		}
		if err != nil {
			return Reply{}, err
		}
	}
}

// Abandon follows a Run that has failed. The other node may not know that the link has ended, and still be running the
// statement, or have yet to receive it. Abandon returns once that node has answered, or has had time to give the link up,
// or ctx has ended. It reports whether the remote session is known to have been killed, or to have ended.
// Time proves nothing, since a node that is paused gives nothing up.
func (l *Link) Abandon(ctx context.Context) (ended bool) {
	ctx, cancel := context.WithTimeout(ctx, l.peers.CutLimit())
	defer cancel()
	for {
		ended, err := l.abandonOnce(ctx)
		if err == nil || clock.Sleep(ctx, interruptEvery) != nil {
			return ended
		}
	}
}

func (l *Link) abandonOnce(ctx context.Context) (ended bool, err error) {
	found, err := abandon.Call(ctx, l.peers, l.Peer(), l.id)
	// A link that the other node does not have may still be on its way there, unless an earlier request has been answered.
	return err == nil && (found || l.requests > 1), err
}

// sendFile reads the client's file to its end, as the MySQL protocol requires, whatever happens.
// If the other node hangs up meanwhile it may have answered first, so that is left for Receive to find.
func (l *Link) sendFile(name string, client Client) {
	file, err := client.ReadFile(name)
	if err == nil {
		defer file.Close()
		defer io.Copy(io.Discard, file)
		pieces := bufio.NewWriterSize(filePieces{l.conn}, filePieceBytes)
		if _, err = pieces.ReadFrom(file); err == nil {
			err = pieces.Flush()
		}
	}
	if err != nil {
		l.conn.Send(append(append(l.conn.Frame(), noFileTag), err.Error()...))
		return
	}
	l.conn.Send(append(l.conn.Frame(), fileTag))
}

type filePieces struct{ conn *rpc.Stream }

func (f filePieces) Write(piece []byte) (int, error) {
	return len(piece), f.conn.Send(append(append(f.conn.Frame(), fileTag), piece...))
}
