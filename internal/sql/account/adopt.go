package account

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/mysql_db"

	"github.com/varvedb/varve/internal/tenant/system"
)

// Export returns each account as it is stored, with its grants, for Adopt.
func Export(accounts system.Accounts) (all [][]byte) {
	Read(accounts).stored(recordTag, func(_ string, pieces []string) { all = append(all, []byte(strings.Join(pieces, ""))) })
	return all
}

// NameOfExported returns the user and host of an account that Export has returned.
func NameOfExported(data []byte) string {
	return decodePieces([]string{string(data)}).user.UserHostToString("`")
}

// Adoption is what Adopt has done.
type Adoption struct {
	Made int `json:"made"`
	// Omissions has a sentence for each account and grant that has been left out.
	Omissions []string `json:"omissions"`
	// Incomplete are the accounts that are missing, or that lack a role though no database is here to be kept from them.
	Incomplete []string `json:"-"`
}

// Adopt adds another cluster's accounts. A name that is in use here stands for something else than it did there.
// So nothing that is here gains a right, and nothing that comes gains one on what is here.
// It is one change, since a second try could not tell what the first had made from what was here before.
func Adopt(ctx context.Context, cache *system.Cache, exported [][]byte) (a Adoption, _ error) {
	err := change(ctx, cache, maxBytesByAdmins, "", func(state *system.State, tables editor) error {
		a = Adoption{}
		here := Read(state.Accounts)
		for _, data := range exported {
			r := decodePieces([]string{string(data)})
			if namesakes := here.records(r.user.User); len(namesakes) > 0 { // at any host, or it could take that one's logins
				a.omit(r, "was left out, since that user exists here")
				if !slices.ContainsFunc(namesakes, func(other *record) bool { return other.user.Host == r.user.Host }) {
					a.Incomplete = append(a.Incomplete, r.user.UserHostToString("`"))
				}
				continue
			}
			a.confine(r, state, here)
			stored := attributesOf(r.user)
			stored.ID, stored.Since = newID(), nil
			stored.storeIn(r.user)
			tables.edited[r.user.User] = append(tables.records(r.user.User), r)
			a.Made++
		}
		return nil
	})
	return a, err
}

func (a *Adoption) omit(r *record, what string) {
	a.Omissions = append(a.Omissions, r.user.UserHostToString("`")+" "+what)
}

// confine takes from an account all that would reach a database or a role that is here.
func (a *Adoption) confine(r *record, state *system.State, here *Reader) {
	had, kept := r.user.PrivilegeSet, mysql_db.NewPrivilegeSet()
	if had.GlobalCount() > 0 && len(state.Databases()) > 0 {
		a.omit(r, "lacks its grants on *.*, since there are other databases here")
		r.user.IsSuperUser = false
	} else {
		addGlobals(kept, had)
	}
	for _, database := range had.GetDatabases() {
		if _, exists := state.Lookup(database.Name()); exists {
			a.omit(r, "lacks its grants on "+database.Name()+", since that exists here")
		} else {
			kept.AddDatabase(database.Name(), database.ToSlice()...)
			addObjects(kept, database)
		}
	}
	r.user.PrivilegeSet = kept
	r.roles = slices.DeleteFunc(r.roles, func(edge *mysql_db.RoleEdge) bool {
		exists := len(here.records(edge.FromUser)) > 0
		if exists {
			a.omit(r, "lacks the role "+edge.FromUser+", since that exists here")
		}
		if exists && len(state.Databases()) == 0 {
			a.Incomplete = append(a.Incomplete, r.user.UserHostToString("`"))
		}
		return exists
	})
}
