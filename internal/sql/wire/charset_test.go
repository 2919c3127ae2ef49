package wire_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	vitess "github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

// loginAs logs in as root with a collation's number, and returns the server's reply.
func (r *rig) loginAs(collation uint16) (*rawClient, []byte) {
	conn, err := net.Dial("tcp", r.addr)
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(2 * waitLimit))
	c := &rawClient{r.t, conn, bufio.NewReader(conn)}
	c.read()
	login := make([]byte, 32)
	binary.LittleEndian.PutUint32(login, vitess.CapabilityClientProtocol41|vitess.CapabilityClientSecureConnection)
	binary.LittleEndian.PutUint16(login[8:], collation)
	c.write(1, append(login, "root\x00\x00"...))
	return c, c.read()
}

// In gbk, sjis and big5 a backslash's byte may be half of a character, so text that the client has escaped would run as SQL.
func TestALoginInACharacterSetThatIsLackingIsRefused(t *testing.T) {
	r := newRig(t, wire.Config{})
	for _, collation := range []string{"gbk_chinese_ci", "sjis_japanese_ci", "big5_chinese_ci", "cp1251_general_ci"} {
		if _, err := r.tryDial("root@/d?collation=" + collation); outcome(err) != "error 1235" {
			t.Errorf("%s: %v", collation, err)
		}
	}
	// The first byte of utf8mb4_0900_bin, 309, is that of macroman_bin. The last two numbers are not known.
	const gbk, utf16, latin1 = 28, 54, 8
	for collation, accepted := range map[uint16]bool{gbk: false, 1024 + gbk: false, utf16: false, latin1: true, 0: true, 63: true, 255: true, 309: true, 100: true, 2304: true} {
		if _, reply := r.loginAs(collation); (reply[0] == vitess.OKPacket) != accepted {
			t.Errorf("a login with collation %d: %q", collation, reply)
		}
		c := r.dialRaw()
		reply := c.command(string(binary.LittleEndian.AppendUint16([]byte("\x11root\x00\x00d\x00"), collation)))
		if reply[0] == vitess.AuthSwitchRequestPacket {
			c.write(2, nil)
			reply = c.read()
		}
		if (reply[0] == vitess.OKPacket) != accepted {
			t.Errorf("a change of user with collation %d: %q", collation, reply)
		} else if accepted {
			c.command("\x03set character_set_results = utf8mb4")
			reply = c.command("\x03signal sqlstate '45000' set message_text = 'caf\xe9'")
			if bytes.Contains(reply, []byte("café")) != (collation == latin1) {
				t.Errorf("after a change of user with collation %d: %q", collation, reply)
			}
		}
	}
}

func TestForwardedLatin1(t *testing.T) { TestLatin1IsConvertedBothWays(t) }

func TestLatin1IsConvertedBothWays(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must("create table w (id int primary key, `né` varchar(9), b blob)", "insert into w values (1, 'café', '')")
	everyByte := make([]byte, 256)
	for i := range everyByte {
		everyByte[i] = byte(i)
	}
	escaped := strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(string(everyByte))
	for _, login := range []string{"collation=latin1_swedish_ci", "collation=latin1_general_ci", "charset=latin1"} {
		c := r.dial("root@/d?multiStatements=true&" + login)
		c.expect("(1 caf\xe9)", "select id, n\xe9 from w where n\xe9 = 'caf\xe9'")
		c.expect("(1)", "select id from w where n\xe9 = ?", "caf\xe9")
		rows, err := c.QueryContext(t.Context(), "select n\xe9 from w")
		if err != nil {
			t.Fatal(err)
		}
		if names, _ := rows.Columns(); names[0] != "n\xe9" {
			t.Errorf("%s: the column is called %q", login, names[0])
		}
		rows.Close()

		// The first of these is also valid as UTF-8.
		c.must("insert into w values (2, '\xc9\xbb', '"+escaped+"')", "insert into w values (3, _utf8mb4'é', _binary'"+escaped+"')")
		c.expect("ok", "insert into w values (4, ?, ?)", "\x80", everyByte)
		root.expect("(É») (é) (€)", fmt.Sprintf("select `né` from w where b = x'%x' order by id", everyByte))

		c.must("delete from w where id > 1; insert into w values (2, '\xe9', ''); create procedure p() begin insert into w values (3, '\xe8', ''); end;" +
			"set names utf8mb4; call p(); insert into w values (4, 'ê', '')")
		root.expect("(é) (è) (ê)", "select `né` from w where id > 1 order by id")
		root.must("delete from w where id > 1", "drop procedure p")
	}
}

// A dump does just this.
func TestJSONThatALatin1ClientReadsAndWritesBackIsUnchanged(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d").must("create table w (id int primary key, j json)", `insert into w values (1, '{"né": "café"}')`)
	const sent = "{\"n\xe9\": \"caf\xe9\"}"
	c := r.dial("root@/d?charset=latin1")
	c.expect("("+sent+")", "select j from w")
	c.expect("("+sent+")", "select j->'$' from w where id = ?", 1)
	c.must("insert into w values (2, '" + sent + "')")
	root.expect(`({"né": "café"})`, "select distinct j from w")
	r.dial("root@/d?charset=utf8mb3").expect(`(["😀"])`, "select json_array(_utf8mb4 x'F09F9880')")
}

