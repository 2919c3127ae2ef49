package importer

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/txn/job"
)

// pass is one reading of the input. Its methods are for the goroutine that reads.
type pass struct {
	*Import
	strict
	ctx   context.Context
	pool  *sql.DB
	steps *steps // nil for CSV

	schema  *session      // runs the statements that are not INSERTs
	idle    chan *session // for rows; a nil one is yet to connect
	group   *errgroup.Group
	loading sync.WaitGroup // the part of group that a statement may have to wait for

	settings settings
	open     *tableLoad
}

func (im *Import) load(ctx context.Context, pool *sql.DB, steps *steps) error {
	schema, err := im.connect(ctx, pool)
	if err != nil {
		return err
	}
	defer schema.Close()
	p := &pass{Import: im, pool: pool, steps: steps, schema: schema, idle: make(chan *session, im.Connections)}
	for range im.Connections {
		p.idle <- nil
	}
	defer p.disconnect()
	im.readBytes.Store(0)
	im.rows.Store(0)
	p.group, p.ctx = errgroup.WithContext(ctx)
	var read *script
	p.group.Go(func() (err error) {
		if read, err = im.readAll(p.ctx, p, &im.readBytes); err != nil {
			return err
		}
		return p.endTable()
	})
	if err := p.group.Wait(); err != nil {
		return im.locateDuplicate(ctx, err)
	}
	return im.checkForeignKeys(ctx, pool, read.keys.due)
}

func (p *pass) disconnect() {
	for range p.Connections {
		if s := <-p.idle; s != nil {
			s.Close()
		}
	}
}

// start runs work in the background.
func (p *pass) start(work func() error) {
	p.loading.Add(1)
	p.group.Go(func() error {
		err := work()
		if err == nil { // otherwise the pass ends, and nothing may take the work for done
			p.loading.Done()
		} else {
			context.AfterFunc(p.ctx, p.loading.Done)
		}
		return err
	})
}

// startOnSession waits for a connection to be idle, and runs work on it in the background.
func (p *pass) startOnSession(work func(*session) error) error {
	var s *session
	select {
	case s = <-p.idle:
	case <-p.ctx.Done():
		return p.ctx.Err()
	}
	p.start(func() (err error) {
		if s == nil {
			s, err = p.connect(p.ctx, p.pool)
		}
		if err == nil {
			err = work(s)
		}
		if err == nil {
			p.idle <- s
			return nil
		}
		if s != nil {
			s.Close() // it may be in a transaction
		}
		p.idle <- nil
		return err
	})
	return nil
}

func (p *pass) beginFile(f file) { p.settings.beginFile(f) }

func (s *settings) beginFile(f file) {
	if f.layout != byMydumper {
		return
	}
	*s = settings{list: s.list + 1}
	if mydumperOrder[f.mydumperRank()] == "" { // its rows count on the loader to keep an id of 0
		s.sets = []statement{{Place: Place{f.path, 1}, text: "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'"}}
	}
}

func (p *pass) statement(s statement) error {
	switch s.kind {
	case setting:
		p.settings.sets = append(p.settings.sets, s)
		return nil
	case databaseOptions:
		s.text = "ALTER DATABASE " + QuoteName(p.into) + " " + s.text
	}
	if err := p.endTable(); err != nil {
		return err
	}
	step := p.steps.next()
	if p.steps.wasMade(step) {
		return nil
	}
	if s.kind != createsTable {
		p.loading.Wait()
	}
	if err := p.schema.adopt(p.ctx, p.settings); err != nil {
		return err
	}
	if err := p.schema.checkEmpties(p.ctx, s); err != nil {
		return blame(s.Place, p.steps.unlessRecorded(p.ctx, p.schema, step, err))
	}
	return blame(s.Place, p.steps.run(p.ctx, p.schema, step, s))
}

// checkEmpties refuses a DELETE from a table that has rows, since with foreign_key_checks off it would skip
// cascades. The name does not tell, as it may be a view's or a renamed table's.
func (s *session) checkEmpties(ctx context.Context, st statement) error {
	if st.empties == "" {
		return nil
	}
	hasRows, err := s.finds(ctx, "SELECT 1 FROM "+QuoteName(st.empties)+" LIMIT 1")
	if hasRows {
		return errStatement(&st)
	}
	return err
}

func (p *pass) chunk(c *chunk) error {
	c.settings = p.settings
	if p.open == nil || !catalog.SameName(p.open.table, c.table) {
		if err := p.beginTable(c); err != nil {
			return err
		}
	}
	c.rowsBefore = p.rows.Load()
	p.rows.Add(int64(len(c.ends)))
	return p.open.add(c)
}

