package binlog

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/txn"
)

const (
	// rowsEventBytes is the size at which an event takes no more rows. Offsets depend on it, so it can never change.
	rowsEventBytes = 8 << 10
	// batchBytes is how much gathers before it is emitted without a Flush.
	batchBytes = 128 << 10
	// maxTableBytes bounds the subjects of the tables that an Encoder keeps ready.
	maxTableBytes = 256 << 10
)

// Encoder makes the events of one database's commits. It appends each in place, where
// Vitess's makers would copy it twice, and they lack fields that MySQL 8 needs: see journal/feed.md.
type Encoder struct {
	Source Source
	Blobs  row.Blobs
	// Afford waits until there is room for the large values in an event.
	Afford func(ctx context.Context, bytes int64) error
	// Emit is given whole events that are not sealed. It may change them, but not keep them.
	Emit func(events []byte) error

	out        []byte
	start      int // in out, of the last event that was begun
	time       base.Timestamp
	timeZone   string // that the commit has set
	origin     subject.Origin
	ofOrigin   []byte            // its subject
	tables     map[string]*table // by subject
	tableBytes int
}

// Add appends the events of a commit. One that has no notes is an empty transaction, so that GTIDs have no gaps.
func (e *Encoder) Add(ctx context.Context, commit base.Commit, notes []txn.Note) (err error) {
	e.time, e.timeZone = commit.Time, ""
	if len(notes) > 0 {
		if !bytes.Equal(notes[0].Subject, e.ofOrigin) {
			if e.origin, err = subject.DecodeOrigin(notes[0].Subject); err != nil {
				return err
			}
			e.ofOrigin = append(e.ofOrigin[:0], notes[0].Subject...)
		}
		notes = notes[1:]
	}
	defines := len(notes) > 0 && subject.KindOf(notes[0].Subject) == subject.OfDefinition
	e.addGTID(commit, defines)
	if defines && len(notes) == 1 {
		err = e.addDefinition(notes[0], "")
	} else {
		err = e.addTransaction(ctx, commit, notes)
	}
	if err != nil {
		return err
	}
	e.out[e.start+offsetAt] = endsCommit
	return e.flushIfFull()
}

// Flush emits all that has been added.
func (e *Encoder) Flush() error {
	events := e.out
	e.out = e.out[:0]
	if cap(e.out) > 4*batchBytes {
		e.out = nil
	}
	if len(events) == 0 {
		return nil
	}
	return e.Emit(events)
}

func (e *Encoder) flushIfFull() error {
	if len(e.out) < batchBytes {
		return nil
	}
	return e.Flush()
}

// begin returns the output with an event's header. Append a body to that, and give it to end.
func (e *Encoder) begin(kind byte, at base.Timestamp) []byte {
	e.start = len(e.out)
	out := le.AppendUint32(append(le.AppendUint32(e.out, seconds(at)), kind), e.Source.ServerID())
	return append(out, make([]byte, headerBytes-lengthAt)...)
}

func (e *Encoder) end(out []byte) {
	e.out = le.AppendUint32(out, 0)
	le.PutUint32(e.out[e.start+lengthAt:], uint32(len(e.out)-e.start))
}

// addGTID has each commit depend on the one before, so a replica applies them in order.
//
//	| flags | UUID | number | 2 | last committed | sequence number | microseconds uint56 | length of the transaction, unknown | version |
func (e *Encoder) addGTID(commit base.Commit, defines bool) {
	seq, flags := uint64(commit.Seq), byte(0)
	if defines {
		flags = 1 // it has more than rows
	}
	out := le.AppendUint64(append(append(e.begin(gtidEvent, e.time), flags), e.Source[:]...), seq)
	out = le.AppendUint64(le.AppendUint64(append(out, 2), seq-1), seq)
	e.end(le.AppendUint32(append(appendLittle(out, uint64(commit.Time), 7), 0), serverVersion))
}

