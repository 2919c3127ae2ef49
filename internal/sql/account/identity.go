package account

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/base"
)

// Identity tells an account from every other, including those that had its name before it, or will have.
type Identity struct {
	User, Host string
	ID         string
}

// attributes is the JSON in mysql.user.User_attributes. Earlier builds store that column without looking into it.
type attributes struct {
	ID    string                    `json:"id,omitempty"`
	Since map[string]base.Timestamp `json:"since,omitempty"` // see dateGrants
	// DefaultRoles has their roleKeys. Nil, unlike none, stands for all.
	DefaultRoles []string `json:"defaultRoles,omitzero"`
	// Pins has, for each grant on a table, the spellings that it covers beside its own. See Held.
	Pins map[string][]string `json:"pins,omitempty"`
}

func attributesOf(user *mysql_db.User) (stored attributes) {
	if user.Attributes == nil || json.Unmarshal([]byte(*user.Attributes), &stored) != nil {
		return attributes{}
	}
	return stored
}

func (a attributes) storeIn(user *mysql_db.User) {
	encoded, _ := json.Marshal(a)
	user.Attributes = new(string(encoded))
}

// IdentityOf returns an account's identity.
//
// An account that an earlier build created has no stored ID. Its ID is a hash of its password and of when that was set,
// so an account that such a build drops and creates again has another. ALTER USER stores the ID before it changes those.
func IdentityOf(user *mysql_db.User) Identity {
	stored := attributesOf(user)
	if stored.ID == "" {
		sum := sha256.Sum256(fmt.Append(nil, user.PasswordLastChanged.Unix(), " ", user.AuthString))
		stored.ID = fmt.Sprintf("%x", sum[:idBytes])
	}
	return Identity{User: user.User, Host: user.Host, ID: stored.ID}
}

const idBytes = 16

func newID() string {
	var id [idBytes]byte
	rand.Read(id[:])
	return fmt.Sprintf("%x", id)
}

func storeID(user *mysql_db.User, id string) {
	stored := attributesOf(user)
	stored.ID = id
	stored.storeIn(user)
}

// find returns nil if the account has been dropped.
func (i Identity) find(accounts mysql_db.UserFetcher) *mysql_db.User {
	if user := Find(accounts, i.User, i.Host); user != nil && IdentityOf(user) == i {
		return user
	}
	return nil
}
