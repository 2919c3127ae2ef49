package wire_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/wire"
)

func queryPackets(queries ...string) (out []byte) {
	for _, query := range queries {
		out = append(append(out, header(0, 1+len(query))...), "\x03"+query...)
	}
	return out
}

// expectAhead sends some queries in one write, and checks all their results.
func (c *rawClient) expectAhead(want string, queries ...string) {
	c.t.Helper()
	c.Write(queryPackets(queries...))
	c.expectReplies(want, queries...)
}

func (c *rawClient) expectReplies(want string, queries ...string) {
	c.t.Helper()
	var got []string
	for left := len(queries); left > 0; {
		reply := c.read()
		switch reply[0] {
		case 0xff:
			got, left = append(got, fmt.Sprint(binary.LittleEndian.Uint16(reply[1:]))), left-1
			continue
		case 0:
			got = append(got, "ok")
		default:
			c.read() // its one column
			for reply = c.read(); reply[0] != 0xfe; reply = c.read() {
				got = append(got, fmt.Sprintf("[%s]", reply[max(1, len(reply)-1):]))
			}
		}
		const moreResults = 8
		if reply[3]&moreResults == 0 {
			left--
		}
	}
	if all := strings.Join(got, " "); all != want {
		c.t.Fatalf("%q: got %s, want %s", queries, all, want)
	}
}

func TestRepliesToATransactionThatIsSentAhead(t *testing.T) {
	const multiStatements, read, add = 3 << 16, "select @n := n from t where id = 1 for update", "update t set n = n + 1 where id = 1"
	r := newRig(t, wire.Config{})
	other := r.dial("root@/d").must("create table t (id int primary key, n int)", "insert into t values (1, 0)")
	c := r.dialRawWith(multiStatements)
	c.expectAhead("ok [0] ok ok", "begin", read, add, "commit")
	c.expectAhead("ok [1] ok ok", "begin;"+read+";"+add+";commit")
	c.expectAhead("ok [2] 1064 [2] 1062 [2] [x] ok", "begin", read, "selec", read, "insert into t values (1, 1)", read, "select repeat('x', 100000)", "rollback")

	c.expectAhead("ok [2]", "begin", "select n from t where id = 1")
	other.must(add)
	c.expectAhead("1213 1213 1213 ok", "set @n = 7", add, "commit", "rollback")
	c.expectAhead("[2]", "select @n")

	c.expectAhead("ok ok [3]", "set transaction isolation level read committed", "begin", "select n from t where id = 1")
	other.must(add)
	c.expectAhead("1213 1213 1213 1213", add+" and n < 4", "insert into t values (2, 0)", "set @n = 8", "commit")
	c.expectAhead("[1] [2]", "select count(*) from t", "select @n")

	// A proxy may deliver the rest only after it has acknowledged the error.
	c.expectAhead("ok [4]", "begin", "select n from t where id = 1")
	other.must(add)
	c.expectAhead("1213", add+" and n < 5")
	c.expectAhead("1213", "insert into t values (2, 0)")
	c.expectAhead("ok [1]", "rollback", "select count(*) from t")
}

func TestForwardedRepliesToATransactionThatIsSentAhead(t *testing.T) {
	TestRepliesToATransactionThatIsSentAhead(t)
}

// stuckLog is a bucket that can leave the segments of one log unanswered.
type stuckLog struct {
	objstore.Bucket
	latest, stuck atomic.Value // the directories of tenants' logs

	mu         sync.Mutex
	unanswered map[base.Slot]base.Seq // the last record of each segment
}

func (b *stuckLog) Create(ctx context.Context, name string, data []byte) error {
	if directory := path.Dir(name); directory == b.stuck.Load() && strings.HasPrefix(string(data), "VSEG") {
		return b.leaveUnanswered(ctx, data)
	} else if strings.Contains(name, "/log/") && !strings.HasPrefix(name, base.SystemDatabase.String()) {
		b.latest.Store(directory)
	}
	return b.Bucket.Create(ctx, name, data)
}

