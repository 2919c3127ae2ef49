package workload

import (
	"context"
	"database/sql"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/verify/record"
)

const (
	connectLimit = 3 * time.Second
	replyLimit   = 55 * time.Second // longer than the server waits for the store or a lock
	codeInDoubt  = 50002
)

// OpenPool returns a source of sessions, which send text or else prepared statements. A limit of 0 is none.
func OpenPool(node Node, user, password string, text bool, limit time.Duration) (*sql.DB, error) {
	cfg := mysql.NewConfig()
	cfg.Net, cfg.Addr, cfg.DialFunc, cfg.User, cfg.Passwd = "tcp", node.Address, node.Dial, user, password
	cfg.ReadTimeout, cfg.WriteTimeout, cfg.InterpolateParams, cfg.Logger = limit, limit, text, &mysql.NopLogger{}
	connector, err := mysql.NewConnector(cfg)
	if err != nil {
		return nil, err
	}
	pool := sql.OpenDB(connector)
	pool.SetMaxIdleConns(0) // so that each client has a session of its own
	return pool, nil
}

// client is one connection at a time.
type client struct {
	w        *Workload
	ctx      context.Context
	random   *rand.Rand
	node     int
	pinned   bool
	scripted bool // keeps its session, and has only the settings that it is given

	conn     *sql.Conn
	prepared map[string]*sql.Stmt // nil if this session sends text
	database string
	durable  bool   // the session has not asked for provisional reads
	asOf     string // a clause for the statements that read a copy, or empty

	op *record.Op // in progress
}

func (c *client) repeat(finish <-chan struct{}, pause time.Duration, do func(*client)) {
	defer c.hangUp()
	for {
		select {
		case <-time.After(time.Duration(c.random.Int64N(int64(2 * pause)))):
			do(c)
		case <-finish:
			return
		case <-c.ctx.Done():
			return
		}
	}
}

// connect starts a session, with settings drawn at random, unless there is one.
func (c *client) connect() (err error) {
	if c.conn != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, connectLimit)
	defer cancel()
	protocol := c.random.IntN(2)
	if c.conn, err = c.w.pools[c.node][protocol].Conn(ctx); err != nil {
		c.moveOn()
		return err
	}
	c.database, c.prepared, c.durable = "", nil, c.random.IntN(20) == 0 && !c.scripted
	if protocol == 1 {
		c.prepared = map[string]*sql.Stmt{}
	}
	if c.durable {
		err = c.say("SET varve_durable_reads = 1")
	} else if c.w.Provisional && !c.scripted {
		err = c.say("SET varve_durable_reads = 0")
	} else {
		c.durable = !c.w.lockedReads()
	}
	if err == nil && c.w.Pipelined && !c.scripted && c.random.Float64() < pipelinedSessions {
		err = c.say("SET varve_pipeline_hot_rows = ON")
	}
	if err == nil && c.w.Replicas > 0 && !c.scripted && c.random.IntN(4) > 0 {
		err = c.say("SET varve_read_from = 'replica'")
	}
	if err != nil {
		c.moveOn()
	}
	return err
}

// use connects to a database.
func (c *client) use(database string) error {
	if err := c.connect(); err != nil || c.database == database {
		return err
	}
	if err := c.say("USE " + database); err != nil {
		return err
	}
	c.database = database
	clear(c.prepared) // a statement keeps the database that it was prepared in
	return nil
}

func (c *client) hangUp() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// moveOn leaves a node, as a load balancer would, favouring one that works.
func (c *client) moveOn() {
	c.hangUp()
	if c.pinned {
		return
	}
	c.node = c.random.IntN(len(c.w.Nodes))
	if c.random.IntN(2) == 0 {
		_, c.node = c.w.Latest()
	}
}

// say sends a statement as text.
func (c *client) say(statement string) error {
	_, err := c.conn.ExecContext(c.ctx, statement)
	return err
}

func (c *client) prepare(query string) (statement *sql.Stmt, err error) {
	if statement = c.prepared[query]; statement == nil {
		if statement, err = c.conn.PrepareContext(c.ctx, query); err == nil {
			c.prepared[query] = statement
		}
	}
	return statement, err
}

