package movein

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/go-mysql-org/go-mysql/replication"
	driver "github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/tool/importer"
)

// batch is a stretch of the log that is to be one commit. It has rows, or one definition, or nothing of the database's.
type batch struct {
	changes    []change
	bytes      int
	definition *definition
	restarted  bool // the source has, and a crash may have left it with commits that its log lacks, or the reverse
	end        inbound.Position
	asOf       time.Time // when the source's log ended there, by this machine's clock
}

// change is one event of rows.
type change struct {
	inbound.Change
	rows [][]any
	end  inbound.Position
}

// wholeBatches is how many times batchBytes a transaction may be, and still commit as a whole.
const wholeBatches = 16

// logReader cuts the source's log into batches.
type logReader struct {
	*source
	syncer     *replication.BinlogSyncer
	stream     *replication.BinlogStreamer
	batchBytes int
	// applied is how far the database has the log. What precedes that goes to replay, and into no batch.
	applied inbound.Position
	replay  func(*batch)
	until   inbound.Position // where the reader is to end, unless that is zero
	wayBack uint32           // unless it is zero, the server whose events are passed over

	at         inbound.Position // after the last event
	nextFile   string
	located    bool           // the source has described the file
	open       bool           // a transaction is
	eventBytes uint64         // of the rows since at.Offset
	pending    batch          // the changes of the open transaction
	savepoints map[string]int // its parts before each; its beginning has no name
	next       batch
	ready      []*batch
	zone       string // see systemZone
	isolated   bool   // nothing outside the database is known to refer to it
}

func (s *source) readLog(from inbound.Position) (_ *logReader, err error) {
	host, port, _ := net.SplitHostPort(s.login.Addr)
	number, _ := strconv.ParseUint(port, 10, 16)
	cfg := replication.BinlogSyncerConfig{
		ServerID: 1<<31 | rand.Uint32(), Flavor: mysql.MySQLFlavor, Host: host, Port: uint16(number), User: s.login.User, Password: s.login.Passwd,
		TimestampStringLocation: time.UTC, RenderJSONAsMySQLText: true, VerifyChecksum: true, DiscardGTIDSet: true, FillZeroLogPos: true,
		HeartbeatPeriod: 200 * time.Millisecond, ReadTimeout: 30 * time.Second, DisableRetrySync: true, EventCacheCount: 128, Logger: slog.New(slog.DiscardHandler),
		RowsEventDecodeFunc: func(e *replication.RowsEvent, data []byte) error {
			at, err := e.DecodeHeader(data)
			if err != nil || !s.isOurs(string(e.Table.Schema)) {
				return err
			}
			return decodeTyped(e, at, data)
		},
	}
	if s.isMariaDB() {
		cfg.Flavor = mysql.MariaDBFlavor
	}
	if s.variables["Ssl_version"] != "" || !s.login.AllowFallbackToPlaintext {
		cfg.TLSConfig = s.login.TLS
	}
	from.Part, from.Left = 0, 0
	r := &logReader{source: s, syncer: replication.NewBinlogSyncer(cfg), at: from, nextFile: from.File, savepoints: map[string]int{}}
	if r.stream, err = r.syncer.StartSync(mysql.Position{Name: from.File, Pos: from.Offset}); err != nil {
		r.syncer.Close()
	}
	return r, r.explain(err)
}

// locate checks that the source still has a position, and returns it with its file's time.
func (s *source) locate(ctx context.Context, at inbound.Position) (inbound.Position, error) {
	r, err := s.readLog(at)
	if err != nil {
		return at, err
	}
	defer r.syncer.Close()
	for !r.located && err == nil {
		err = r.readEvent(ctx, ctx)
	}
	return r.at, err
}

// explain classifies an error of the library's.
func (r *logReader) explain(err error) error {
	_, undecodable := errors.AsType[*replication.EventError](err)
	if answer, ok := errors.AsType[*mysql.MyError](err); ok {
		err = &driver.MySQLError{Number: answer.Code, Message: answer.Message}
		if answer.Code == mysql.ER_MASTER_FATAL_ERROR_READING_BINLOG {
			err = fmt.Errorf("it cannot send its log from there, perhaps because that has been purged: %w", err)
		}
	} else if undecodable {
		err = fmt.Errorf("%.300v", err) // the rest is the event
	} else if err != nil {
		err = fmt.Errorf("%w: %w", errTryAgain, err)
	}
	return stoppedAt(r.at, ofSource(err))
}

// gather returns the next batch, once it is full or the time is up. It returns all that precedes an error together with that error.
func (r *logReader) gather(ctx context.Context, within time.Duration) (_ *batch, err error) {
	waiting, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for len(r.ready) == 0 && err == nil {
		if r.until.File != "" && !r.next.end.Before(r.until) {
			err = errFinished
		} else {
			err = r.readEvent(ctx, waiting)
		}
	}
	if len(r.ready) == 0 {
		r.cut()
	}
	if err == context.DeadlineExceeded {
		err = ctx.Err()
	}
	first := r.ready[0]
	r.ready = r.ready[1:]
	return first, err
}

