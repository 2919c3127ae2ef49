package account

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/memo"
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
	Pins          map[string][]string `json:"pins,omitempty"`
	ReadsReplicas bool                `json:"readsReplicas,omitempty"`
	// ChoseNative means that a statement named mysql_native_password, so that a new password keeps to that plugin.
	ChoseNative bool            `json:"choseNative,omitempty"`
	Second      *secondPassword `json:"secondPassword,omitempty"`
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
	id := storedID(user)
	if id == "" {
		sum := sha256.Sum256(fmt.Append(nil, user.PasswordLastChanged.Unix(), " ", user.AuthString))
		id = fmt.Sprintf("%x", sum[:idBytes])
	}
	return Identity{User: user.User, Host: user.Host, ID: id}
}

// storedIDs is by the text of an account's attributes. A login asks for its ID several times.
var storedIDs = memo.New[string, string](1 << 20)

func storedID(user *mysql_db.User) string {
	const entryBytes = 128
	if user.Attributes == nil {
		return ""
	}
	id, known := storedIDs.Get(*user.Attributes)
	if !known {
		id = attributesOf(user).ID
		storedIDs.Put(*user.Attributes, id, entryBytes+int64(len(*user.Attributes)))
	}
	return id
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