// exec returns how many rows a statement changed.
func (c *client) exec(query string, args ...any) (int64, error) {
	var result sql.Result
	var statement *sql.Stmt
	var err error
	if c.prepared == nil {
		result, err = c.conn.ExecContext(c.ctx, query, args...)
	} else if statement, err = c.prepare(query); err == nil {
		result, err = statement.ExecContext(c.ctx, args...)
	}
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// query scans each row into the given places, and then calls each, if it is not nil.
func (c *client) query(query string, args, into []any, each func()) error {
	var rows *sql.Rows
	var statement *sql.Stmt
	var err error
	if c.prepared == nil || args == nil {
		rows, err = c.conn.QueryContext(c.ctx, query, args...)
	} else if statement, err = c.prepare(query); err == nil {
		rows, err = statement.QueryContext(c.ctx, args...)
	}
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := rows.Scan(into...); err != nil {
			if rows.Err() == nil {
				c.w.Record.Alarm("sensible replies", "%s gave %s: %v", c.op, query, err)
			}
			return err
		}
		if each != nil {
			each()
		}
	}
	return rows.Err()
}

// framing is how a transaction begins and ends.
type framing struct{ begin, end string }

var (
	autocommit = framing{}
	readWrite  = framing{"BEGIN", "COMMIT"}
	readOnly   = framing{"START TRANSACTION READ ONLY", "COMMIT"}
	abandoned  = framing{"BEGIN", "ROLLBACK"}
)

// transact runs body as one transaction on the database under test, and records it.
func (c *client) transact(kind record.Kind, frame framing, body func() error) *record.Op {
	return c.attempt(kind, func() error {
		if err := c.use(c.w.Database); err != nil {
			return err
		}
		c.op.Start = c.w.Record.Now()
		return c.framed(frame, body)
	})
}

// attempt records what do makes of a new op, which is refused until do says otherwise.
func (c *client) attempt(kind record.Kind, do func() error) *record.Op {
	op := &record.Op{ID: record.ID(c.w.lastID.Add(1)), Kind: kind, Node: c.node, Start: c.w.Record.Now(), Outcome: record.Refused}
	c.op = op
	err := do()
	op.End = c.w.Record.Now()
	if err != nil {
		op.Code, op.Error = codeOf(err), err.Error()
	} else if op.Acknowledged() {
		op.Stamp, err = c.lastCommitTime()
		c.w.acknowledged(op)
	}
	c.w.Record.Add(record.Entry{Op: op})
	if err != nil && !isConflict(err) {
		c.moveOn()
		clock.Sleep(c.ctx, 100*time.Millisecond)
	} else if c.random.IntN(300) == 0 && !c.scripted { // or a node that came back would get no clients
		c.moveOn()
	}
	return op
}

// framed runs body, and sets the op's outcome by the rules of docs/errors.md.
func (c *client) framed(frame framing, body func() error) (err error) {
	c.op.Firm = c.durable || frame == readOnly
	if frame == autocommit {
		err = body()
	} else {
		if err = c.say(frame.begin); err == nil {
			err = body()
		}
		if err != nil {
			return err // COMMIT is never sent
		}
		err = c.say(frame.end)
	}
	switch code := codeOf(err); {
	case frame == abandoned && err == nil:
		c.op.Outcome = record.RolledBack
	case err == nil:
		c.op.Outcome = record.OK
	case frame != abandoned && (code == 0 || code == codeInDoubt):
		c.op.Outcome = record.Unknown
	}
	return err
}

func (c *client) lastCommitTime() (record.Stamp, error) {
	var text sql.NullString
	if err := c.query("SELECT LAST_COMMIT_TIME()", nil, []any{&text}, nil); err != nil {
		return 0, err
	}
	return c.parseStamp(text.String), nil
}

func (c *client) parseStamp(text string) record.Stamp {
	at, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		c.w.Record.Alarm("sensible replies", "%s was told that a commit's time is %q", c.op, text)
		return 0
	}
	return record.Stamp(at.UnixMicro())
}

// codeOf returns the code of an error that the server sent, or else 0.
func codeOf(err error) uint16 {
	if sent, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return sent.Number
	}
	return 0
}

// isConflict is true of the one error after which a client keeps its session.
func isConflict(err error) bool { return codeOf(err) == 1213 }
