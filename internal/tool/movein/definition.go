package movein

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/go-mysql-org/go-mysql/replication"

	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/wording"
)

// definition is DDL from the log, with the settings that it ran under.
type definition struct {
	inbound.Definition
	settings
	replaces string   // the table of a CREATE OR REPLACE TABLE
	names    []string // of the objects that it defines, in lower case; none if it may write to others too
	refusal  error    // why it cannot be followed, if that is plain from reading it
}

func (d *definition) lexed() statement { return d.settings.lex(d.Text) }

// statusVariables is what a query's event says of its session. The library leaves them undecoded.
type statusVariables struct {
	flags, sqlMode, microseconds uint64
	client, connection           uint64 // collations
	timeZone                     string
	oldTimestamps                bool // MySQL had explicit_defaults_for_timestamp off
}

// fixedBytes has the size of each other status variable that has one.
var fixedBytes = map[byte]int{3: 4, 7: 2, 8: 2, 9: 8, 10: 4, 17: 8, 18: 2, 19: 1, 20: 1, 129: 8}

// decodeStatus stops at a variable that it does not know, as a replica does. Those come last.
func decodeStatus(data []byte) (v statusVariables) {
	const flags, sqlMode, charsets, timeZone, catalog, invoker, databases, microseconds, mariaDBMicroseconds = 0, 1, 4, 5, 6, 11, 12, 13, 128
	const explicitDefaults, tooManyToName = 16, 254
	r := codec.NewReader(data)
	number := func(size int) uint64 {
		var padded [8]byte
		copy(padded[:], r.Take(size))
		return binary.LittleEndian.Uint64(padded[:])
	}
	text := func() string { return string(r.Take(int(r.Byte()))) }
	for r.Len() > 0 && r.Err() == nil {
		switch code := r.Byte(); code {
		case flags:
			v.flags = number(4)
		case sqlMode:
			v.sqlMode = number(8)
		case charsets:
			v.client, v.connection, _ = number(2), number(2), number(2)
		case timeZone:
			v.timeZone = text()
		case explicitDefaults:
			v.oldTimestamps = r.Byte() == 0
		case catalog:
			text()
		case invoker:
			text()
			text()
		case databases:
			for left := r.Byte(); left > 0 && left != tooManyToName; left-- {
				r.Take(bytes.IndexByte(data[len(data)-r.Len():], 0) + 1)
			}
		case microseconds, mariaDBMicroseconds:
			v.microseconds = number(3)
		default:
			r.Take(fixedBytes[code])
			if fixedBytes[code] == 0 {
				return v
			}
		}
	}
	return v
}

// definitionIn returns nil if the event does nothing to the database.
func (r *logReader) definitionIn(ctx context.Context, e *replication.QueryEvent, h *replication.EventHeader) (*definition, error) {
	const ansiQuotes, noForeignKeyChecks = 1 << 2, 1 << 26
	status := decodeStatus(e.StatusVars)
	text, err := r.inUTF8(ctx, e.Query, status.client)
	if err != nil {
		return nil, ofSource(err)
	}
	text = withoutVersions(text, status.sqlMode&ansiQuotes != 0, r.isMariaDB())
	s := statement{text, parse.LexQuoting(text, status.sqlMode&ansiQuotes != 0), string(e.Schema), r.isOurs}.withoutSettings()
	if text, err = s.ours(); err == errWritesRows {
		return nil, r.checkForeignWrite(ctx, s)
	} else if err == errSpans {
		return &definition{Definition: inbound.Definition{Text: s.text}, names: s.defined(), refusal: err}, nil
	} else if text == "" {
		r.isolated = false
		return nil, err
	} else if e.ErrorCode != 0 {
		return nil, fmt.Errorf("a statement failed part of the way, with error %d: %.200q", e.ErrorCode, text)
	}
	def := &definition{settings: forTables, names: s.defined()}
	def.Text, def.Original, def.Time = text, r.database, time.Unix(int64(h.Timestamp), 1000*int64(status.microseconds)).UTC()
	def.foreignKeyChecks = status.flags&noForeignKeyChecks == 0 && s.at(1).Is("table") // other code may have a definer who has no grants here yet
	if err := r.spellSettings(ctx, def, status); err != nil {
		return nil, ofSource(err)
	}
	def.refusal = r.doubtOf(s, def, status)
	if r.isMariaDB() {
		if s.at(1).Is("or") && s.at(3).Is("table") {
			def.replaces, def.Text = s.nameAt(4).name, parse.Edits{extentOf(s.at(1), s.at(2)): ""}.Apply(text)
		}
		def.Text = fromMariaDB(def.lexed())
	} else if r.variables["version"] < "9" {
		def.Text = fromMySQL8(def.lexed())
	}
	def.Text = castingTo(def.collation, def.lexed())
	return def, nil
}

