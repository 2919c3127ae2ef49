package session

import (
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// Status returns the node's status variables, by their names in MySQL.
func (e *Engine) Status() map[string]int64 {
	all := e.processes.Status()
	all["Varve_commits"] = int64(e.counts.commits.Load())
	all["Varve_restarts"] = int64(e.counts.restarts.Load())
	all["Varve_conflicts"] = int64(e.counts.conflicts.Load())
	return all
}

// showsClientsNode reports whether a statement is a SHOW STATUS that is about the client's connection or its
// node. One that asks for the session's Rows_read is not: it goes to the node that has read the rows.
func showsClientsNode(st *parse.Statement) bool {
	show, ok := st.AST.(*parse.Show)
	return ok && show.Subject == "status" && (show.Global || !strings.HasPrefix(strings.ToLower(show.Pattern), "rows"))
}