func (e *Encoder) addTransaction(ctx context.Context, commit base.Commit, notes []txn.Note) (err error) {
	e.addQuery(e.time, nil, "", "BEGIN")
	for len(notes) > 0 {
		switch kind := subject.KindOf(notes[0].Subject); kind {
		case subject.OfRow:
			notes, err = e.addRows(ctx, notes)
		case subject.OfDefinition: // CREATE TABLE ... SELECT, as MySQL logs it
			notes, err = notes[1:], e.addDefinition(notes[0], " START TRANSACTION")
		default:
			err = fmt.Errorf("%w: a note of kind %q", base.ErrNewerFormat, kind)
		}
		if err != nil {
			return err
		}
	}
	e.end(le.AppendUint64(e.begin(xidEvent, e.time), uint64(commit.Seq)))
	return nil
}

// addQuery appends
//
//	| thread uint32 | seconds taken uint32 | length of database | error uint16 | length of settings uint16 | settings | database | 0 | text |
func (e *Encoder) addQuery(at base.Timestamp, settings []byte, database, text string) {
	out := append(le.AppendUint64(e.begin(queryEvent, at), 0), byte(len(database)), 0, 0)
	out = append(le.AppendUint16(out, uint16(len(settings))), settings...)
	e.end(append(append(append(out, database...), 0), text...))
}

// The codes of a query's settings.
const (
	optionsSetting          = 0
	sqlModeSetting          = 1
	collationsSetting       = 4 // of the client, the connection and the server
	timeZoneSetting         = 5
	microsecondsSetting     = 13
	explicitDefaultsSetting = 16
	utf8mb4Setting          = 18 // that character set's default collation

	noForeignKeyChecksOption = 1 << 26
)

var sqlModeBits = map[string]uint64{
	"REAL_AS_FLOAT": 1 << 0, "PIPES_AS_CONCAT": 1 << 1, "ANSI_QUOTES": 1 << 2, "IGNORE_SPACE": 1 << 3, "ONLY_FULL_GROUP_BY": 1 << 5,
	"NO_UNSIGNED_SUBTRACTION": 1 << 6, "NO_DIR_IN_CREATE": 1 << 7, "ANSI": 1 << 18, "NO_AUTO_VALUE_ON_ZERO": 1 << 19,
	"NO_BACKSLASH_ESCAPES": 1 << 20, "STRICT_TRANS_TABLES": 1 << 21, "STRICT_ALL_TABLES": 1 << 22, "NO_ZERO_IN_DATE": 1 << 23,
	"NO_ZERO_DATE": 1 << 24, "ALLOW_INVALID_DATES": 1 << 25, "ERROR_FOR_DIVISION_BY_ZERO": 1 << 26, "TRADITIONAL": 1 << 27,
	"HIGH_NOT_PRECEDENCE": 1 << 29, "NO_ENGINE_SUBSTITUTION": 1 << 30, "PAD_CHAR_TO_FULL_LENGTH": 1 << 31, "TIME_TRUNCATE_FRACTIONAL": 1 << 32,
}

func (e *Encoder) addDefinition(n txn.Note, suffix string) error {
	d, err := subject.DecodeDefinition(n.Subject)
	if err != nil {
		return err
	}
	var options uint32
	var mode uint64
	if !d.ForeignKeyChecks {
		options = noForeignKeyChecksOption
	}
	for name := range strings.SplitSeq(d.SQLMode, ",") {
		mode |= sqlModeBits[name]
	}
	settings := append(le.AppendUint64(append(le.AppendUint32([]byte{optionsSetting}, options), sqlModeSetting), mode), collationsSetting)
	for _, collation := range []sql.CollationID{catalog.DefaultCollation, d.Collation, catalog.DefaultCollation} {
		settings = le.AppendUint16(settings, uint16(collation))
	}
	settings = appendTimeZone(settings, d.TimeZone)
	settings = appendLittle(append(settings, microsecondsSetting), uint64(d.Began%1e6), 3)
	settings = le.AppendUint16(append(settings, explicitDefaultsSetting, 1, utf8mb4Setting), uint16(catalog.DefaultCollation))
	e.addQuery(d.Began, settings, e.origin.Database, d.Text+suffix)
	return nil
}