func (r *logReader) readEvent(ctx, waiting context.Context) error {
	e, err := r.stream.GetEvent(waiting)
	if err != nil && err == waiting.Err() {
		return err
	} else if err != nil {
		return r.explain(err)
	}
	if r.wayBack != 0 && e.Header.ServerID == r.wayBack {
		r.commit(e.Header)
		return nil
	}
	switch e.Event.(type) {
	case *replication.RowsEvent, *replication.TransactionPayloadEvent:
		r.eventBytes += uint64(e.Header.EventSize)
	}
	return stoppedAt(r.at, r.take(ctx, e, e.Header))
}

// take is given the header of the event itself, or of the compressed one that it is in.
func (r *logReader) take(ctx context.Context, e *replication.BinlogEvent, outer *replication.EventHeader) (err error) {
	switch event := e.Event.(type) {
	case *replication.RotateEvent:
		r.nextFile = string(event.NextLogName)
	case *replication.FormatDescriptionEvent:
		if r.located && event.CreateTimestamp != 0 {
			r.replay(&batch{restarted: true})
		}
		return r.beginFile(e.Header)
	case *replication.HeartbeatEvent:
		r.next.asOf = time.Now()
	case *replication.GTIDEvent:
		r.pending.asOf = event.ImmediateCommitTime()
	case *replication.MariadbGTIDEvent:
		if !event.IsStandalone() {
			r.begin()
		}
	case *replication.TransactionPayloadEvent:
		for i := 0; i < len(event.Events) && err == nil; i++ {
			err = r.take(ctx, event.Events[i], outer)
		}
	case *replication.RowsEvent:
		return r.takeRows(event)
	case *replication.QueryEvent:
		return r.takeQuery(ctx, event, outer)
	case *replication.XIDEvent, *replication.PreviousGTIDsEvent, *replication.MariadbGTIDListEvent, *replication.MariadbBinlogCheckPointEvent:
		r.commit(outer)
	case *replication.BeginLoadQueryEvent:
		return errStatement("LOAD DATA")
	default:
		if e.Header.EventType == replication.XA_PREPARE_LOG_EVENT {
			r.commit(outer)
		} else if !slices.Contains(idleEvents, e.Header.EventType) && e.Header.Flags&replication.LOG_EVENT_IGNORABLE_F == 0 {
			return fmt.Errorf("the log has an event that cannot be applied: %v", e.Header.EventType)
		}
	}
	return err
}

// idleEvents change nothing by themselves.
var idleEvents = []replication.EventType{
	replication.TABLE_MAP_EVENT, replication.GTID_TAGGED_LOG_EVENT, replication.ROWS_QUERY_EVENT, replication.MARIADB_ANNOTATE_ROWS_EVENT,
	replication.INTVAR_EVENT, replication.RAND_EVENT, replication.USER_VAR_EVENT, replication.STOP_EVENT,
	replication.VIEW_CHANGE_EVENT, replication.TRANSACTION_CONTEXT_EVENT, replication.MARIADB_START_ENCRYPTION_EVENT,
}

func (r *logReader) beginFile(h *replication.EventHeader) error {
	number := func(file string) int {
		n, _ := strconv.Atoi(strings.TrimPrefix(path.Ext(file), "."))
		return n
	}
	switch {
	case !r.located && r.at.Created != 0 && r.at.Created != h.Timestamp:
		return errors.New("the source's file of that name is another: its log has been reset, or this is another server")
	case !r.located:
		r.at.Created, r.located = h.Timestamp, true
	case number(r.nextFile) != number(r.at.File)+1:
		return fmt.Errorf("the log goes on at %s, so some of it is missing", r.nextFile)
	case r.open && r.rollBack("") != nil:
		return errors.New("the source has crashed in a large transaction, a part of which has been applied")
	default:
		r.at = inbound.Position{File: r.nextFile, Created: h.Timestamp, Offset: h.LogPos}
		r.open, r.pending, r.eventBytes = false, batch{}, 0
	}
	r.next.end = r.at
	return nil
}

var imagesOf = map[replication.EnumRowsEventType]inbound.Flags{
	replication.EnumRowsEventTypeInsert: inbound.HasNew,
	replication.EnumRowsEventTypeUpdate: inbound.HasOld | inbound.HasNew,
	replication.EnumRowsEventTypeDelete: inbound.HasOld,
}