// doubtOf is for definition.refusal.
func (r *logReader) doubtOf(s statement, def *definition, status statusVariables) error {
	const mariaDBsExplicitDefaults = 1 << 24
	switch {
	case !r.isOurs(s.current) && wording.ReadsCurrentDatabase(def.Text, def.sqlMode):
		return errSpans
	case s.inventsValues():
		return errInventsValues
	case (status.oldTimestamps || r.isMariaDB() && status.flags&mariaDBsExplicitDefaults == 0) && s.declaresTimestamp():
		return errOldTimestamps
	}
	return nil
}

// checkForeignWrite passes over a statement that has written rows only if it cannot have reached the database: by name, or through another's code.
func (r *logReader) checkForeignWrite(ctx context.Context, s statement) error {
	if r.isOurs(s.current) || slices.ContainsFunc(s.tokens, func(t parse.Token) bool { return t.Kind <= parse.Name && r.isOurs(t.Value()) }) {
		return errStatement(s.text)
	} else if r.isolated {
		return nil
	}
	held, err := r.privileges(ctx)
	if err != nil {
		return ofSource(err)
	}
	referring, err := r.texts(ctx, `SELECT 1 FROM (SELECT TABLE_SCHEMA AS db, VIEW_DEFINITION AS code FROM information_schema.VIEWS
		UNION ALL SELECT TRIGGER_SCHEMA, ACTION_STATEMENT FROM information_schema.TRIGGERS
		UNION ALL SELECT ROUTINE_SCHEMA, ROUTINE_DEFINITION FROM information_schema.ROUTINES) AS t
		WHERE db <> ? AND LOCATE(LOWER(?), LOWER(code)) LIMIT 1`, r.database, r.database)
	seesAllCode := held["ALL PRIVILEGES ON *.*"] || held["SELECT ON *.*"] && held["SHOW VIEW ON *.*"] && held["TRIGGER ON *.*"]
	if r.isolated = seesAllCode && len(referring) == 0; err != nil || r.isolated {
		return ofSource(err)
	}
	return errStatement(s.text)
}

// inUTF8 has the source convert a client's text.
func (s *source) inUTF8(ctx context.Context, text []byte, collation uint64) (string, error) {
	if !bytes.ContainsFunc(text, func(r rune) bool { return r >= 0x80 }) {
		return string(text), nil
	}
	charset, err := s.text(ctx, 0, "SELECT COALESCE(MAX(CHARACTER_SET_NAME), 'utf8mb4') FROM information_schema.COLLATIONS WHERE ID = ?", collation)
	converted := string(text)
	if err == nil && !readsAsUTF8(charset) {
		converted, err = s.text(ctx, 0, fmt.Sprintf("SELECT _%s x'%x'", charset, text))
	}
	return withBytesInHex(withIntroducedBytes(converted, string(text))), err
}

// spellSettings has the source turn its numbers into names.
func (r *logReader) spellSettings(ctx context.Context, def *definition, status statusVariables) error {
	conn, err := r.pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer discard(conn)
	if err := execute(ctx, conn, "SET sql_mode = "+strconv.FormatUint(status.sqlMode, 10)); err != nil {
		return err
	}
	err = conn.QueryRowContext(ctx, "SELECT @@sql_mode, COALESCE(MAX(COLLATION_NAME), ?) FROM information_schema.COLLATIONS WHERE ID = ?",
		def.collation, status.connection).Scan(&def.sqlMode, &def.collation)
	if err == nil && status.timeZone == "SYSTEM" {
		def.timeZone, err = r.systemZone(ctx)
	} else if status.timeZone != "" {
		def.timeZone = status.timeZone
	}
	return err
}