func (p *pass) beginTable(c *chunk) error {
	if err := p.endTable(); err != nil {
		return err
	}
	p.table.Store(&c.table)
	p.open = &tableLoad{pass: p, table: c.table, at: c.place(1)}
	if p.steps != nil {
		p.open.step = p.steps.next()
		p.open.done = p.steps.wasMade(p.open.step)
	}
	return nil
}

func (p *pass) endTable() error {
	t := p.open
	if t == nil {
		return nil
	}
	p.open = nil
	return t.end()
}

// window is how far a chunk may get ahead of one that has not been answered. The server allows twice as much.
const window = 32

// tableLoad sends the rows of one table.
type tableLoad struct {
	*pass
	table string
	at    Place // of its first row
	step  int64 // zero for CSV
	done  bool  // in an earlier pass

	// Chunks are held until there are too many for an ordinary transaction.
	held      []*chunk
	heldBytes int

	started    bool
	next       int64 // the number of the next chunk
	received   int64 // how many the server had at the start
	unanswered []chan struct{}
}

// isOwnWork reports whether START was refused because an earlier pass's FINISH has committed.
// It is not enough that the table has rows, which may have come another way.
func (t *tableLoad) isOwnWork(s *session, refusal error) (bool, error) {
	if t.CSV != nil {
		return strings.Contains(refusal.Error(), fmt.Sprintf("has rows (table ID %d)", t.tableID)), nil
	}
	return t.steps.isRecorded(t.ctx, s, t.step)
}

func (t *tableLoad) add(c *chunk) error {
	if t.done {
		return nil
	}
	t.held, t.heldBytes = append(t.held, c), t.heldBytes+len(c.rows)
	if !t.started && t.CSV == nil && t.heldBytes <= t.SmallTableBytes {
		return nil
	}
	if err := t.startImport(t.schema); err != nil || t.done {
		return err
	}
	for _, c := range t.held {
		if err := t.send(c); err != nil {
			return err
		}
	}
	t.held = nil
	return nil
}

func (t *tableLoad) startImport(s *session) error {
	if t.started {
		return nil
	}
	result, refusal := s.ExecContext(t.ctx, t.importStatement("START", t.table))
	if refusal != nil {
		var err error
		if t.done, err = t.isOwnWork(s, refusal); t.done || err != nil {
			return err
		} else if t.CSV != nil {
			return refusal
		}
		return blame(t.at, refusal)
	}
	t.started = true
	t.received, _ = result.RowsAffected() // the driver always has both numbers
	if t.CSV != nil {
		t.tableID, _ = result.LastInsertId()
	}
	return nil
}

func (t *tableLoad) send(c *chunk) error {
	number := t.next
	t.next++
	if number < t.received {
		return nil
	}
	if err := t.awaitAnswers(window - 1); err != nil {
		return err
	}
	earlier, answered := slices.Clone(t.unanswered), make(chan struct{})
	t.unanswered = append(t.unanswered, answered)
	return t.startOnSession(func(s *session) error {
		err := t.sendOn(s, c, number, earlier)
		if err == nil {
			close(answered)
		}
		return err
	})
}

func (t *tableLoad) awaitAnswers(leaving int) error {
	n := max(len(t.unanswered)-leaving, 0)
	awaited := t.unanswered[:n]
	t.unanswered = t.unanswered[n:]
	return t.await(awaited)
}

func (t *tableLoad) await(answers []chan struct{}) error {
	for _, answered := range answers {
		select {
		case <-answered:
		case <-t.ctx.Done():
			return t.ctx.Err()
		}
	}
	return nil
}

// sendOn sends a chunk. The server refuses one that comes before its turn if it has no room to keep it, or must
// generate a dump's AUTO_INCREMENT values for it. That one is sent again when the earlier ones have been answered.
func (t *tableLoad) sendOn(s *session, c *chunk, number int64, earlier []chan struct{}) error {
	err := t.patiently(t.ctx, func() error {
		if err := s.adoptForRows(t.ctx, c.settings); err != nil {
			return err
		}
		return s.exec(t.ctx, fmt.Sprint("SET varve_import_chunk = ", number))
	})
	if err != nil {
		return err
	}
	insert := func() error { return t.insertWhole(t.ctx, s, c) }
	refusal := t.patiently(t.ctx, insert)
	if IsTransient(refusal) && strings.Contains(refusal.Error(), job.ErrChunksMissing.Error()) {
		if err := t.await(earlier); err != nil {
			return err
		}
		refusal = t.patiently(t.ctx, insert)
	}
	switch {
	case refusal == nil || IsTransient(refusal):
		return refusal
	case CodeOf(refusal) == duplicateKey: // among the rows that came before
		return &duplicate{t.table, refusal}
	}
	if err := t.begin(s); err != nil {
		return err
	}
	if err := s.exec(t.ctx, savepoint); err != nil {
		return err
	}
	return s.locate(t.ctx, c, refusal)
}