func (b *stuckLog) leaveUnanswered(ctx context.Context, data []byte) error {
	segment, err := wal.DecodeSegment(data)
	if err != nil {
		return err
	}
	b.mu.Lock()
	b.unanswered[segment.Slot] = segment.Last()
	b.mu.Unlock()
	<-ctx.Done()
	return ctx.Err()
}

// stick leaves the log that was written last unanswered from now on.
func (b *stuckLog) stick() {
	b.unanswered = map[base.Slot]base.Seq{}
	b.stuck.Store(b.latest.Load())
}

// sent returns the last record that has reached the stuck log, and in how many slots. Only such a record's outcome is unknown.
func (b *stuckLog) sent() (last base.Seq, slots int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, seq := range b.unanswered {
		last = max(last, seq)
	}
	return last, len(b.unanswered)
}

func (b *stuckLog) has(seq base.Seq) bool {
	last, _ := b.sent()
	return last >= seq
}

// Once the log's window is full, a record is appended but not sent. It is then known to be lost, and its statement runs again.
func TestOnlyACommitThatWasNeverSentRunsAgainAfterACrash(t *testing.T) {
	const window = 32
	bucket := &stuckLog{Bucket: simstore.NewMemory()}
	r := startOnBucket(t, bucket, wire.Config{})
	r.dial("root@/").must("create database d", "create table d.t (id int primary key)")
	for id, m := range r.node.All() {
		if id == base.SystemDatabase {
			continue
		}
		bucket.stick()
		var clients sync.WaitGroup
		last := m.DB().Visible()
		insert := func(want string, id base.Seq) {
			c, before := r.dial("root@/d"), m.Stats().Commits
			clients.Go(func() { c.expect(want, fmt.Sprintf("insert into t values (%d)", id)) })
			eventually(t, "it has appended", func() bool { return m.Stats().Commits > before })
		}
		for slots := 0; slots < window; _, slots = bucket.sent() {
			last++
			insert("error 50002", last)
			eventually(t, "it has been sent", func() bool { return bucket.has(last) })
		}
		insert("ok", 0)
		r.node.Abort(id)
		clients.Wait()
	}
	startOnBucket(t, bucket, wire.Config{}).dial("root@/d").expect("(0)", "select id from t")
}

// The held replies show another's commit, which a crash then undoes.
func TestHeldRepliesAreReplacedIfTheEndOfTheirTransactionFails(t *testing.T) {
	const add = "update t set n = n + 1 where id = 1"
	for end, want := range map[string]string{"commit": "50002 50002 50002", "rollback": "50001 50001 50001", "rollback and chain": "50001 50001 50001"} {
		bucket := &stuckLog{Bucket: simstore.NewMemory()}
		r := startOnBucket(t, bucket, wire.Config{})
		other := r.dial("root@/").must("create database d", "use d", "create table t (id int primary key, n int)", "insert into t values (1, 0)")
		c := r.dialRaw()
		c.expectAhead("ok ok", "set @n = 7", "begin")
		bucket.stick()
		for id, m := range r.node.All() {
			if id == base.SystemDatabase {
				continue
			}
			before := m.DB().Visible()
			var others sync.WaitGroup
			others.Go(func() { other.expect("error 50002", add) })
			eventually(t, "the other's commit has been sent", func() bool { return bucket.has(before + 1) })
			queries := []string{"select @n := n from t where id = 1 for update", add, end}
			c.Write(queryPackets(queries...))
			watcher := r.engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{ID: 1000})
			eventually(t, "the transaction is at its end", func() bool {
				if end == "commit" {
					return bucket.has(before + 2)
				}
				list, err := watcher.Query("show processlist")
				return err == nil && strings.Contains(fmt.Sprint(list.Rows), end)
			})
			watcher.Close()
			r.node.Abort(id)
			c.expectReplies(want, queries...)
			others.Wait()
		}
		c.expectAhead("ok [7] [0]", "rollback", "select @n", "select n from t")
	}
}

func TestForwardedHeldRepliesAreReplacedIfTheEndOfTheirTransactionFails(t *testing.T) {
	TestHeldRepliesAreReplacedIfTheEndOfTheirTransactionFails(t)
}
