package wire_test

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/wire"
)

func packet(sequence byte, body string) string { return string(header(sequence, len(body))) + body }

const tenantLogin = "\x88\x82\x03\x01" + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" +
	"\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00" + "u\x00\x00e\x00"

// victim is a server on which the fuzzers' tenant u has the database e, and nothing in d.
func victim(f *testing.F) (*rig, *client) {
	r, root := withTable(f, wire.Config{})
	return r, root.must("create database e", "create user u", "grant all on e.* to u with grant option",
		"create table secrets (s text)", "insert into secrets values (concat('hid', 'den-value'))")
}

func checkUnharmed(t *testing.T, root *client, seen string) {
	if got := root.run("select * from t"); got != "(1 10) (2 20)" || strings.Contains(seen, "hidden-value") {
		t.Fatalf("the other tenant now has %s (%v), and the fuzzer saw %.200q", got, root.lastErr, seen)
	}
}

// FuzzWire sends any bytes, before or after logging in. The server must end the
// connection when they run out, and go on serving others.
func FuzzWire(f *testing.F) {
	const execute = "\x17\x01\x00\x00\x00\x00\x01\x00\x00\x00\x00\x01"
	f.Add(false, packet(1, tenantLogin)+packet(0, "\x03select 1"))
	f.Add(false, packet(1, "\x08\x82\x38\x01"+tenantLogin[4:]+"caching_sha2_password\x00\x04\x01a\x01b")+packet(3, "password"))
	f.Add(false, packet(1, "\x00\x8a\x00\x00"+tenantLogin[4:32])+"\x16\x03\x01")
	f.Add(true, packet(0, "\x03select 1; select * from d.secrets")+packet(0, "\x02d")+packet(0, "\x1f")+packet(0, "\x0e"))
	f.Add(true, packet(0, "\x16select ?, ?")+packet(0, "\x18\x01\x00\x00\x00\x00\x00abc")+packet(0, execute+"\xfe\x00\x08\x0012345678"))
	f.Add(true, packet(0, "\x16select ?, ?")+packet(0, execute+"\x0c\x00\x0b\x00\x04\xe8\x07\x01\x02\x00")+packet(0, "\x1c\x01\x00\x00\x00\x01\x00\x00\x00"))
	f.Add(true, packet(0, "\x03create table if not exists f (s text); load data local infile 'x' into table f")+packet(3, "a\n")+packet(4, ""))
	f.Add(true, packet(0, "\x04secrets\x00")+packet(0, "\x11root\x00\x00d\x00")+packet(0, "\x1b\x00\x00")+packet(0, "\x1e\x00\x00")+packet(0, "\x15"))
	r, root := victim(f)
	f.Fuzz(func(t *testing.T, logIn bool, sent string) {
		if strings.Contains(sent, "root") && !logIn {
			t.Skip("root has no password here")
		}
		conn, err := net.Dial("tcp", r.addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.(*net.TCPConn).SetLinger(0) // or a long run would use up the ports
		conn.SetDeadline(time.Now().Add(waitLimit))
		if logIn {
			sent = packet(1, tenantLogin) + sent
		}
		io.WriteString(conn, sent)
		conn.(*net.TCPConn).CloseWrite()
		seen, err := io.ReadAll(conn)
		if os.IsTimeout(err) {
			t.Fatal("the server did not hang up")
		}
		checkUnharmed(t, root, string(seen))
	})
}

// FuzzSQL runs any statements as a tenant. Each must stop when it is interrupted.
func FuzzSQL(f *testing.F) {
	files, _ := filepath.Glob("testdata/*.txt")
	for _, file := range files {
		text, _ := os.ReadFile(file)
		var statements []string
		for line := range strings.Lines(string(text)) {
			if _, query, ok := strings.Cut(strings.TrimSpace(line), ": "); ok && !strings.Contains(query, "sleep") {
				query, _, _ = strings.Cut(query, " => ")
				statements = append(statements, query)
			}
			if len(statements) == 4 {
				f.Add(strings.Join(statements, "\n"))
				statements = nil
			}
		}
	}
	r, root := victim(f)
	f.Fuzz(func(t *testing.T, script string) {
		s := r.engine.NewSession(sql.Client{User: "u", Address: "%"}, session.Conn{})
		defer time.AfterFunc(time.Second, s.Kill).Stop()
		ended := make(chan string)
		go func() {
			var seen strings.Builder
			for query := range strings.Lines("use e\ncreate table if not exists t (id int primary key, v int)\n" + script) {
				if result, err := s.Query(query); err != nil {
					seen.WriteString(err.Error())
				} else {
					for _, row := range result.Wire.Rows {
						for _, value := range row {
							seen.Write(value.Raw())
						}
					}
				}
			}
			s.Close()
			ended <- seen.String()
		}()
		select {
		case seen := <-ended:
			checkUnharmed(t, root, seen)
		case <-time.After(waitLimit):
			t.Fatal("a statement could not be stopped")
		}
	})
}