// begin starts an ordinary transaction.
func (t *tableLoad) begin(s *session) error {
	if err := s.exec(t.ctx, "SET varve_import_chunk = -1"); err != nil {
		return err
	}
	return s.exec(t.ctx, "BEGIN")
}

// end has the table's rows committed in the background, while the next table's are read.
func (t *tableLoad) end() error {
	switch {
	case t.done:
		return nil
	case !t.started:
		return t.startOnSession(t.insertHeld)
	}
	if err := t.awaitAnswers(0); err != nil {
		return err
	}
	t.start(t.finish)
	return nil
}

// finish commits the chunks that the server has answered.
func (t *tableLoad) finish() error {
	s, err := t.connect(t.ctx, t.pool)
	if err != nil {
		return err
	}
	defer s.Close()
	finish := fmt.Sprintf("%s AFTER %d CHUNKS", t.importStatement("FINISH", t.table), t.next)
	err = t.patiently(t.ctx, func() error {
		if t.CSV != nil {
			return s.exec(t.ctx, finish)
		}
		return t.steps.run(t.ctx, s, t.step, statement{text: finish})
	})
	if CodeOf(err) == duplicateKey {
		return &duplicate{t.table, err}
	}
	return err
}

// insertHeld loads a small table. The COMMIT of an earlier pass may still be under way,
// but both transactions record the same step, so only one of them can commit.
func (t *tableLoad) insertHeld(s *session) error {
	err := t.insertInTransaction(s)
	if err == nil {
		err = s.exec(t.ctx, "COMMIT")
	}
	if err == nil || IsTransient(err) {
		return err
	}
	if err := s.exec(t.ctx, "ROLLBACK"); err != nil {
		return err
	}
	if CodeOf(err) == outOfWorkMemory {
		return t.importHeld(s)
	}
	return t.steps.unlessRecorded(t.ctx, s, t.step, err)
}

// importHeld loads a small table as a large one is. How much memory its transaction takes depends on its indexes, and the node may have little.
func (t *tableLoad) importHeld(s *session) error {
	if err := t.startImport(s); err != nil || t.done {
		return err
	}
	for t.next = t.received; t.next < int64(len(t.held)); t.next++ {
		if err := t.sendOn(s, t.held[t.next], t.next, nil); err != nil {
			return err
		}
	}
	return t.finish()
}

func (t *tableLoad) insertInTransaction(s *session) error {
	if err := t.checkTable(t.ctx, s, t.table, t.at); err != nil {
		return err
	}
	if err := t.begin(s); err != nil {
		return err
	}
	if hasRows, err := s.finds(t.ctx, "SELECT 1 FROM "+QuoteName(t.table)+" LIMIT 1"); err != nil {
		return blame(t.at, err)
	} else if hasRows {
		return badInput(t.at, "table %s has rows already", t.table)
	}
	for _, c := range t.held {
		if err := s.adoptForRows(t.ctx, c.settings); err != nil {
			return err
		}
		if err := s.exec(t.ctx, savepoint); err != nil {
			return err
		}
		if refusal := t.insertWhole(t.ctx, s, c); refusal != nil {
			return s.locate(t.ctx, c, refusal)
		}
	}
	return t.steps.record(t.ctx, s, t.step)
}

// checkTable refuses a small table's rows if they would change another table, which may be being loaded at the same time.
// The server refuses those of a large one.
func (im *Import) checkTable(ctx context.Context, s *session, table string, at Place) error {
	for _, check := range [][2]string{
		{"TRIGGERS WHERE TRIGGER_SCHEMA = ? AND LOWER(EVENT_OBJECT_TABLE) = LOWER(?)", "table %s has triggers, which an import would not fire; create them afterwards"},
		{"VIEWS WHERE TABLE_SCHEMA = ? AND LOWER(TABLE_NAME) = LOWER(?)", "%s is a view, and an import takes rows only for tables"},
	} {
		if found, err := s.finds(ctx, "SELECT 1 FROM information_schema."+check[0]+" LIMIT 1", im.into, table); err != nil {
			return err
		} else if found {
			return badInput(at, check[1], table)
		}
	}
	return nil
}
