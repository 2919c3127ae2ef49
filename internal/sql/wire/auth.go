package wire

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"sync"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A client proves that it has a password in up to three steps, and package account judges each:
//
//  1. It sends a scramble, by a plugin of its choice. That is enough if the node knows the account's digest.
//  2. It is asked for a scramble by another plugin. Clients allow only one such switch.
//  3. For an account of caching_sha2_password, it is asked for the password itself, inside TLS or under an RSA key.
//
// For a name that has no account, a stranger is asked the same as for an account: see account.Decoy.

const (
	native, sha2 = mysql.MysqlNativePassword, mysql.CachingSha2Password

	askForPublicKey = "\x02"
)

// passwordKey is made when it is first needed, and lasts as long as the process.
var passwordKey = sync.OnceValues(func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, 2048) })

// newSalt is printable, since some drivers keep it in a string. A connection has only one, as in MySQL:
// in COM_CHANGE_USER, MariaDB's library ignores the salt that comes with a switch.
func newSalt() []byte { return []byte(rand.Text()[:20]) }

// syncAccounts brings those that logins are checked against up to date.
func (c *client) syncAccounts() error { return c.server.cfg.Engine.Sync(c.closed) }

// authenticate sets the client's account. If the accounts may be stale, unsynced says why, and no login succeeds.
func (c *client) authenticate(who claim, unsynced error) error {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	p := proof{client: c, claim: who, grants: c.server.cfg.Engine.Grants()}
	p.login = account.Login{User: c.decodeUser(who.user), Host: host, Known: c.server.cfg.Digests}
	if state := c.encryption(); state != nil {
		p.login.Encrypted, p.login.Cipher = true, tls.CipherSuiteName(state.CipherSuite)
	}
	before := account.Match(p.grants, p.login.User, host)
	denied := c.server.cfg.Logins.Attempt(c.closed, p.login.User, host, p.demand)
	if denied != nil && !sqlerr.AccessDenied.Is(denied) {
		return denied
	}
	// A client chooses when to send its password, and could hold it back until ALTER USER had returned.
	if unsynced == nil {
		unsynced = c.server.cfg.Engine.SyncForLogin(c.closed)
	}
	now := account.Match(p.grants, p.login.User, host)
	if denied != nil && (unsynced != nil || now != nil && (before == nil || !account.StillProves(now, before))) {
		// Pools take 1045 for final. A stranger is not told the cause.
		return sqlerr.NotCommitted.New("This node's accounts were not up to date; log in again")
	} else if denied != nil {
		return denied
	} else if unsynced != nil {
		return sqlerr.Translate(unsynced)
	} else if now == nil || !account.StillProves(p.proven, now) {
		return sqlerr.AccessDenied.New("Access denied for user '%s': the account changed during the login", p.login.User)
	} else if now.Locked {
		return sqlerr.Code{Number: 3118, State: "HY000"}.New("Access denied for user '%s'@'%s'. Account is locked.", p.login.User, host)
	}
	c.account = p.proven
	return nil
}

// proof is one attempt to log in.
type proof struct {
	client *client
	claim  // with the latest scramble
	grants *account.Tables
	login  account.Login // without a password
	proven *mysql_db.User
}

func (p *proof) demand() (err error) {
	if !p.answersGreeting() {
		p.salt = nil
	} else if p.tryScramble() {
		return nil
	}
	named := cmp.Or(account.Match(p.grants, p.login.User, p.login.Host), account.Decoy(p.grants, p.login.User))
	if next := p.nextPlugin(named); next != "" {
		p.plugin, p.salt = next, p.client.salt
		p.client.endPacket(appendTerminated(appendTerminated(append(p.client.beginPacket(), mysql.AuthSwitchRequestPacket), next), p.salt))
		if p.scramble, err = p.client.awaitAnswer(); err != nil || p.tryScramble() {
			return err
		}
	}
	if named.Plugin == string(sha2) && p.plugin == sha2 && p.hasPassword() {
		if err := p.tryPassword(); err != nil || p.proven != nil {
			return err
		}
	}
	return sqlerr.AccessDenied.New("Access denied for user '%s'", p.login.User)
}

// answersGreeting is false for a client that sent nothing because its plugin is not the greeting's. Such a client
// must be switched even if the account has no password, since it would take an OK for its plugin's data.
func (p *proof) answersGreeting() bool {
	return p.salt != nil && (p.plugin == sha2 || p.plugin == native && (p.hasPassword() || !p.client.can(mysql.CapabilityClientPluginAuth)))
}

// nextPlugin returns the plugin to switch to, or "" if that could not help.
func (p *proof) nextPlugin(named *mysql_db.User) mysql.AuthMethodDescription {
	asked := p.salt != nil
	switch {
	case named.Plugin == string(sha2):
		if asked && p.plugin == sha2 {
			return ""
		}
		return sha2
	case p.plugin == sha2 && !asked && !account.NeedsNative(named):
		return sha2
	case p.plugin == sha2 && asked && (!p.hasPassword() || !account.AnyNeedsNative(p.grants)):
		return "" // the client may lack the other plugin, and would report that in place of a wrong password
	case p.plugin == native && asked:
		return ""
	}
	return native
}

func (p *proof) hasPassword() bool { return len(p.scramble) > 0 && string(p.scramble) != "\x00" }

func (p *proof) tryScramble() bool {
	login := p.login
	if p.hasPassword() {
		login.Plugin, login.Salt, login.Scramble = p.plugin, p.salt, p.scramble
	}
	p.proven = account.Prove(p.grants, login)
	if p.proven != nil && login.Plugin == sha2 {
		p.client.send(mysql.AuthMoreDataPacket, mysql.CachingSha2FastAuth)
	}
	return p.proven != nil
}

func (p *proof) tryPassword() error {
	p.client.send(mysql.AuthMoreDataPacket, mysql.CachingSha2FullAuth)
	password, err := p.client.awaitAnswer()
	if err == nil && !p.login.Encrypted {
		password, err = p.decrypt(password)
	}
	if password, whole := bytes.CutSuffix(password, []byte{0}); err == nil && whole {
		login := p.login
		login.Password = string(password)
		p.proven = account.Prove(p.grants, login)
	}
	return err
}

// decrypt returns nothing unless the client asks for the public key, and then sends its password under that.
func (p *proof) decrypt(answer []byte) ([]byte, error) {
	if string(answer) != askForPublicKey {
		return nil, nil
	}
	key, err := passwordKey()
	if err != nil {
		return nil, err
	}
	public, err := x509.MarshalPKIXPublicKey(&key.PublicKey)
	if err != nil {
		return nil, err
	}
	p.client.send(append([]byte{mysql.AuthMoreDataPacket}, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public})...)...)
	if answer, err = p.client.awaitAnswer(); err != nil {
		return nil, err
	}
	password, _ := rsa.DecryptOAEP(sha1.New(), nil, key, answer, nil) // what cannot be decrypted is a wrong password
	for i := range password {
		password[i] ^= p.salt[i%len(p.salt)]
	}
	return password, nil
}
