package wire

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// A client gets this long, and this many bytes, to log in.
const (
	loginLimit = 45 * time.Second
	loginBytes = 64 << 10
)

const offeredCapabilities = mysql.CapabilityClientLongPassword | mysql.CapabilityClientFoundRows | mysql.CapabilityClientLongFlag |
	mysql.CapabilityClientConnectWithDB | mysql.CapabilityClientLocalFiles | mysql.CapabilityClientProtocol41 |
	mysql.CapabilityClientTransactions | mysql.CapabilityClientSecureConnection | mysql.CapabilityClientMultiStatements |
	mysql.CapabilityClientMultiResults | mysql.CapabilityClientPluginAuth | mysql.CapabilityClientConnAttr |
	mysql.CapabilityClientPluginAuthLenencClientData | mysql.CapabilityClientDeprecateEOF | session.ClientInteractive

var errBadHandshake = sqlerr.Code{Number: 1043, State: "08S01"}.New("Bad handshake")

// claim is who a client says that it is, in its answer to the greeting or in COM_CHANGE_USER.
type claim struct {
	user, database   string // in the client's character set
	collation        uint16
	program, library string // as the client names itself and its connector, if it does
	plugin           mysql.AuthMethodDescription
	salt, scramble   []byte // the salt is nil if the scramble answers none that is known
}

// logIn greets a client, and starts its session.
func (c *client) logIn() error {
	cfg := &c.server.cfg
	c.id = cfg.Engine.NewConnectionID()
	unsynced := c.syncAccounts()
	autocommit := variable.GlobalAutocommit()
	who, err := c.greet(autocommit)
	if err != nil {
		return err
	}
	var lacking error // is told only to a client that has the password
	c.program, c.library = who.program, who.library
	c.collation, lacking = variable.LoginCollation(who.collation)
	if err := c.authenticate(who, unsynced); err != nil {
		return err
	}
	c.holder = c.account.User
	switch {
	case lacking != nil:
		return sqlerr.Translate(lacking)
	case cfg.RequireTLS && c.encryption() == nil:
		return sqlerr.NeedsTLS.New("Connections using insecure transport are prohibited; connect with TLS")
	case quota.CheckFiles(c.socket.Conn) != nil:
		return sqlerr.TooManyConnections.New("Too many connections: %v", quota.ErrNoFiles)
	case !c.server.places.Take(c.holder):
		return sqlerr.TooManyConnections.New("Too many connections")
	}
	c.socket.trust()
	s := c.startSession()
	if s.IsDump() {
		if err := c.beginDump(); err != nil {
			return err
		}
	}
	// The global value may have changed since the greeting. Some drivers believe that, and send no SET if it suits them.
	if s.Autocommit() != autocommit {
		if err := s.Library().SetSessionVariable(nil, "autocommit", autocommit); err != nil {
			return sqlerr.Translate(err)
		}
	}
	return c.enter(who.database)
}

// enter ends a login, in the database that it named, if any.
func (c *client) enter(database string) error {
	if database == "" {
		return c.acknowledge(nil)
	} else if err := c.initDB([]byte(database)); err != nil {
		return sqlerr.Translate(err)
	}
	return nil
}

// greet sends the greeting, starts TLS if the client asks for that, and returns the client's answer.
func (c *client) greet(autocommit bool) (who claim, err error) {
	offered := uint32(offeredCapabilities)
	if c.server.cfg.TLS != nil {
		offered |= mysql.CapabilityClientSSL
	}
	if autocommit {
		c.status = mysql.ServerStatusAutocommit
	}
	c.salt = newSalt()
	c.endPacket(appendGreeting(c.beginPacket(), c.id, c.salt, offered, c.status))
	answer, err := c.awaitAnswer()
	if d := (decoder{rest: answer}); err == nil && uint32(d.number(4))&offered&mysql.CapabilityClientSSL != 0 {
		c.startTLS()
		answer, err = c.awaitAnswer()
	}
	if err != nil {
		return who, err
	}
	who, capabilities, ok := parseHandshake(answer)
	if !ok {
		return who, errBadHandshake
	}
	who.salt, c.capabilities = c.salt, capabilities&offered
	if c.can(mysql.CapabilityClientMultiStatements) {
		c.capabilities |= mysql.CapabilityClientMultiResults
	}
	return who, nil
}

// appendGreeting names the plugin that MySQL 8.4 names, so that a client that has no other answers with a scramble.
func appendGreeting(out []byte, id uint32, salt []byte, offered uint32, status uint16) []byte {
	const protocolVersion, firstSaltBytes, reservedBytes = 10, 8, 10
	le := binary.LittleEndian
	out = le.AppendUint32(appendTerminated(append(out, protocolVersion), variable.Version), id)
	out = le.AppendUint16(appendTerminated(out, salt[:firstSaltBytes]), uint16(offered))
	out = le.AppendUint16(le.AppendUint16(append(out, byte(catalog.DefaultCollation)), status), uint16(offered>>16))
	out = append(append(out, byte(len(salt)+1)), make([]byte, reservedBytes)...)
	return appendTerminated(appendTerminated(out, salt[firstSaltBytes:]), mysql.CachingSha2Password)
}

