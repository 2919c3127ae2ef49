package main

import (
	"compress/gzip"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-sql-driver/mysql"
)

// What a client was told about its transaction.
const (
	committed  = "ok"
	rolledBack = "rolled back" // ROLLBACK succeeded
	refused    = "not committed"
	unknown    = "unknown"
	partly     = "stopped" // an ordinary error stopped a CALL, which keeps what it had committed by then
)

// An Entry is one line of the record. Times are microseconds by the clients' clock.
type Entry struct {
	Type       string // txn, batch, witness, past, hold, probe, ids, observation, fault, outage, kill, final, spares, flood, start, feed
	Kind       string `json:",omitempty"`
	ID         int64  `json:",omitempty"`
	DB         string `json:",omitempty"`
	Node       int    `json:",omitempty"`
	Session    int64  `json:",omitempty"` // the same for all that one connection sent
	Connection string `json:",omitempty"` // the id of a long statement's session, or the id that a KILL named
	Start, End int64
	Outcome    string   `json:",omitempty"`
	Ending     int64    `json:",omitempty"` // when the committing statement was sent
	Lost       int64    `json:",omitempty"` // when the client was told that its transaction was lost until ROLLBACK or BEGIN
	At         int64    `json:",omitempty"` // a commit's time, or the moment of a read of the past
	Durable    bool     `json:",omitempty"` // the session has set varve_durable_reads
	Hasty      bool     `json:",omitempty"` // the session has turned it off, and so asks for provisional reads
	Unshed     bool     `json:",omitempty"` // the session has turned off varve_shed_hot_rows
	Timeout    int64    `json:",omitempty"` // the session's varve_store_timeout, if it has set that
	After      int64    `json:",omitempty"` // the transaction that the same CALL committed before this one, or that a witness saw
	Rows       int64    `json:",omitempty"` // how many rows a batch adds
	Reads      []Read   `json:",omitempty"`
	Plain      int      `json:",omitempty"` // how many of the reads came before any lock or write
	Writes     []int64  `json:",omitempty"`
	Digest     uint32   `json:",omitempty"` // of a commit in the feed, whose number is the ID
	Got        string   `json:",omitempty"`
	Want       []string `json:",omitempty"`
	Steps      []Step   `json:",omitempty"`

	succeeded []Step // those that the judge has taken out of Steps, if any failed
}

// A Read is a key's version, and the transaction that the row names as its writer (0 if it names none).
type Read struct{ K, Ver, By, Sent int64 }

// A Step is one statement and its reply.
type Step struct {
	SQL        string
	Start, End int64
	Reply      string `json:",omitempty"`
	Code       int    `json:",omitempty"` // -1 for a lost connection
}

var (
	began  = time.Now()
	lastID atomic.Int64
	record struct {
		sync.Mutex
		file *os.File
		zip  *gzip.Writer
	}
)

func now() int64 { return began.UnixMicro() + time.Since(began).Microseconds() }

func stamp(t int64) string { return time.UnixMicro(t).UTC().Format("2006-01-02T15:04:05.000000Z") }

func save(e *Entry) {
	if e.End == 0 {
		e.End = now()
	}
	line, _ := json.Marshal(e)
	record.Lock()
	defer record.Unlock()
	record.zip.Write(append(line, '\n'))
}

// observe records a reply together with the replies that the rule allows.
func observe(rule, where, got string, want ...string) {
	save(&Entry{Type: "observation", Kind: rule, DB: where, Start: now(), Got: got, Want: want})
}

// A session is one connection. Every statement on it is added to its current entry.
type session struct {
	pool                   *sql.DB
	conn                   *sql.Conn
	socket                 net.Conn
	id                     int64
	node                   int
	db                     string
	dead                   bool
	lost                   bool // its transaction was lost, and it has not yet said ROLLBACK or BEGIN
	durable, hasty, unshed bool
	timeout                time.Duration
	e                      *Entry
	last                   sql.Result
}

const hangAfter = 150 * time.Second

func dial(node int, user, db string) (*session, error) {
	for i := 0; *spares && !the.nodes[node].answers("/readyz"); i++ {
		node = (node + 1) % 3
		if i == 2 { // as a load balancer would
			return nil, errors.New("no node is ready")
		}
	}
	cfg := mysql.NewConfig()
	cfg.User, cfg.Passwd, cfg.Net, cfg.Addr, cfg.DBName = user, password, "tcp", the.nodes[node].sql, db
	cfg.Timeout, cfg.ReadTimeout, cfg.WriteTimeout = 2*time.Second, hangAfter, hangAfter
	cfg.MultiStatements, cfg.CheckConnLiveness, cfg.Logger = true, false, &mysql.NopLogger{}
	s := &session{id: lastID.Add(1), node: node, db: db, e: &Entry{}}
	if *replicas > 0 && s.id%3 > 0 {
		cfg.Params = map[string]string{"varve_read_from": "'replica'"}
	}
	cfg.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		s.socket, err = new(net.Dialer).DialContext(ctx, network, address)
		return s.socket, err
	}
	connector, _ := mysql.NewConnector(cfg)
	s.pool = sql.OpenDB(connector)
	var err error
	start := now()
	if s.conn, err = s.pool.Conn(context.Background()); err != nil {
		s.pool.Close()
		if code(err) > 0 && user == "root" {
			save(&Entry{Type: "other", DB: db, Node: node + 1, Start: start, Steps: []Step{{"connect", start, now(), err.Error(), code(err)}}})
		}
		return nil, err
	}
	return s, nil
}

