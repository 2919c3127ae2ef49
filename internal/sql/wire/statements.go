package wire

import (
	"encoding/binary"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/run"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// This file has the commands on prepared statements. All but the first begin with a statement's id.

const statementIDBytes = 4

var (
	errUnknownStatement = sqlerr.Code{Number: 1243, State: "HY000"}
	errStrayLongData    = sqlerr.WrongArguments.New("Incorrect arguments to COM_STMT_SEND_LONG_DATA")

	// anyValue describes a parameter that has no context.
	anyValue = &querypb.Field{Name: "?", Type: sqltypes.VarChar, Charset: uint32(sql.Collation_utf8mb4_0900_ai_ci)}
)

// statements are those that a connection has prepared.
type statements struct {
	byID      map[uint32]*preparedStatement
	recent    [16]*preparedStatement // some of the same, direct-mapped by id. A search of the map misses the processor's cache thrice.
	first     [6]preparedStatement   // where the first few are, so that they are fetched with the client
	added     int
	lastID    uint32
	bytes     int64 // of memory
	longBytes int   // of long data, which the reservation covers
}

// preparedStatement is one of the binary protocol.
type preparedStatement struct {
	*parse.Statement
	id    uint32
	types []querypb.Type // as the client last declared them, or nil
	ahead longData

	fewTypes [8]querypb.Type // which types usually is
}

// longData is the parameters that were sent ahead of a statement's next execution.
type longData struct {
	values map[int][]byte // by parameter
	stray  bool           // some was for a parameter that does not exist
}

func (all *statements) add(st *parse.Statement) *preparedStatement {
	if all.byID == nil {
		all.byID = map[uint32]*preparedStatement{}
	}
	all.lastID++
	for all.lastID == 0 || all.byID[all.lastID] != nil { // the ids have wrapped round
		all.lastID++
	}
	var added *preparedStatement
	if all.added < len(all.first) {
		added = &all.first[all.added]
	} else {
		added = new(preparedStatement)
	}
	*added = preparedStatement{Statement: st, id: all.lastID}
	all.added++
	all.byID[added.id] = added
	all.bytes += st.Bytes()
	return added
}

func (all *statements) placeOf(id uint32) **preparedStatement {
	return &all.recent[id%uint32(len(all.recent))]
}

func (all *statements) find(arguments []byte) (*preparedStatement, error) {
	id := binary.LittleEndian.Uint32(arguments)
	place := all.placeOf(id)
	if *place == nil || (*place).id != id {
		*place = all.byID[id]
	}
	if *place != nil {
		return *place, nil
	}
	return nil, errUnknownStatement.New("Unknown prepared statement handler (%d)", id)
}

// keptBytes is the memory of the connection's prepared statements and their cursors.
func (c *client) keptBytes() int64 { return c.statements.bytes + c.cursors.bytes }

func (c *client) prepare(text []byte) error {
	s := c.session.Load()
	defer s.FinishStatement()
	st, described, err := c.describe(string(text))
	c.updateStatus()
	if err != nil {
		return err
	}
	// | 0 | statement uint32 | columns uint16 | parameters uint16 | 0 | warnings uint16 |
	le := binary.LittleEndian
	out := le.AppendUint32(append(c.beginPacket(), mysql.OKPacket), c.statements.add(st).id)
	c.endPacket(append(le.AppendUint16(le.AppendUint16(out, uint16(len(described.Columns))), uint16(st.Params)), 0, 0, 0))
	if st.Params > 0 {
		c.sendColumns(described.Placeholders...)
		for range st.Params - len(described.Placeholders) {
			c.sendColumns(anyValue)
		}
		c.endColumns(0)
	}
	if len(described.Columns) > 0 {
		c.sendColumns(described.Columns...)
		c.endColumns(0)
	}
	return nil
}

// describe parses a statement, finds the types of its columns and placeholders, and makes room to keep it.
func (c *client) describe(text string) (_ *parse.Statement, described session.Description, _ error) {
	if len(c.statements.byID) >= run.MaxPrepared {
		return nil, described, sqlerr.TooManyPrepared.New("Can't create more than %d prepared statements in a session", run.MaxPrepared)
	}
	s := c.session.Load()
	st, err := s.Prepare(text)
	if err != nil {
		return nil, described, err
	} else if st.Params > math.MaxUint16 {
		return nil, described, sqlerr.TooManyParams.New("Prepared statement contains too many placeholders")
	}
	described, err = s.Describe(st)
	if err != nil {
		return nil, described, err
	}
	return st, described, s.KeepPrepared(c.keptBytes() + st.Bytes())
}

func (c *client) executePrepared(arguments []byte) error {
	st, err := c.statements.find(arguments)
	if err != nil {
		return err
	}
	s, message := c.session.Load(), arguments[statementIDBytes:]
	defer s.FinishStatement()
	args, err := st.arguments(message, c.rewind(st), s.Encoding())
	if err != nil {
		s.NoteFailure(nil, st.Text, err)
		return err
	}
	as := form{binary: true}
	if message[0]&mysql.ReadOnly != 0 {
		as.cursor = st.id
	}
	if err = c.execute(st.Statement, args, as); err != nil {
		s.NoteFailure(st.Statement, "", err)
		c.closeCursor(st.id)
	}
	return err
}

// rewind closes a statement's cursor, and takes its long data from it.
func (c *client) rewind(st *preparedStatement) (ahead longData) {
	c.closeCursor(st.id)
	ahead, st.ahead = st.ahead, longData{}
	for _, value := range ahead.values {
		c.statements.longBytes -= len(value)
	}
	return ahead
}

// addLongData has no reply, so any error is left for the statement's next execution.
//
//	| statement uint32 | parameter uint16 | data |
func (c *client) addLongData(arguments []byte) error {
	st, unknown := c.statements.find(arguments)
	if unknown != nil {
		return nil
	}
	d := decoder{rest: arguments[statementIDBytes:]}
	parameter := int(d.number(2))
	if d.failed || parameter >= st.Params {
		st.ahead.stray = true
		return nil
	} else if st.ahead.values == nil {
		st.ahead.values = map[int][]byte{}
	}
	st.ahead.values[parameter] = append(st.ahead.values[parameter], d.rest...)
	c.statements.longBytes += len(d.rest)
	return nil
}

func (c *client) resetPrepared(arguments []byte) error {
	st, err := c.statements.find(arguments)
	if err == nil {
		c.rewind(st)
	}
	return c.acknowledge(err)
}

// closePrepared has no reply.
func (c *client) closePrepared(arguments []byte) error {
	if st, unknown := c.statements.find(arguments); unknown == nil {
		c.rewind(st)
		delete(c.statements.byID, st.id)
		*c.statements.placeOf(st.id) = nil
		c.statements.bytes -= st.Bytes()
		*st = preparedStatement{}
		c.session.Load().KeepFewerPrepared(c.keptBytes())
	}
	return nil
}