func appendTerminated[T ~string | []byte](out []byte, s T) []byte {
	return append(append(out, s...), 0)
}

// parseHandshake reads the following. Some drivers let a collation above 255 run on into the zeros.
//
//	| capabilities uint32 | largest packet uint32 | collation uint8 | 23 zeros | user 0 | scramble | database 0 | plugin 0 | attributes |
func parseHandshake(message []byte) (who claim, capabilities uint32, ok bool) {
	d := decoder{rest: message}
	capabilities = uint32(d.number(4))
	d.take(4)
	who.collation = uint16(d.number(2))
	d.take(22)
	who.user, who.plugin = string(d.terminated()), mysql.MysqlNativePassword
	switch {
	case capabilities&mysql.CapabilityClientPluginAuthLenencClientData != 0:
		who.scramble = d.take(d.length())
	case capabilities&mysql.CapabilityClientSecureConnection != 0:
		who.scramble = d.take(d.number(1))
	default:
		who.scramble = d.terminated()
	}
	if capabilities&mysql.CapabilityClientConnectWithDB != 0 {
		who.database = string(d.terminated())
	}
	if capabilities&mysql.CapabilityClientPluginAuth != 0 {
		who.plugin = cmp.Or(mysql.AuthMethodDescription(d.terminated()), who.plugin)
	}
	if capabilities&mysql.CapabilityClientConnAttr != 0 {
		who.program, who.library = attribute(d.rest, "program_name"), attribute(d.rest, "_client_name")
	}
	return who, capabilities, !d.failed && capabilities&mysql.CapabilityClientProtocol41 != 0
}

// attribute finds one of a login's attributes. As in MySQL, it is no error if they are malformed.
//
//	| length | length, key | length, value | ...
func attribute(attributes []byte, name string) string {
	d := decoder{rest: attributes}
	for d.length(); len(d.rest) > 0 && !d.failed; {
		if key, value := d.take(d.length()), d.take(d.length()); string(key) == name {
			return string(value)
		}
	}
	return ""
}

// readAhead is a connection whose first bytes have already been read.
type readAhead struct {
	net.Conn
	all io.Reader
}

func (r readAhead) Read(p []byte) (int, error) { return r.all.Read(p) }

func (c *client) startTLS() {
	early, _ := c.in.Peek(c.in.Buffered())
	c.conn = tls.Server(readAhead{&c.socket, io.MultiReader(bytes.NewReader(bytes.Clone(early)), &c.socket)}, c.server.cfg.TLS)
	c.in.Reset(c.conn)
}

// awaitAnswer sends what has gathered, and returns the next packet of a login. It takes memory only as the bytes arrive.
func (c *client) awaitAnswer() ([]byte, error) {
	if err := c.flush(); err != nil {
		return nil, err
	}
	size, err := c.readHeader()
	if err != nil {
		return nil, err
	} else if size > loginBytes {
		return nil, c.fail(sqlerr.PacketTooLarge.New("A packet of a login may have at most %d bytes", loginBytes))
	}
	var answer bytes.Buffer
	_, err = io.CopyN(&answer, &c.in, int64(size))
	return answer.Bytes(), c.fail(err)
}

// changeUser logs in again on an open connection. Some pools send it to reset one. Any error ends the connection.
func (c *client) changeUser(arguments []byte) error {
	if err := c.logInAgain(arguments); err != nil {
		return c.fail(sqlerr.Translate(err))
	}
	return nil
}

// logInAgain reads the following, of which the last two may be missing. It asks for the password afresh.
//
//	| user 0 | length uint8, scramble | database 0 | collation uint16 | plugin 0 |
func (c *client) logInAgain(arguments []byte) (err error) {
	d := decoder{rest: arguments}
	who := claim{user: string(d.terminated())}
	d.take(d.number(1))
	who.database = string(d.terminated())
	if d.failed {
		return sqlerr.AccessDenied.New("Malformed COM_CHANGE_USER")
	} else if len(d.rest) >= 2 {
		if c.collation, err = variable.LoginCollation(uint16(d.number(2))); err != nil {
			return err
		}
		who.plugin = mysql.AuthMethodDescription(d.terminated())
	}
	if err := c.syncAccounts(); err != nil {
		return err
	}
	c.conn.SetReadDeadline(time.Now().Add(loginLimit))
	defer c.conn.SetReadDeadline(time.Time{})
	if err := c.authenticate(who, nil); err != nil {
		return err
	}
	c.startSession()
	return c.enter(who.database)
}
