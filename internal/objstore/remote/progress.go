package remote

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
)

// uploadPoll is how often an unanswered upload's connection is looked at.
const uploadPoll = 500 * time.Millisecond

// progressReporter is an HTTP client that reports how the bodies of its requests and replies are moving.
type progressReporter struct{ next Sender }

func (p progressReporter) Do(req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	if req.Body != nil && req.Body != http.NoBody {
		watched, stop := watchUpload(ctx)
		defer stop()
		req = req.WithContext(watched)
	}
	resp, err := p.next.Do(req)
	if err == nil {
		resp.Body = download{resp.Body, ctx}
	}
	return resp, err
}

type download struct {
	io.ReadCloser
	ctx context.Context
}

func (d download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	objstore.ReportProgress(d.ctx, int64(n))
	return n, err
}

// watchUpload reports the bytes that the other end acknowledges. Counting writes would not
// do: a socket's buffer takes a whole segment at once, whether the link is narrow or dead.
func watchUpload(ctx context.Context) (_ context.Context, stop func()) {
	var conn atomic.Pointer[net.Conn]
	polling, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(uploadPoll, func() {
		var last uint64
		for polled := (*net.Conn)(nil); ; {
			if c := conn.Load(); c != nil {
				if tcp, ok := (*c).(*net.TCPConn); ok && c != polled {
					_ = tcp.SetLinger(0) // if the upload is given up, its unsent bytes must not compete with the retry
				}
				acked := bytesAcked(*c)
				if c == polled && acked > last {
					objstore.ReportProgress(ctx, int64(acked-last))
				}
				polled, last = c, acked
			}
			if clock.Sleep(polling, uploadPoll) != nil {
				return
			}
		}
	})
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		conn.Store(new(plainConn(info.Conn)))
	}}
	return httptrace.WithClientTrace(ctx, trace), func() {
		timer.Stop()
		cancel()
	}
}