func appendTimeZone(settings []byte, name string) []byte {
	if strings.EqualFold(name, "SYSTEM") || strings.EqualFold(name, "UTC") { // a replica has its own system, and may know no names
		name = "+00:00"
	}
	return appendShort(append(settings, timeZoneSetting), name)
}

func rowsEventOf(n txn.Note) byte {
	switch {
	case !n.Before.Exists():
		return writeRowsEvent
	case !n.After.Exists():
		return deleteRowsEvent
	}
	return updateRowsEvent
}

// rowsFlags says that each event is a statement of its own, and turns foreign key checks off.
// The rows that cascades changed are in the feed, so a replica must not cascade again.
const rowsFlags = 1 | 2

// addRows makes one event of the first notes that change a table in the same way, and returns the others.
//
//	| table ID uint48 | flags uint16 | 2 uint16 | column count | a bitmap of all columns, for each image | images |
func (e *Encoder) addRows(ctx context.Context, notes []txn.Note) ([]txn.Note, error) {
	first, kind := notes[0], rowsEventOf(notes[0])
	t, err := e.table(first.Subject)
	if err != nil {
		return nil, err
	}
	if t.TimeZone != "" && t.TimeZone != e.timeZone { // only a query can carry it, and this one does no harm in a transaction
		e.timeZone = t.TimeZone
		e.addQuery(e.time, appendTimeZone(nil, t.TimeZone), e.origin.Database, "SAVEPOINT `time_zone`")
	}
	e.end(t.appendMap(e.begin(tableMapEvent, e.time), e.origin.Database))
	out := append(appendLittle(e.begin(kind, e.time), t.id, 6), rowsFlags, 0, 2, 0)
	out = append(appendPacked(out, len(t.columns)), t.everyColumn...)
	if kind == updateRowsEvent {
		out = append(out, t.everyColumn...)
	}
	var updated map[string]bool // the new rows so far, which a replica would not find as old ones of the same event
	if kind == updateRowsEvent && t.Search != subject.InOrder {
		updated = map[string]bool{}
	}
	for ; len(notes) > 0 && len(out)-e.start < rowsEventBytes && rowsEventOf(notes[0]) == kind && bytes.Equal(notes[0].Subject, first.Subject); notes = notes[1:] {
		longer, split, err := e.appendImages(ctx, out, t, notes[0])
		if err != nil {
			return nil, err
		} else if len(updated) > 0 && (t.Search == subject.TogetherUnique || updated[string(longer[len(out):split])]) {
			break
		} else if updated != nil && len(longer)-e.start < rowsEventBytes {
			updated[string(longer[split:])] = true
		}
		out = longer
	}
	e.end(out)
	return notes, e.flushIfFull()
}

// appendImages also returns where the new row begins.
func (e *Encoder) appendImages(ctx context.Context, out []byte, t *table, n txn.Note) (_ []byte, split int, err error) {
	var large int64
	for _, image := range []kv.Value{n.Before, n.After} {
		split = len(out)
		for _, ref := range image.Blobs() {
			large += ref.Bytes
		}
		if image.HasBlobs() {
			err = e.Afford(ctx, large)
		}
		if image.Exists() && err == nil {
			out, err = t.appendImage(ctx, out, image, e.Blobs)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return out, split, nil
}

func (e *Encoder) table(of []byte) (t *table, err error) {
	if t = e.tables[string(of)]; t != nil {
		return t, nil
	}
	if t, err = newTable(bytes.Clone(of)); err != nil {
		return nil, err
	}
	if e.tables == nil || e.tableBytes > maxTableBytes {
		e.tables, e.tableBytes = map[string]*table{}, 0
	}
	e.tables[string(of)] = t
	e.tableBytes += len(of)
	return t, nil
}
