package anysql

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/lab/verify/record"
	"github.com/varvedb/varve/internal/lab/verify/workload"
)

const (
	connectLimit       = 3 * time.Second
	replyLimit         = 55 * time.Second // longer than the server waits for the store or a lock
	codeOutOfResources = 1041
	codeConflict       = 1213
	codeInDoubt        = 50002
)

var (
	// fairCodes are those of docs/errors.md that faults and contention may bring about. Code 0 is a
	// connection that failed.
	fairCodes = []uint16{0, 1205, codeConflict, 50001, codeInDoubt, 50003, 50004}
	// dataCodes depend only on the rows, so they are replies like any other: a duplicate key,
	// a foreign key in either direction, a trigger's SIGNAL, and a CHECK.
	dataCodes = []uint16{1062, 1451, 1452, 1644, 3819}
)

// openPool sets no time limit, since an ALTER TABLE may be long. Other statements bring their own.
func openPool(node workload.Node, user, password string, text bool) (*sql.DB, error) {
	return workload.OpenPool(node, user, password, text, 0)
}

// statement is SQL and its arguments.
type statement struct {
	sql  string
	args []any
}

func stmt(sql string, args ...any) statement { return statement{sql, args} }

func (s statement) String() string {
	args := make([]string, len(s.args))
	for i, arg := range s.args {
		args[i] = fmt.Sprint(arg)
	}
	return fmt.Sprintf("%s with %.20q", s.sql, args)
}

// run returns a statement's reply as text: its rows, how many it changed, or an error about the data.
func (s statement) run(ctx context.Context, conn *sql.Conn) (reply string, err error) {
	ctx, cancel := context.WithTimeout(ctx, replyLimit)
	defer cancel()
	if strings.HasPrefix(s.sql, "SELECT") || strings.HasPrefix(s.sql, "WITH") {
		reply, err = s.query(ctx, conn)
	} else {
		reply, err = s.exec(ctx, conn)
	}
	if code := codeOf(err); slices.Contains(dataCodes, code) {
		return fmt.Sprint("error ", code), nil
	}
	if err != nil {
		return "", fmt.Errorf("%.200s: %w", s.sql, err)
	}
	return reply, nil
}

func (s statement) exec(ctx context.Context, conn *sql.Conn) (string, error) {
	result, err := conn.ExecContext(ctx, s.sql, s.args...)
	if err != nil {
		return "", err
	}
	changed, err := result.RowsAffected()
	return fmt.Sprint(changed, " changed"), err
}

func (s statement) query(ctx context.Context, conn *sql.Conn) (string, error) {
	rows, err := conn.QueryContext(ctx, s.sql, s.args...)
	if err != nil {
		return "", err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	if err != nil {
		return "", err
	}
	values, places := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for i := range values {
		places[i] = &values[i]
	}
	var lines []string
	for rows.Next() {
		if err := rows.Scan(places...); err != nil {
			return "", err
		}
		lines = append(lines, formatRow(values))
	}
	return strings.Join(lines, "; "), rows.Err()
}

func formatRow(values []sql.NullString) string {
	fields := make([]string, len(values))
	for i, value := range values {
		switch {
		case !value.Valid:
			fields[i] = "NULL"
		case len(value.String) > 100:
			fields[i] = fmt.Sprintf("%d:%.6x", len(value.String), sha256.Sum256([]byte(value.String)))
		default:
			fields[i] = value.String
		}
	}
	return strings.Join(fields, " ")
}

// codeOf returns the code of an error that the server sent, or else 0.
func codeOf(err error) uint16 {
	if sent, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return sent.Number
	}
	return 0
}

// client is one connection at a time, to any node.
type client struct {
	app       *Application
	ctx       context.Context
	random    *rand.Rand
	conn      *sql.Conn
	database  string
	uploading bool // its transaction has sent a large value
}