func (r *logReader) takeRows(e *replication.RowsEvent) error {
	if !r.isOurs(string(e.Table.Schema)) {
		return nil
	}
	c := change{Change: inbound.Change{Table: string(e.Table.Table), Flags: imagesOf[e.Type()], Columns: int(e.ColumnCount)}, rows: e.Rows}
	if c.Flags == 0 || slices.ContainsFunc(e.SkippedColumns, func(skipped []int) bool { return len(skipped) > 0 }) {
		return fmt.Errorf("a change to table %s has a partial row image; every session needs binlog_row_image = FULL, and no binlog_row_value_options", c.Table)
	}
	if e.Flags&replication.NO_FOREIGN_KEY_CHECKS_F != 0 {
		c.Flags |= inbound.NoCascades
	}
	if r.isMariaDB() && e.Table.ColumnType[e.ColumnCount-1] == mysql.MYSQL_TYPE_LONGLONG {
		c.Flags |= inbound.MayEndInHashes
	}
	r.at.Part++
	c.end = r.at
	if !r.applied.Before(r.at) {
		r.replay(&batch{changes: []change{c}})
		return nil
	}
	for _, row := range e.Rows {
		r.pending.bytes += appendImage(&c.Images, row)
	}
	r.pending.changes = append(r.pending.changes, c)
	if r.pending.bytes > wholeBatches*r.batchBytes {
		r.keepPending()
	}
	return nil
}

func (r *logReader) takeQuery(ctx context.Context, e *replication.QueryEvent, h *replication.EventHeader) error {
	switch verb, savepoint, _ := strings.Cut(string(e.Query), " "); verb {
	case "BEGIN":
		r.begin()
		return nil
	case "XA":
		return r.takeXA(savepoint, h)
	case "SAVEPOINT":
		r.savepoints[strings.ToLower(savepoint)] = r.at.Part
		return nil
	case "ROLLBACK":
		if err := r.rollBack(strings.ToLower(strings.TrimPrefix(savepoint, "TO "))); err != nil || savepoint != "" {
			return err
		}
		fallthrough
	case "COMMIT":
		r.commit(h)
		return nil
	}
	def, err := r.definitionIn(ctx, e, h)
	if err != nil {
		return err
	} else if def != nil && def.replaces != "" {
		drop := *def
		drop.Text = "DROP TABLE IF EXISTS " + importer.QuoteName(def.replaces)
		r.takeDefinition(&drop, h, false)
	}
	r.takeDefinition(def, h, !r.open) // or else it is a CREATE TABLE ... SELECT whose rows follow
	return nil
}

// takeDefinition gives it a batch and a position of its own, unless it is nil.
func (r *logReader) takeDefinition(def *definition, h *replication.EventHeader, commits bool) {
	if def != nil {
		r.keepPending()
		r.cut()
		r.at.Part++
	}
	isNew := r.applied.Before(r.at)
	if commits {
		r.commit(h)
	}
	if def != nil && isNew {
		r.next.definition, r.next.end = def, r.at
		r.cut()
	} else if def != nil {
		r.replay(&batch{definition: def})
	}
}

// takeXA passes over another database's XA transaction. Its rows precede its XA END, and none was prepared before the snapshot.
func (r *logReader) takeXA(command string, h *replication.EventHeader) error {
	switch verb, _, _ := strings.Cut(command, " "); {
	case verb == "START":
		r.begin()
	case verb != "END":
		r.commit(h)
	case r.at.Part != r.savepoints[""]:
		return errors.New("an XA transaction has written to the database, and cannot be followed")
	}
	return nil
}

func (r *logReader) begin() {
	clear(r.savepoints)
	r.open, r.savepoints[""] = true, r.at.Part
}

// rollBack takes back rows that the log holds. It has them if their transaction also used a temporary table, or one with no transactions.
func (r *logReader) rollBack(savepoint string) error {
	to, known := r.savepoints[savepoint]
	from := r.at
	from.Part = to
	if r.at.Before(r.applied) || r.at.Part == r.savepoints[""] {
		return nil
	} else if !known || from.Before(r.next.end) || from.Before(r.applied) {
		return errors.New("a large transaction has rolled back rows that have been applied")
	}
	r.pending.changes = slices.DeleteFunc(r.pending.changes, func(c change) bool { return c.end.Part > to })
	return nil
}

// commit ends a transaction. If the event's offset has overflowed, positions go on counting from the last that did not.
func (r *logReader) commit(h *replication.EventHeader) {
	if uint64(h.LogPos) >= uint64(r.at.Offset)+r.eventBytes {
		r.at.Offset, r.at.Part, r.eventBytes = h.LogPos, 0, 0
	}
	if r.pending.asOf.IsZero() {
		r.pending.asOf = time.Unix(int64(h.Timestamp), 0)
	}
	r.open, r.next.asOf = false, r.pending.asOf.Add(-r.ahead)
	r.keepPending()
}

func (r *logReader) keepPending() {
	r.next.changes, r.next.bytes, r.next.end = append(r.next.changes, r.pending.changes...), r.next.bytes+r.pending.bytes, r.at
	r.pending = (batch{changes: r.pending.changes[:0]})
	if r.next.bytes > r.batchBytes {
		r.cut()
	}
}

func (r *logReader) cut() {
	r.ready = append(r.ready, new(r.next))
	r.next = batch{end: r.next.end}
}
