package session

import (
	"crypto/tls"
	"fmt"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// Status returns the node's status variables, by their names in MySQL.
func (e *Engine) Status() map[string]int64 {
	all := e.processes.Status()
	all["Varve_commits"] = int64(e.commits.Load())
	all["Varve_restarts"] = int64(e.restarts.Load())
	all["Varve_conflicts"] = int64(e.conflicts.Load())
	return all
}

// Status implements describe.Host. As in MySQL, a session's own includes the variables that only the node has.
func (h descriptionHost) Status(global bool) map[string]string {
	all := map[string]string{}
	for name, n := range h.s.engine.Status() {
		all[name] = fmt.Sprint(n)
	}
	if global {
		return all
	}
	for name, n := range h.s.process.Counters.Status() {
		all[name] = fmt.Sprint(n)
	}
	if state := h.s.conn.TLS; state != nil {
		all["Ssl_cipher"] = tls.CipherSuiteName(state.CipherSuite)
		all["Ssl_version"] = strings.Replace(tls.VersionName(state.Version), "TLS ", "TLSv", 1)
	}
	return all
}

// showsClientsNode reports whether a statement is a SHOW STATUS that is about the client's connection or its
// node. One that asks for the session's Rows_read is not: it goes to the node that has read the rows.
func showsClientsNode(st *parse.Statement) bool {
	show, ok := st.AST.(*parse.Show)
	return ok && show.Subject == "status" && (show.Global || !strings.HasPrefix(strings.ToLower(show.Pattern), "rows"))
}
