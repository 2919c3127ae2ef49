package session

import "github.com/varvedb/varve/internal/sql/statement"

// IsDirect reports whether a statement has a cached plan that runs without go-mysql-server's iterators.
func IsDirect(st *statement.Statement) bool {
	cached, ok := st.Plan.(*cachedPlan)
	return ok && cached.direct != nil
}
