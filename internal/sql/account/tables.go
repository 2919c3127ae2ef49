package account

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/memo"
	"github.com/varvedb/varve/internal/tenant/system"
)

// decodedBytes is the memory for the accounts that a node has used lately. The rest stay as they are stored.
const decodedBytes = 64 << 20

// Tables is a node's view of the accounts.
type Tables struct{ current atomic.Pointer[Reader] }

// NewTables returns tables that have no account.
func NewTables() *Tables {
	t := new(Tables)
	t.current.Store(&Reader{decoded: memo.New[string, decoded](decodedBytes)})
	return t
}

// Load replaces the accounts.
func (t *Tables) Load(accounts system.Accounts) {
	t.current.Store(&Reader{rows: accounts.Split(split), decoded: t.Reader().decoded})
}

// Reader returns the accounts as they are now.
func (t *Tables) Reader() *Reader { return t.current.Load() }

// Reader is the accounts at one version. What it returns must not be changed.
type Reader struct {
	rows    system.Accounts
	decoded *memo.Cache[string, decoded] // by key; may be nil
	edited  map[string][]*record         // by user; only an editor has it
}

type decoded struct {
	pieces []string
	record *record
}

// Read returns a Reader that remembers nothing.
func Read(accounts system.Accounts) *Reader { return &Reader{rows: accounts.Split(split)} }

func (r *Reader) scan(prefix string) iter.Seq2[string, string] {
	return r.rows.Scan(kv.Prefix([]byte(prefix)))
}

// stored visits the records whose keys have a prefix: the key of the first piece of each, and all its pieces.
func (r *Reader) stored(prefix string, visit func(key string, pieces []string)) {
	var first string
	var pieces []string
	for key, piece := range r.scan(prefix) {
		if key[len(key)-1] == 0 {
			if pieces != nil {
				visit(first, pieces)
			}
			first, pieces = key, nil
		}
		pieces = append(pieces, piece)
	}
	if pieces != nil {
		visit(first, pieces)
	}
}

// records returns those of a user, at every host.
func (r *Reader) records(user string) []*record {
	found, known := r.edited[user]
	if !known {
		r.stored(recordTag+keyPart(user), func(key string, pieces []string) { found = append(found, r.decode(key, pieces)) })
	}
	if r.edited != nil {
		r.edited[user] = found
	}
	return found
}

func (r *Reader) decode(key string, pieces []string) *record {
	if r.decoded == nil {
		return decodePieces(pieces)
	}
	known, _ := r.decoded.Get(key)
	if !slices.Equal(known.pieces, pieces) {
		// The largest accounts are undercounted, or they would be decoded again for each login.
		const growth, mostCounted = 10, decodedBytes / 128
		known = decoded{pieces, decodePieces(pieces)}
		r.decoded.Put(key, known, min(growth*int64(len(pieces[0])), mostCounted))
	}
	return known.record
}

// record returns an empty one if there is no such account.
func (r *Reader) record(user, host string) *record {
	for _, found := range r.records(user) {
		if found.user.Host == host {
			return found
		}
	}
	return new(record)
}

func (r *Reader) all() (records []*record) {
	r.stored(recordTag, func(_ string, pieces []string) { records = append(records, decodePieces(pieces)) })
	return records
}

// GetUser returns the account that has just this name and host.
func (r *Reader) GetUser(key mysql_db.UserPrimaryKey) (*mysql_db.User, bool) {
	user := r.record(key.User, key.Host).user
	return user, user != nil
}

// GetUsersByUsername returns a user's accounts, at every host.
func (r *Reader) GetUsersByUsername(name string) (users []*mysql_db.User) {
	for _, found := range r.records(name) {
		users = append(users, found.user)
	}
	return users
}

// GetToUserRoleEdges returns the grants of roles to an account.
func (r *Reader) GetToUserRoleEdges(key mysql_db.RoleEdgesToKey) []*mysql_db.RoleEdge {
	return slices.Clone(r.record(key.ToUser, key.ToHost).roles)
}

// VisitUsers decodes every account.
func (r *Reader) VisitUsers(visit func(*mysql_db.User)) {
	r.stored(recordTag, func(_ string, pieces []string) { visit(decodePieces(pieces).user) })
}

// VisitTables gives every account in the form of the tables of the database mysql, one account at a time.
func (r *Reader) VisitTables(visit func(*mysql_db.MySQLDb) error) (err error) {
	r.stored(recordTag, func(_ string, pieces []string) {
		if err == nil {
			err = visit(libraryTables([]*record{decodePieces(pieces)}))
		}
	})
	return err
}