func TestANameKeepsWhatFollowsACharacterThatLatin1Lacks(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table w (`ż1` int)")
	rows, err := r.dial("root@/d?charset=latin1").QueryContext(t.Context(), "select * from w")
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	if names, _ := rows.Columns(); names[0] != "?1" {
		t.Errorf("the column is called %q", names[0])
	}
}

func TestOtherCharacterSetsSendOnlyASCII(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table w (s varchar(9))", "insert into w values ('š')")
	c := r.dial("root@/d?collation=cp1257_general_ci")
	c.expect("(\xf0)", "select s from w")
	c.expect("error 1235", "select s from w where s = '\xf0'")
	c.expect("error 1235", "select s from w where s = ?", "\xf0")
}

func TestForwardedLatin1Accounts(t *testing.T) { TestALatin1ClientLogsInToTheAccountThatItMade(t) }

// A client hashes the bytes of its password as they are, and sends its name in its own character set.
func TestALatin1ClientLogsInToTheAccountThatItMade(t *testing.T) {
	const latin1 = "?collation=latin1_swedish_ci"
	r := newRig(t, wire.Config{})
	root := r.dial("root@/d" + latin1)
	for _, c := range []struct{ statement, login string }{
		{"create user u identified by 'caf\xe9'", "u:caf\xe9"},
		{"alter user u identified with mysql_native_password by 'thé'", "u:thé"},
		{"create user 'ren\xe9' identified by '\xe8', v identified by 'p'", "ren\xe9:\xe8"},
	} {
		root.must(c.statement)
		if _, err := r.tryDial(c.login + "@/" + latin1); err != nil {
			t.Errorf("after %q: %v", c.statement, err)
		}
	}
	r.dial("root@/d").expect("(rené)", "select user from mysql.user where user like 'ren%'")
}

func TestALatin1ClientsBytesReachABinaryColumnUnchanged(t *testing.T) {
	r := newRig(t, wire.Config{})
	c := r.dial("root@/d?collation=latin1_swedish_ci")
	c.must("create table w (a varbinary(9) default '\xe9', b blob default '\xe9', c blob default (concat('\xe9', '\\'', '')), d binary(1) default _binary'\xe9', s char(1) default '\xe9')",
		"insert into w values ()")
	c.expect("(E9 E9 E927 E9 C3A9)", "select hex(a), hex(b), hex(c), hex(d), hex(s) from w")

	const insert = "'insert into w (a, b, s) values (_binary''\xe9\x80'', ''\xe9'', ''\xe9'')'"
	for _, statements := range [][]string{
		{"prepare s from " + insert},
		{"set @text = " + insert, "prepare s from @text"},
		{"set @text = _binary" + insert, "prepare s from @text"},
		{"create procedure p() prepare s from " + insert, "set names utf8mb4", "call p()", "set names latin1"},
	} {
		c.must("delete from w").must(statements...).must("execute s")
		c.expect("(E980 E9 C3A9)", "select hex(a), hex(b), hex(s) from w")
	}
}

func TestALoginAsBinaryGetsEachColumnsOwnBytes(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table people (name varchar(20) character set latin1)", "insert into people values ('Zoë')")
	c := r.dial("root@/d?collation=binary").must("insert into people values ('Ren\xe9')")
	c.expect("(binary binary binary binary)", "select @@character_set_client, @@character_set_connection, @@character_set_results, @@collation_connection")
	c.expect("(Ren\xe9) (Zo\xeb)", "select name from people order by name")
}

func TestALatin1ClientsErrorsAreLatin1AndItsNationalStringsUTF8(t *testing.T) {
	const latin1 = 8
	c, _ := newRig(t, wire.Config{}).loginAs(latin1)
	c.command("\x03set @national = N'déjà'")
	if reply := c.command("\x03signal sqlstate '45000' set message_text = @national"); !bytes.HasSuffix(reply, []byte("d\xe9j\xe0")) {
		t.Errorf("got %q", reply)
	}
}

// Ruby's driver takes the encoding of a string from its description.
func TestOnlyAColumnsDocumentIsDescribedAsBytes(t *testing.T) {
	const ofBytes = 63
	r := newRig(t, wire.Config{})
	r.dial("root@/d").must("create table e (j json)")
	result, err := r.dialProtocol().Execute("select j, j->'$.a', (select json_arrayagg(j) from e) from e")
	if err != nil {
		t.Fatal(err)
	}
	for i, field := range result.Fields {
		if (field.Charset == ofBytes) != (i == 0) {
			t.Errorf("%s has the character set %d", field.Name, field.Charset)
		}
	}
}

// MySQL reads mydumper's files under SET NAMES binary.
func TestAShownExpressionNamesTheCharacterSetOfItsStrings(t *testing.T) {
	c := newRig(t, wire.Config{}).dial("root@/d")
	c.must("create table e (s char(9) default (lower('d')), g char(9) as (concat(s, 'ü')), key ((concat(s, 'k'))), check (s <> 'c'))")
	shown := c.run("show create table e")
	for _, literal := range []string{"_utf8mb4'd'", "_utf8mb4 X'C3BC'", "_utf8mb4'k'", "_utf8mb4'c'"} {
		if !strings.Contains(shown, literal) {
			t.Errorf("%s lacks %s", shown, literal)
		}
	}
}
