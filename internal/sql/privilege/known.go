package privilege

import (
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/plan"
)

// wholeDatabase remembers what the session's own account holds on all of one database. The
// privileges themselves are in nested maps, which leave the processor's caches between statements.
type wholeDatabase struct {
	standing    *account.Held
	name        string
	asked, held uint64 // a bit for each sql.PrivilegeType
}

// hasThroughout implies has. It is false for whatever runs under a definer, or reads the past.
func (c *Checker) hasThroughout(p plan.Privilege) bool {
	if c.scope.definer != nil || c.scope.limit != nil || p.Past != nil {
		return false
	}
	known, bit := &c.known, uint64(1)<<p.Type
	if now := c.own.Standing(); known.standing != now || known.name != p.Database {
		*known = wholeDatabase{standing: now, name: p.Database}
	}
	if known.asked&bit == 0 && holds(*known.standing, plan.Privilege{Type: p.Type, Database: p.Database}) {
		known.held |= bit
	}
	known.asked |= bit
	return known.held&bit != 0
}