// connect starts a session unless there is one, and selects a database unless that is empty.
func (c *client) connect(database string) (err error) {
	if c.conn == nil {
		ctx, cancel := context.WithTimeout(c.ctx, connectLimit)
		defer cancel()
		c.database = ""
		if c.conn, err = pick(c.random, c.app.pools)[c.random.IntN(2)].Conn(ctx); err != nil {
			return err
		}
		if c.app.Pipelined {
			err = c.say("SET varve_pipeline_hot_rows = ON")
		} else if c.app.Provisional {
			err = c.say("SET varve_durable_reads = 0")
		}
		if err == nil && c.app.Replicas > 0 {
			err = c.say("SET varve_read_from = 'replica'")
		}
	}
	if err == nil && database != "" && database != c.database {
		c.database = database
		err = c.say("USE " + database)
	}
	return err
}

func (c *client) hangUp() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// say runs a statement that must succeed, and whose reply is of no interest.
func (c *client) say(sql string, args ...any) error {
	reply, err := c.ask(stmt(sql, args...))
	if strings.HasPrefix(reply, "error") {
		c.app.Record.Alarm(knownErrors, "%.200s: %s", sql, reply)
		return errors.New(reply)
	}
	return err
}

func (c *client) ask(s statement) (string, error) {
	if !c.uploading && slices.ContainsFunc(s.args, isLarge) {
		c.uploading = true
		c.app.uploaders.Add(1)
	}
	defer c.app.checkFinishing(s.sql)
	return s.run(c.ctx, c.conn)
}

func isLarge(arg any) bool {
	text, _ := arg.(string)
	return len(text) >= largeBytes
}

// failed follows each transaction. It judges an error, if there is one, and then leaves the session and anything that it has open.
func (c *client) failed(err error) {
	uploaders := c.app.uploaders.Load()
	if c.uploading {
		c.uploading = false
		c.app.uploaders.Add(-1)
	}
	if err == nil {
		return
	}
	c.app.checkFinishing(err.Error())
	if fair, unless := judgeError(err, uploaders); !fair {
		now := c.app.Record.Now()
		text := fmt.Sprintf("at %.3fs, in %s: %v", now.Seconds(), c.app.Database, err)
		if moment, doubted := record.DoubtedMoment(codeOf(err), err.Error()); doubted {
			unless, now = record.AnyFault, time.UnixMicro(int64(moment)).Sub(c.app.Record.TimeOfDay(0))
		}
		c.app.Record.Add(record.Entry{Alarm: &record.Alarm{Rule: knownErrors, Text: text, Unless: unless, At: now}})
	}
	if codeOf(err) != codeConflict {
		clock.Sleep(c.ctx, 100*time.Millisecond)
	}
	c.hangUp()
}

// judgeError reports whether an error may come while so many transactions have sent large values, or else which fault would excuse it.
//
// Error 1041 is also how a leak of some resource shows, so its documented cause must be present. The
// application reads no past moment, and its sorts are far smaller than its share of the spill space.
func judgeError(err error, uploaders int64) (fair bool, unless string) {
	// docs/sessions.md refuses uploads while 32 are waiting. Some may have ended by the time that the error arrives.
	const backlog = 32 / 2
	sent, _ := errors.AsType[*mysql.MySQLError](err)
	switch {
	case record.BlamesStop(codeOf(err), err.Error()):
		return false, record.LongStop
	case codeOf(err) != codeOutOfResources:
		return slices.Contains(fairCodes, codeOf(err)), ""
	case strings.Contains(sent.Message, "waiting to upload"):
		return uploaders >= backlog, ""
	case strings.Contains(sent.Message, "no memory for a large statement"): // the load needs that much only in a stall
		return false, record.AnyFault
	case strings.Contains(sent.Message, "disk failed"):
		return false, "bad-disk"
	}
	return false, ""
}

// readOnly runs statements in one snapshot of a database.
func (c *client) readOnly(database string, statements ...statement) (replies []string, err error) {
	if err = c.connect(database); err == nil {
		err = c.say("START TRANSACTION READ ONLY")
	}
	if err == nil {
		replies, err = c.askEach(statements)
	}
	if err == nil {
		err = c.say("COMMIT")
	}
	return replies, err
}

func (c *client) askEach(statements []statement) (replies []string, err error) {
	replies = make([]string, len(statements))
	for i := 0; i < len(statements) && err == nil; i++ {
		replies[i], err = c.ask(statements[i])
	}
	return replies, err
}

func pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }
