package wire

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
)

// decodeUser returns, as UTF-8, the name that a client has given in its handshake or in COM_CHANGE_USER.
func (c *client) decodeUser(name string) string {
	if c.collation != sql.Collation_Unspecified && c.collation.CharacterSet() == sql.CharacterSet_latin1 {
		return variable.Latin1.Decode(name)
	}
	return name
}

// sendError sends the message in the character set of the client's results, once it has logged in.
func (c *client) sendError(err error) {
	e := *sqlerr.Translate(err)
	if c.session.Load() != nil {
		e.Message = c.encodeName(e.Message)
	}
	c.sendErrorPacket(&e)
}

// encodeName returns a message, or the name of a column or a file, in the character set of the client's results.
func (c *client) encodeName(name string) string {
	if variable.IsASCII(name) {
		return name
	}
	set := c.session.Load().Library().GetCharacterSetResults()
	if set == sql.CharacterSet_Unspecified || set.MaxLength() > 1 {
		return name
	}
	return expr.EncodeIn(set, name)
}
