package corpus

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/wire"
)

// controls lends servers to the files, since one takes seconds to start.
type controls struct {
	t     *testing.T
	start func(testing.TB, ...string) *sqltest.Control
	extra []string
	idle  chan *sqltest.Control
}

func newControls(t *testing.T, start func(testing.TB, ...string) *sqltest.Control, extra ...string) *controls {
	return &controls{t, start, extra, make(chan *sqltest.Control, len(files)*8)}
}

func (c *controls) borrow(t *testing.T) (server *sqltest.Control) {
	select {
	case server = <-c.idle:
	default:
		server = c.start(c.t, append(c.extra, "--lower-case-table-names=1", "--max-allowed-packet=64M", "--innodb-strict-mode=0", "--innodb-file-per-table=0")...)
	}
	if server == nil {
		t.Fatal("the corpus needs MySQL, in VARVE_TEST_MYSQL, and mariadbd")
	}
	t.Cleanup(func() { c.idle <- server })
	return server
}

// startVarve runs a binary, or else the code of this tree.
func startVarve(t *testing.T, binary string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address = listener.Addr().String()
	if binary != "" {
		listener.Close()
		start(t, "tcp", address, binary, "serve", "--store=file://"+t.TempDir(), "--listen="+address, "--http=127.0.0.1:0", "--pace=200", "--memory=2GiB")
		return "tcp(" + address + ")"
	}
	s, err := wire.Start(listener, wire.Config{Engine: sqltest.NewEngine(t), PacketBytes: 64 << 20, MaxConnections: 10, Logger: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return "tcp(" + address + ")"
}

// start runs a program until the test ends, and waits for it to listen.
func start(t *testing.T, network, address, program string, args ...string) {
	cmd := exec.CommandContext(t.Context(), program, args...)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if conn, err := net.Dial(network, address); err == nil {
			conn.Close()
			return
		}
	}
	t.Fatalf("%s did not start", program)
}

// client is one session.
type client struct {
	t    *testing.T
	conn *sql.Conn
}

func connect(t *testing.T, address string) *client {
	pool, err := sql.Open("mysql", "root@"+address+"/")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { pool.Close() })
	conn, err := pool.Conn(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &client{t, conn}
}

// reply is what a server answered, in a form that does not depend on the server.
type reply struct {
	rows [][]string
	raw  [][]sql.NullString
	err  *mysql.MySQLError
}

// run ends the test if the connection is lost.
func (c *client) run(text string) (r reply) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	rows, err := c.conn.QueryContext(ctx, text)
	if err == nil {
		err = r.read(rows)
	}
	if err != nil && !errors.As(err, &r.err) {
		c.t.Fatalf("%v: %.300s", err, text)
	}
	return r
}

func (r *reply) read(rows *sql.Rows) error {
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	for err == nil && rows.Next() {
		values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
		for i := range values {
			targets[i] = &values[i]
		}
		err = rows.Scan(targets...)
		row := make([]string, len(values))
		for i, v := range values {
			row[i] = canonical(v, columns[i].DatabaseTypeName())
		}
		r.rows, r.raw = append(r.rows, row), append(r.raw, values)
	}
	return errors.Join(err, rows.Err())
}

// canonical drops the zeros that end a fraction. It keeps only four places of a DOUBLE, since
// MariaDB shows no more of an average or a deviation.
func canonical(v sql.NullString, typeName string) string {
	text := v.String
	switch {
	case !v.Valid:
		return "<null>"
	case typeName == "DOUBLE", typeName == "FLOAT":
		n, _ := strconv.ParseFloat(text, 64)
		n, _ = strconv.ParseFloat(strconv.FormatFloat(n, 'g', map[string]int{"DOUBLE": 14, "FLOAT": 6}[typeName], 64), 64)
		text = strconv.FormatFloat(n*(1+1e-15), 'f', 4, 64)
		if max(n, -n) > 1e9 {
			text = strconv.FormatFloat(n, 'f', -1, 64)
		}
	case typeName != "DECIMAL" && typeName != "DATETIME" && typeName != "TIMESTAMP" && typeName != "TIME":
		return text
	}
	if strings.Contains(text, ".") {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	if text == "-0" {
		return "0"
	}
	return text
}

// lines returns some columns of each row, or all if none is given.
func (r reply) lines(ordered bool, columns ...int) []string {
	lines := make([]string, len(r.rows))
	for i, row := range r.rows {
		if len(columns) > 0 {
			row = nil
			for _, c := range columns {
				row = append(row, r.rows[i][min(c, len(r.rows[i])-1)])
			}
		}
		lines[i] = strings.Join(row, "|")
	}
	if !ordered {
		slices.Sort(lines)
	}
	return lines
}

func (r reply) same(other reply, ordered bool, columns ...int) bool {
	return r.err == nil && other.err == nil && slices.Equal(r.lines(ordered, columns...), other.lines(ordered, columns...))
}

func (r reply) describe(ordered bool) string {
	if r.err != nil {
		return r.err.Error()
	}
	return fmt.Sprintf("%d rows: %.300q", len(r.rows), strings.Join(r.lines(ordered), "; "))
}