func (s *session) close() {
	if s != nil {
		s.dead = true
		s.conn.Close()
		s.pool.Close()
	}
}

func (s *session) begin(typ, kind string) *Entry {
	s.e = &Entry{Type: typ, Kind: kind, ID: lastID.Add(1), DB: s.db, Node: s.node + 1, Session: s.id, Start: now(), Durable: s.durable, Hasty: s.hasty, Unshed: s.unshed, Timeout: s.timeout.Microseconds()}
	return s.e
}

func code(err error) int {
	if m := (*mysql.MySQLError)(nil); errors.As(err, &m) {
		return int(m.Number)
	} else if err != nil {
		return -1
	}
	return 0
}

// ended says whether an error has ended the transaction, by the rule in docs/errors.md.
func ended(err error) bool {
	m := (*mysql.MySQLError)(nil)
	return err != nil && (!errors.As(err, &m) || string(m.SQLState[:2]) == "40")
}

// outcome is what the reply to a committing statement says.
func outcome(err error) string {
	switch code(err) {
	case 0:
		return committed
	case -1, 50002:
		return unknown
	}
	return refused
}

func (s *session) note(q string, start int64, reply string, err error) {
	if err != nil {
		reply = err.Error()
	}
	s.dead = s.dead || code(err) == -1
	s.e.Steps = append(s.e.Steps, Step{q[:min(len(q), 200)], start, now(), reply[:min(len(reply), 400)], code(err)})
	s.noteLoss(q, err)
}

// exec and query use a server-side prepared statement if there are arguments.
func (s *session) exec(q string, args ...any) (err error) {
	start := now()
	defer func() { s.note(q, start, "", err) }()
	if len(args) == 0 {
		s.last, err = s.conn.ExecContext(context.Background(), q)
		return err
	}
	stmt, err := s.prepare(q)
	if err != nil {
		return err
	}
	defer stmt.Close()
	s.last, err = stmt.Exec(args...)
	return err
}

var errInPrepare = errors.New("in its prepare")

// prepare marks its error, which the driver would report as the statement's own.
func (s *session) prepare(q string) (*sql.Stmt, error) {
	stmt, err := s.conn.PrepareContext(context.Background(), q)
	if err != nil {
		return nil, fmt.Errorf("%w, %w", err, errInPrepare)
	}
	return stmt, nil
}

func (s *session) query(q string, args ...any) (all [][]string, err error) {
	start := now()
	defer func() { s.note(q, start, brief(all), err) }()
	var rows *sql.Rows
	var stmt *sql.Stmt
	if len(args) == 0 {
		rows, err = s.conn.QueryContext(context.Background(), q)
	} else if stmt, err = s.prepare(q); err == nil {
		defer stmt.Close()
		rows, err = stmt.Query(args...)
	}
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for more := true; more; more = rows.NextResultSet() {
		names, _ := rows.Columns()
		for rows.Next() {
			cells, into, row := make([]sql.NullString, len(names)), make([]any, len(names)), make([]string, len(names))
			for i := range into {
				into[i] = &cells[i]
			}
			if err := rows.Scan(into...); err != nil {
				return nil, err
			}
			for i, c := range cells {
				row[i] = c.String
				if !c.Valid {
					row[i] = "NULL"
				}
			}
			all = append(all, row)
		}
		if err := rows.Err(); err != nil {
			return nil, err
		}
	}
	return all, rows.Err()
}

func brief(rows [][]string) string {
	var cells []string
	for _, row := range rows[:min(len(rows), 8)] {
		for _, c := range row {
			if len(c) > 300 {
				c = fmt.Sprint(len(c), " bytes")
			}
			cells = append(cells, c)
		}
	}
	return strings.Join(cells, " ")
}

// value returns the first rows of a query as one string.
func (s *session) value(q string, args ...any) (string, error) {
	rows, err := s.query(q, args...)
	return brief(rows), err
}

// noteKill records that a KILL of a connection id was under way from start until now.
func noteKill(id string, start int64) {
	save(&Entry{Type: "kill", Connection: id, Start: start})
}

// once runs one statement as root, on a connection of its own.
func once(node int, db, q string) (string, error) {
	s, err := dial(node, "root", db)
	if err != nil {
		return "", err
	}
	defer s.close()
	defer save(s.begin("other", ""))
	return s.value(q)
}
