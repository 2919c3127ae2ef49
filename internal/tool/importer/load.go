package importer

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// pass is one reading of the input. Its methods are for the goroutine that reads.
type pass struct {
	*Import
	ctx  context.Context
	pool *sql.DB
	// resumed says that an earlier pass has made the staging database.
	resumed bool

	schema  *session      // runs the statements that are not INSERTs
	idle    chan *session // for rows; a nil one is yet to connect
	group   *errgroup.Group
	loading sync.WaitGroup // the part of group that a statement may have to wait for

	settings settings
	database string // that the dump names
	created  map[string]bool
	seen     map[string]bool // the tables that have had rows
	open     *tableLoad
}

func (im *Import) load(ctx context.Context, pool *sql.DB) error {
	resumed := false
	if im.CSV == nil {
		_, err := pool.ExecContext(ctx, "CREATE DATABASE "+quoteName(im.into))
		resumed = codeOf(err) == databaseExists
		if err != nil && !resumed {
			return err
		}
	}
	schema, err := im.connect(ctx, pool)
	if err != nil {
		return err
	}
	defer schema.Close()
	p := &pass{Import: im, pool: pool, resumed: resumed, schema: schema, idle: make(chan *session, im.Connections), created: map[string]bool{}, seen: map[string]bool{}}
	for range im.Connections {
		p.idle <- nil
	}
	defer p.disconnect()
	im.readBytes.Store(0)
	im.rows.Store(0)
	p.group, p.ctx = errgroup.WithContext(ctx)
	p.group.Go(func() error {
		if err := im.readAll(p, &im.readBytes); err != nil {
			return err
		}
		return p.endTable()
	})
	return im.locateDuplicate(p.group.Wait())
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

func (p *pass) beginFile(f file) {
	if f.fromMydumper {
		p.settings = settings{list: p.settings.list + 1}
	}
}

func (p *pass) statement(s statement) error {
	kind, name, options := s.classify()
	switch kind {
	case ignored:
		return nil
	case setting:
		p.settings.sets = append(p.settings.sets, s)
		return nil
	case mixedSetting:
		return badInput(s.Place, "an import ignores autocommit and the settings of replication, so set those in a statement of their own")
	case changesRows:
		return badInput(s.Place, "an import changes rows only by INSERT, since it would run this statement again if it were resumed; run it afterwards")
	case namesDatabase:
		return p.nameDatabase(s, name, options)
	case dropsTable:
		if !p.created[name] {
			return nil // the database is new, or has the table from an earlier pass
		}
	case createsTable:
		p.created[name] = true
	}
	if err := p.endTable(); err != nil {
		return err
	}
	if kind != createsTable {
		p.loading.Wait()
	}
	return p.run(s)
}

func (p *pass) nameDatabase(s statement, name, options string) error {
	if p.database != "" && p.database != name {
		return badInput(s.Place, "the dump has the databases %s and %s, and an import takes one", p.database, name)
	}
	p.database = name
	if options == "" {
		return nil
	}
	return p.run(statement{s.Place, "ALTER DATABASE " + quoteName(p.into) + " " + options})
}

// run passes over what an earlier pass has created.
func (p *pass) run(s statement) error {
	const tableExists, routineExists, triggerExists = 1050, 1304, 1359
	if err := p.schema.adopt(p.ctx, p.settings); err != nil {
		return err
	}
	err := p.schema.exec(p.ctx, s.text)
	if code := codeOf(err); p.resumed && (code == tableExists || code == routineExists || code == triggerExists) {
		return nil
	}
	return blame(s.Place, err)
}

func (p *pass) chunk(c *chunk) error {
	c.settings = p.settings
	if p.open == nil || p.open.table != c.table {
		if err := p.beginTable(c); err != nil {
			return err
		}
	}
	p.rows.Add(int64(len(c.ends)))
	return p.open.add(c)
}

func (p *pass) beginTable(c *chunk) (err error) {
	if err := p.endTable(); err != nil {
		return err
	}
	if p.seen[c.table] {
		return badInput(c.place(1), "the rows of table %s must all be together, and these come after other statements", c.table)
	}
	p.seen[c.table] = true
	p.table.Store(&c.table)
	p.open = &tableLoad{pass: p, table: c.table}
	p.open.done, err = p.open.wasLoaded()
	return blame(c.place(1), err)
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
	done  bool // in an earlier pass

	// Chunks are held until there are too many for an ordinary transaction.
	held      []*chunk
	heldBytes int

	started    bool
	next       int64 // the number of the next chunk
	received   int64 // how many the server had at the start
	unanswered []chan struct{}
}

// wasLoaded reports whether an earlier pass has given a dump's table its rows, which it does all at once.
// Nobody else writes to a staging database.
func (t *tableLoad) wasLoaded() (bool, error) {
	if !t.resumed {
		return false, nil
	}
	return t.hasRows(t.schema)
}

func (t *tableLoad) hasRows(s *session) (bool, error) {
	return s.finds(t.ctx, "SELECT 1 FROM "+quoteName(t.table)+" LIMIT 1")
}

// isOwnWork reports whether START was refused because an earlier pass's FINISH has committed.
// Anyone may write to the table of a CSV import, so there it is not enough that the table has rows.
func (t *tableLoad) isOwnWork(refusal error) bool {
	if t.CSV != nil {
		return strings.Contains(refusal.Error(), fmt.Sprintf("has rows (table ID %d)", t.tableID))
	}
	loaded, _ := t.wasLoaded()
	return loaded
}

func (t *tableLoad) add(c *chunk) error {
	if t.done {
		return nil
	}
	t.held, t.heldBytes = append(t.held, c), t.heldBytes+len(c.rows)
	if !t.started && t.CSV == nil && t.heldBytes <= t.SmallTableBytes {
		return nil
	}
	if err := t.startImport(); err != nil || t.done {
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

func (t *tableLoad) startImport() error {
	if t.started {
		return nil
	}
	result, err := t.schema.ExecContext(t.ctx, t.step("START", t.table))
	if err != nil {
		t.done = t.isOwnWork(err)
		if t.done {
			return nil
		}
		return err
	}
	t.started = true
	t.tableID, _ = result.LastInsertId() // the driver always has both numbers
	t.received, _ = result.RowsAffected()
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
	answered := make(chan struct{})
	t.unanswered = append(t.unanswered, answered)
	return t.startOnSession(func(s *session) error {
		err := t.sendOn(s, c, number)
		if err == nil {
			close(answered)
		}
		return err
	})
}

func (t *tableLoad) awaitAnswers(leaving int) error {
	for ; len(t.unanswered) > leaving; t.unanswered = t.unanswered[1:] {
		select {
		case <-t.unanswered[0]:
		case <-t.ctx.Done():
			return t.ctx.Err()
		}
	}
	return nil
}

func (t *tableLoad) sendOn(s *session, c *chunk, number int64) error {
	if err := s.adopt(t.ctx, c.settings); err != nil {
		return err
	}
	if err := s.exec(t.ctx, fmt.Sprint("SET varve_import_chunk = ", number)); err != nil {
		return err
	}
	refusal := s.insert(t.ctx, c, len(c.ends))
	switch {
	case refusal == nil || isTransient(refusal):
		return refusal
	case codeOf(refusal) == duplicateKey: // among the rows that came before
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
	t.start(func() error {
		s, err := t.connect(t.ctx, t.pool)
		if err != nil {
			return err
		}
		defer s.Close()
		err = s.exec(t.ctx, fmt.Sprintf("%s AFTER %d CHUNKS", t.step("FINISH", t.table), t.next))
		if codeOf(err) == duplicateKey {
			return &duplicate{t.table, err}
		}
		return err
	})
	return nil
}

// insertHeld loads a small table. The COMMIT of an earlier pass may still be under way, so the
// transaction itself checks that the table is empty, and only one of the two can commit.
func (t *tableLoad) insertHeld(s *session) error {
	const triggers = "SELECT 1 FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = ? AND EVENT_OBJECT_TABLE = ?"
	at := t.held[0].place(1)
	hasTriggers, err := s.finds(t.ctx, triggers, t.into, t.table)
	if err != nil {
		return err
	}
	if err := t.begin(s); err != nil {
		return err
	}
	hasRows, err := t.hasRows(s)
	switch {
	case err != nil:
		return blame(at, err)
	case hasRows && t.resumed:
		return s.exec(t.ctx, "COMMIT") // which waits until those rows are durable
	case hasRows:
		return badInput(at, "table %s has rows already", t.table)
	case hasTriggers: // they could fill a table, which a resumed import would then pass over
		return badInput(at, "table %s has triggers, which an import would not fire; create them afterwards", t.table)
	}
	for _, c := range t.held {
		if err := s.adopt(t.ctx, c.settings); err != nil {
			return err
		}
		if err := s.exec(t.ctx, savepoint); err != nil {
			return err
		}
		if refusal := s.insert(t.ctx, c, len(c.ends)); refusal != nil {
			return s.locate(t.ctx, c, refusal)
		}
	}
	return s.exec(t.ctx, "COMMIT")
}
