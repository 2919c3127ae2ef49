package account

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/tenant/system"
)

// A digest is SHA-256 of SHA-256 of a password, which is what checks a scramble of caching_sha2_password.
//
// An account of mysql_native_password stores its digest beside its hash, which is as quick and as unsalted. So every client
// can log in to it in one step, with either plugin, and with neither TLS nor an RSA key. The digest is in the field Identity,
// which release 0.2.0 keeps, and overwrites whenever it sets a password. See journal/logins.md.
//
// An account of caching_sha2_password, which is the default, stores only a slow, salted hash. Its digest is remembered after a login, as in MySQL.

const (
	digestPrefix = "sha256:"
	maxDigests   = 1 << 14
)

func digestOf(password string) []byte {
	once := sha256.Sum256([]byte(password))
	twice := sha256.Sum256(once[:])
	return twice[:]
}

// storeDigest is for an account of mysql_native_password, whose password has just been set.
func storeDigest(user *mysql_db.User, password string) {
	if password != "" {
		user.Identity = digestPrefix + hex.EncodeToString(digestOf(password))
	}
}

func storedDigest(user *mysql_db.User) []byte {
	text, stored := strings.CutPrefix(user.Identity, digestPrefix)
	digest, err := hex.DecodeString(text)
	if !stored || err != nil || user.Plugin != native || user.AuthString == "" {
		return nil
	}
	return digest
}

// NeedsNative reports whether only mysql_native_password can prove one of an account's passwords.
// That is so if it was given as a hash, or was set before release 0.3.0.
func NeedsNative(user *mysql_db.User) bool {
	second := withSecondPassword(user)
	return lacksDigest(user) || second != nil && lacksDigest(second)
}

func lacksDigest(user *mysql_db.User) bool {
	return user.Plugin == native && user.AuthString != "" && !strings.HasPrefix(user.Identity, digestPrefix)
}

// AnyNeedsNative reports whether NeedsNative is true of some account.
func AnyNeedsNative(tables *Tables) bool {
	for range tables.Reader().scan(nativeTag) {
		return true
	}
	return false
}

// Digests remembers those of the passwords that have been checked against a slow hash. A nil one remembers nothing.
type Digests struct {
	mu     sync.Mutex
	byHash map[string][]byte // so a new password needs no invalidation
}

// RootsDigests starts with root's digest, if password is root's. A node that is given that password thus lets any client log in as root in one step.
func RootsDigests(accounts system.Accounts, password string) *Digests {
	login := Login{Password: password, Known: new(Digests)}
	for _, root := range Read(accounts).GetUsersByUsername(Root) {
		login.hasPasswordOf(root)
	}
	return login.Known
}

func (d *Digests) remember(user *mysql_db.User, password string) {
	if d == nil || password == "" {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byHash == nil || len(d.byHash) >= maxDigests {
		d.byHash = map[string][]byte{}
	}
	d.byHash[user.AuthString] = digestOf(password)
}

// of returns nil if the account's digest is not known.
func (d *Digests) of(user *mysql_db.User) []byte {
	if d == nil || user.Plugin != sha2 {
		return storedDigest(user)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byHash[user.AuthString]
}
