package account

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Staff is a set of the privileges that let an account run the service without reading any tenant's rows.
// They are held ON *.*, and are stored as MySQL's dynamic privileges are. SUPER includes them all.
type Staff uint8

// The staff privileges. What each allows is in internal/server/privileges.go.
const (
	Monitor Staff = 1 << iota
	Operate
	Backup

	AnyStaff = Monitor | Operate | Backup
)

// staffNames are in the order of the bits.
var staffNames = []string{"varve_monitor", "varve_operate", "varve_backup"}

// AdmitsHolderOf reports whether some privileges include SUPER, or one of the set.
func (s Staff) AdmitsHolderOf(held mysql_db.PrivilegeSet) bool {
	return held.Has(sql.PrivilegeType_Super) || slices.ContainsFunc(s.names(), func(name string) bool { return held.HasDynamic(name) })
}

func (s Staff) names() (names []string) {
	for bit, name := range staffNames {
		if s&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// String lists the privileges of which an account needs one, as in "VARVE_BACKUP or SUPER".
func (s Staff) String() string {
	if s == 0 {
		return "SUPER"
	}
	return strings.ToUpper(strings.Join(s.names(), ", ")) + " or SUPER"
}

func isStaff(name string) bool { return slices.Contains(staffNames, strings.ToLower(name)) }

func grantsStaff(ast sqlparser.Statement) bool {
	grant, ok := ast.(*sqlparser.GrantPrivilege)
	return ok && slices.ContainsFunc(grant.Privileges, func(p sqlparser.Privilege) bool { return isStaff(p.DynamicName) })
}
