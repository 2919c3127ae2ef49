package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dolthub/vitess/go/mysql"
)

// These are commands that administrators' tools still send, and that the protocol library does not know.
const (
	comStatistics  = 0x09
	comProcessInfo = 0x0a
	comProcessKill = 0x0c
)

// translateLegacy hands the library a command that it knows, in place of the current one.
func (p *packets) translateLegacy(command byte, size int) error {
	const connectionIDBytes = 4
	if size > 1+connectionIDBytes || command == comProcessKill && size != 1+connectionIDBytes {
		return errors.New("malformed command")
	}
	argument, err := p.replaceCommand(nil)
	switch command {
	case comStatistics:
		p.pending, p.instead = commandPacket(mysql.ComPing, ""), []byte(p.statistics())
	case comProcessInfo:
		p.pending = commandPacket(mysql.ComQuery, "SHOW PROCESSLIST")
	case comProcessKill:
		p.pending = commandPacket(mysql.ComQuery, fmt.Sprint("KILL ", binary.LittleEndian.Uint32(argument)))
	}
	return err
}

func commandPacket(command byte, argument string) []byte {
	header := binary.LittleEndian.AppendUint32(nil, uint32(1+len(argument)))
	return append(append(header, command), argument...)
}

// statistics is the line that "mysqladmin status" prints. Clients parse it, so it has all of MySQL's fields.
func statistics(status map[string]int64) string {
	return fmt.Sprintf("Uptime: %d  Threads: %d  Questions: %d  Slow queries: %d  Opens: 0  Flush tables: 0  Open tables: 0  Queries per second avg: %.3f",
		status["Uptime"], status["Threads_connected"], status["Questions"], status["Slow_queries"], float64(status["Questions"])/float64(status["Uptime"]))
}
