package account

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// alteration is the whole of an ALTER USER.
type alteration struct {
	sqlparser.DDL
	parse.UserChanges
	identifies bool
}

// treeOf returns a statement's tree, or for ALTER USER an *alteration.
func treeOf(st *parse.Statement, actor Actor) sqlparser.Statement {
	ast, alters := st.AST.(*sqlparser.DDL)
	if !alters {
		return st.AST
	}
	a := &alteration{*ast, st.User, givesPassword(st)}
	if a.Own {
		a.User = sqlparser.AccountName{Name: actor.User, Host: actor.Host}
	}
	return a
}

// administers reports whether ALTER USER does more than an account may do to itself.
func administers(c parse.UserChanges) bool { return c.Lock || c.Unlock || c.Retain || c.Discard }

// locksOrRetains reports whether a statement stores what a node of release 0.2.0 would lose or misjudge.
func locksOrRetains(ast sqlparser.Statement) bool {
	create, _ := ast.(*sqlparser.CreateUser)
	alter, _ := ast.(*alteration)
	return create != nil && create.Locked || alter != nil && (alter.Lock || alter.Retain)
}

func (e *edit) alterUser(a *alteration) error {
	users, err := e.findToChange([]sqlparser.AccountName{a.User}, a.IfExists)
	if len(users) == 0 {
		return err
	}
	user := users[0]
	// The name may be the actor's own in another case, which an earlier build let a second account have.
	if err := e.actor.mayAlter(user.User == e.actor.User && user.Host == e.actor.Host); err != nil {
		return err
	}
	storeID(user, IdentityOf(user).ID)
	user.Locked = a.Lock || user.Locked && !a.Unlock
	second := attributesOf(user).Second
	if a.Discard {
		second = nil
	} else if a.identifies {
		second, err = a.changePassword(user, second, e.plugin)
	}
	stored := attributesOf(user)
	stored.Second = second
	stored.storeIn(user)
	return err
}

// secondPassword is what the account's own fields held when RETAIN CURRENT PASSWORD replaced them.
type secondPassword struct {
	Hash   []byte `json:"hash"` // a salt need not be text
	Digest string `json:"digest,omitempty"`
}

// changePassword returns the second password that the account is left with, or nil.
func (a *alteration) changePassword(user *mysql_db.User, second *secondPassword, byDefault string) (*secondPassword, error) {
	before := *user
	if a.Retain || second != nil { // both passwords must be of one plugin
		byDefault = native
	}
	refuse := func(number int, why string) error {
		return sqlerr.Code{Number: number, State: "HY000"}.New("Current password can not be retained for user '%s'@'%s' because %s.", user.User, user.Host, why)
	}
	switch err := identify(user, a.Authentication, byDefault); {
	case err != nil:
		return nil, err
	case !a.Retain && (user.Plugin != before.Plugin || user.AuthString == ""):
		return nil, nil
	case !a.Retain:
		return second, nil
	case before.AuthString == "":
		return nil, refuse(3878, "it is empty")
	case user.Plugin != before.Plugin:
		return nil, refuse(3894, "authentication plugin is being changed")
	case user.AuthString == "":
		return nil, refuse(3895, "new password is empty")
	case storedDigest(&before) == nil:
		return &secondPassword{Hash: []byte(before.AuthString)}, nil
	}
	return &secondPassword{[]byte(before.AuthString), before.Identity}, nil
}

// withSecondPassword returns a copy of an account that has its second password for its first, or nil if it has none.
func withSecondPassword(user *mysql_db.User) *mysql_db.User {
	if user.Attributes == nil || !strings.Contains(*user.Attributes, "secondPassword") { // spares most logins the decoding
		return nil
	}
	second := attributesOf(user).Second
	if second == nil {
		return nil
	}
	other := *user
	other.AuthString, other.Identity = string(second.Hash), second.Digest
	return &other
}
