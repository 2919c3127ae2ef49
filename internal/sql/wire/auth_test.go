package wire_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/wire"
)

const (
	sha2         = "caching_sha2_password"
	byNative     = "identified with mysql_native_password by"
	byNativeHash = "identified with mysql_native_password as '*7B9EBEED26AA52ED10C0F549FA863F13C39E0209'" // of 'p'
)

// offerSHA2 answers the greeting as MySQL 9's client does, without TLS, and says what the server does next.
func (r *rig) offerSHA2(user, password string) string {
	s := r.greet(false)
	reply := s.answer(user, string(mysql.ScrambleCachingSha2Password(s.salt, []byte(password))), sha2)
	if string(reply) == "\x01\x03" {
		reply = s.read()
	}
	switch {
	case string(reply) == "\x01\x04":
		return "asks for the password"
	case bytes.HasPrefix(reply, []byte("\xfemysql_native_password\x00")):
		return "switches"
	case bytes.HasPrefix(reply, []byte("\xff\x15\x04")):
		return "denies"
	case bytes.HasPrefix(reply, []byte{mysql.OKPacket}):
		return "admits"
	}
	return fmt.Sprintf("%q", reply)
}

func (r *rig) expectOffer(want, user, password string) {
	r.t.Helper()
	if got := r.offerSHA2(user, password); got != want {
		r.t.Errorf("to %s:%s the server %s, want: %s", user, password, got, want)
	}
}

// expectDecoys checks that a name with no account is always treated alike: as a salted account is, or as a native one.
func (r *rig) expectDecoys(asNative string) {
	r.t.Helper()
	seen := map[string]bool{}
	for i := 0; i < 40 && len(seen) < 2; i++ {
		name := fmt.Sprint("nobody", i)
		got := r.offerSHA2(name, "p")
		r.expectOffer(got, name, "q")
		seen[got] = true
	}
	if !seen[asNative] || !seen["asks for the password"] {
		r.t.Errorf("to names with no account, the server does this: %v", seen)
	}
}

func TestANativeAccountTakesEitherPluginInOneStep(t *testing.T) {
	r := newRig(t, wire.Config{})
	root := r.dial("root@/").must("create user u " + byNative + " 'p'")
	r.expectOffer("admits", "root", "")
	r.expectOffer("admits", "u", "p")
	s := r.greet(false)
	if got := s.answer("u", string(mysql.ScrambleMysqlNativePassword(s.salt, []byte("p"))), "mysql_native_password"); got[0] != mysql.OKPacket {
		t.Errorf("the other plugin got %q", got)
	}
	r.expectOffer("denies", "root", "p")
	r.expectOffer("denies", "u", "")
	r.expectDecoys("denies")
	root.must("alter user u identified by 'q'")
	r.expectOffer("denies", "u", "p")
	r.expectOffer("admits", "u", "q")
}

func TestAnAccountThatHasOnlyANativeHashIsAskedForThatPlugin(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/").must("create user old identified by 'earlier'", "alter user old "+byNativeHash, "create user new "+byNative+" 'p'")
	r.dial("old:p@/").expect("(old@%)", "select current_user()")
	if _, err := r.tryDial("old:earlier@/"); outcome(err) != "error 1045" {
		t.Errorf("its earlier password: %v", err)
	}
	r.expectOffer("admits", "new", "p")
	for _, user := range []string{"old", "new"} { // a stranger cannot tell them apart
		r.expectOffer("switches", user, "wrong")
		r.expectOffer("denies", user, "")
	}
	r.expectOffer("denies", "nobody", "")
	r.expectDecoys("switches")
}

func TestASlowHashIsCheckedUnderAnRSAKeyAndThenRemembered(t *testing.T) {
	r := newRig(t, wire.Config{})
	const password = "longer than the salt's twenty bytes"
	root := r.dial("root@/").must(`create user u identified by "` + password + `"`)
	r.expectOffer("asks for the password", "u", password)
	if _, err := r.tryDial("u:wrong@/"); outcome(err) != "error 1045" {
		t.Errorf("a wrong password: %v", err)
	}
	r.expectOffer("asks for the password", "u", "wrong")
	r.dial("u:"+password+"@/").expect("(u@%)", "select current_user()")
	r.expectOffer("admits", "u", password)
	root.must("alter user u identified by 'q'")
	r.expectOffer("asks for the password", "u", password)

	s := r.greet(false)
	s.answer("u", "scramble", sha2)
	s.write(3, []byte("q\x00"))
	if got := s.read(); got[0] != mysql.ErrPacket {
		t.Errorf("a password in the clear got %q", got)
	}
}

func TestChangeUserKeepsToTheClientsPluginIfItCan(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/").must("create user new "+byNative+" 'p'", "create user old "+byNativeHash, "create user slow identified with "+sha2+" by 'p'")
	r.dial("slow:p@/")
	for user, plugin := range map[string]string{"new": sha2, "slow": sha2, "old": "mysql_native_password"} {
		c := r.dialRaw()
		salt, asked := bytes.CutPrefix(c.command("\x11"+user+"\x00\x00\x00\xff\x00"+sha2+"\x00"), []byte("\xfe"+plugin+"\x00"))
		if !asked {
			t.Fatalf("%s was asked %q", user, salt)
		} else if plugin == sha2 {
			c.write(2, mysql.ScrambleCachingSha2Password(salt[:20], []byte("p")))
			c.read()
		} else {
			c.write(2, mysql.ScrambleMysqlNativePassword(salt[:20], []byte("p")))
		}
		if got := c.read(); len(got) == 0 || got[0] != mysql.OKPacket {
			t.Errorf("%s got %q", user, got)
		}
	}
}

// In COM_CHANGE_USER, MariaDB's library answers a switch to this plugin with the salt that it had before.
func TestChangeUserTakesAScrambleOfTheGreetingsSalt(t *testing.T) {
	r := newRig(t, wire.Config{})
	r.dial("root@/").must("create user u " + byNative + " 'p'")
	s := r.greet(false)
	s.answer("root", "", sha2)
	for _, try := range []struct {
		password string
		want     byte
	}{{"p", mysql.OKPacket}, {"p", mysql.OKPacket}, {"wrong", mysql.ErrPacket}} {
		s.command("\x11u\x00\x00\x00\xff\x00mysql_native_password\x00")
		s.write(2, mysql.ScrambleMysqlNativePassword(s.salt, []byte(try.password)))
		if got := s.read(); len(got) == 0 || got[0] != try.want {
			t.Fatalf("the password %q got %q", try.password, got)
		}
	}
}

// MariaDB's library names the first of these if it cannot load the greeting's plugin, as happens when several threads try at once.
func TestAnotherPluginIsSwitchedEvenWithNoPassword(t *testing.T) {
	r := newRig(t, wire.Config{})
	for _, plugin := range []string{"dummy_fallback_auth", "mysql_native_password"} {
		s := r.greet(false)
		if got := s.answer("root", "", plugin); !bytes.HasPrefix(got, []byte("\xfemysql_native_password\x00")) {
			t.Fatalf("%s got %q", plugin, got)
		}
		s.write(3, nil)
		if got := s.read(); len(got) == 0 || got[0] != mysql.OKPacket {
			t.Errorf("%s then got %q", plugin, got)
		}
	}
}
