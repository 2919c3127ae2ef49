package account

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/tenant/system"
)

// Source is a node's copy of the accounts.
type Source interface {
	Grants() *Tables
	// Accounts returns what Grants was loaded from, or something earlier.
	Accounts() system.Accounts
}

// Principal is the account that a session has logged in as. Any goroutine may call its methods.
//
// Invariant: once it has found its account, it never stands for another, whatever is dropped or created.
type Principal struct {
	source    Source
	client    sql.Client
	forwarded bool
	latest    atomic.Pointer[standing]
}

// standing is a principal at one version of the accounts. It is immutable.
type standing struct {
	grants     *Tables
	version    system.Version
	identity   Identity       // zero until it is known
	roles      string         // see ChooseRoles
	seen       bool           // this node has had the account, at this version or an earlier one
	user       *mysql_db.User // nil if there is no such account
	privileges Held

	readsReplicas bool
}

// NewPrincipal returns the principal of a session. The identity is zero for a session inside this
// process, and for one that an earlier build has forwarded. Identify then finds the account.
func NewPrincipal(source Source, identity Identity, client sql.Client, forwarded bool) *Principal {
	p := &Principal{source: source, client: client, forwarded: forwarded}
	p.latest.Store(p.lookUp(&standing{identity: identity}, source.Accounts().Version))
	return p
}

// Identity returns the zero Identity if the principal was given none, and has not found its account.
func (p *Principal) Identity() Identity { return p.current().identity }

// Account returns nil if the account has been dropped, or if this node has not yet heard of it.
func (p *Principal) Account() *mysql_db.User { return p.current().user }

// Dropped reports whether this node had the account, and no longer has.
func (p *Principal) Dropped() bool {
	now := p.current()
	return now.seen && now.user == nil
}

// Version returns that of the accounts on this node, which changes whenever any of them does.
func (p *Principal) Version() system.Version { return p.current().version }

// Privileges returns the account's, with those of its active roles. The caller must not change them.
func (p *Principal) Privileges() mysql_db.PrivilegeSet { return p.Held().PrivilegeSet }

// Standing is Held, at an address that changes whenever the privileges may have.
func (p *Principal) Standing() *Held { return &p.current().privileges }

// Held is Privileges for those who ask about tables.
func (p *Principal) Held() Held { return p.current().privileges }

// ChooseRoles puts a value of parse.RolesVariable in force.
func (p *Principal) ChooseRoles(choice string) {
	for last := p.latest.Load(); last.roles != choice; last = p.latest.Load() {
		next := *last
		next.roles = choice
		p.latest.CompareAndSwap(last, p.lookUp(&next, p.source.Accounts().Version))
	}
}

// ChosenRoles returns what ChooseRoles was last given.
func (p *Principal) ChosenRoles() string { return p.latest.Load().roles }

func (p *Principal) current() *standing {
	for {
		last := p.latest.Load()
		version := p.source.Accounts().Version
		if last.version == version {
			return last
		}
		p.latest.CompareAndSwap(last, p.lookUp(last, version))
	}
}

// standings are shared by the sessions of an account, since each is a copy of all its grants. The table is direct-mapped.
var standings [256]atomic.Pointer[standing]

var standingSeed = maphash.MakeSeed()

func (p *Principal) lookUp(last *standing, version system.Version) *standing {
	grants := p.source.Grants()
	place := &standings[maphash.Comparable(standingSeed, last.identity)%uint64(len(standings))]
	if s := place.Load(); s != nil && s.grants == grants && s.version == version && s.identity == last.identity && s.roles == last.roles {
		return s
	}
	next := &standing{grants: grants, version: version, identity: last.identity, roles: last.roles, seen: last.seen, privileges: NothingHeld()}
	accounts := grants.Reader()
	if next.user = next.identity.find(accounts); next.user != nil {
		next.seen, next.privileges = true, HeldBy(accounts, next.user, next.roles)
		next.readsReplicas = attributesOf(next.user).ReadsReplicas
		place.Store(next)
	}
	return next
}

// Identify finds the account of a principal that has no identity yet. The source must be up to date.
func (p *Principal) Identify() {
	for last := p.latest.Load(); last.identity == (Identity{}); last = p.latest.Load() {
		version := p.source.Accounts().Version
		if p.latest.CompareAndSwap(last, p.lookUp(&standing{identity: p.identifyClient(), roles: last.roles}, version)) {
			return
		}
	}
}

// identifyClient returns the zero Identity if the client has no account. Earlier builds forward the host of the account
// as the client's address, except that they forward the real address for caching_sha2_password without a password.
func (p *Principal) identifyClient() Identity {
	accounts := p.source.Grants().Reader()
	user := Find(accounts, p.client.User, p.client.Address)
	if user == nil {
		user = Match(p.source.Grants(), p.client.User, p.client.Address)
		if user != nil && p.forwarded && (user.Plugin != string(mysql.CachingSha2Password) || user.AuthString != "") {
			user = nil
		}
	}
	if user == nil || user.Locked {
		return Identity{}
	}
	return IdentityOf(user)
}
