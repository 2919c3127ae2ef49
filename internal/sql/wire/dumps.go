package wire

import (
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// In their last pass, dump tools notice neither an error nor a closed connection, and exit with 0. So a
// stopping node ends a dump only where the tool reports that, and otherwise lets it finish. See journal/dumps.md.

// dumpsRows begins the statement with which the tools read a table's rows.
const dumpsRows = "SELECT /*!40001 SQL_NO_CACHE */"

// EndDumps refuses new dumps, and each running one when it next asks for rows.
func (s *Server) EndDumps() { s.endingDumps.Store(true) }

// HasDumps reports whether a dump tool is connected.
func (s *Server) HasDumps() bool { return s.dumps.Load() > 0 }

// beginDump counts the client first, so that it is either refused or waited for.
func (c *client) beginDump() error {
	c.isDump = true
	c.server.dumps.Add(1)
	if c.server.endingDumps.Load() {
		return errShuttingDown
	}
	return nil
}

func (c *client) endsDumpAt(st *parse.Statement) bool {
	return c.isDump && c.server.endingDumps.Load() && strings.HasPrefix(st.Text, dumpsRows)
}
