package expr

import (
	"slices"
	"strings"
)

// DescribesConnection reports whether an expression says who is connected, to which database, or what that client last did. A replica cannot know that.
func DescribesConnection(e Expr) bool {
	return Contains(e, func(e Expr) bool {
		c, ok := e.(*call)
		return ok && slices.Contains([]string{"user", "session_user", "system_user", "current_user", "connection_id", "database", "found_rows", "row_count"}, strings.Fields(c.f.Name)[0])
	})
}
