// Package movein moves a database in from a MySQL or MariaDB server that goes on running: see docs/moving-in.md.
//
//	copy.go      a snapshot of the source, by ranges of keys, into bulk imports
//	follow.go    the source's binary log (log.go), in batches, several on their way at once
//	again.go     another copy of the tables whose DDL cannot be followed
//	compare.go   every row once, and from then on those that the log changes
//	cutover.go   the last of both, and then the database opens for writes
//
// Invariants:
//   - All progress is in the database, and commits with what it describes: see package inbound.
//   - Each attempt begins by claiming the database, so no step of an earlier attempt can commit during it.
//   - The position never passes an event that has been neither applied nor shown to be about another database, or about a table that is to be copied again.
package movein

import (
	"cmp"
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/tool/importer"
)

// Config says what to move.
type Config struct {
	// Connect returns a pool of connections to any node, whose sessions begin with some settings.
	Connect  func(settings map[string]string) (*sql.DB, error)
	Database string
	// From is the source's URL. A cutover finds it in the database.
	From, Password string
	Follow         bool
	Connections    int
	// Quick has a cutover compare only the rows that the log has changed since they were compared.
	Quick bool
	// AcceptMySQLsJSON lets MariaDB's JSON functions change their meaning.
	// Off by default: see --accept-mysql-json in cmd/varve/import.go.
	AcceptMySQLsJSON bool
	// Retrying hears why the work has to be resumed.
	Retrying func(error)
}

// Move is one run of a command.
type Move struct {
	Config
	source *source
	target *target
	// batchBytes is about how much of the log goes into one commit. It shrinks if the node has too little memory for that.
	batchBytes int

	mu       sync.Mutex
	progress Progress
}

// Progress is how far a Move has got.
type Progress struct {
	CopiedRows, CopiedBytes, EstimatedRows int64
	// Position is zero during the first copy. The database has all that the source had committed at AsOf.
	Position inbound.Position
	AsOf     time.Time

	Tables, ComparedTables int
	ComparedRows           int64
	// Ready says that every row has been compared, so a cutover will be short.
	Ready bool
	// Obstacle is what would fail a cutover, as far as is known. After a repeated one, it is why the source's log could not be read.
	Obstacle error
	// Opening says that this cutover has sent the step that opens the database.
	Opening bool
}

// New returns a Move, of whose methods Import, DryRun and Cutover one may be called.
func New(cfg Config) *Move {
	cfg.Connections = cmp.Or(cfg.Connections, 8)
	return &Move{Config: cfg, batchBytes: 1 << 20}
}

// Progress may be called at any time.
func (m *Move) Progress() (p Progress) {
	m.report(func(now *Progress) { p = *now })
	return p
}

func (m *Move) report(update func(*Progress)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	update(&m.progress)
}

// Close closes its connections.
func (m *Move) Close() {
	if m.source != nil {
		m.source.close()
	}
	if m.target != nil {
		m.target.close()
	}
}

func (m *Move) connect(ctx context.Context, database string) (err error) {
	if m.source, err = openSource(ctx, m.From, m.Password); err == nil {
		m.source.acceptsMySQLsJSON = m.AcceptMySQLsJSON
		m.target, err = openTarget(m.Connect, database, "import")
	}
	return err
}

// Import copies the source, unless that has been done. With Follow it then applies the source's log until a cutover
// ends that, and otherwise it opens the database for writes. Its error is Problems if the source cannot be moved as it is.
func (m *Move) Import(ctx context.Context) error {
	if err := m.connect(ctx, m.Database); err != nil {
		return err
	}
	err := m.persistently(ctx, isTransient, func() error { return m.attempt(ctx) })
	if _, refused := errors.AsType[*Problems](err); refused && m.target.created {
		return cmp.Or(m.target.drop(ctx), err)
	} else if errors.Is(err, ErrOpen) && m.target.importer != "" {
		status, err := m.target.status(ctx)
		return cmp.Or(err, m.checkUnwritten(ctx, status))
	}
	return err
}

func (m *Move) attempt(ctx context.Context) error {
	status, err := m.target.claim(ctx, m.source.identity(m.Follow))
	if err != nil {
		return err
	}
	if status.Position.File == "" {
		if status.Position, err = m.copyAll(ctx); err != nil {
			return err
		}
	}
	if !m.Follow {
		return m.target.run(ctx, &inbound.Step{Verb: inbound.Open}, forRows)
	}
	return m.follow(ctx, status, (*follower).keepComparing)
}

// DryRun returns every reason why the source could not be moved and followed. It tries the definitions in a database of its own.
func (m *Move) DryRun(ctx context.Context) (_ Problems, err error) {
	m.Follow = true
	if err := m.connect(ctx, "dry_run_"+strings.ToLower(rand.Text())); err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, m.target.drop(context.WithoutCancel(ctx))) }()
	if _, err := m.target.claim(ctx, m.source.identity(true)); err != nil {
		return nil, err
	}
	objects, problems, err := m.defineAndCheck(ctx)
	if err == nil && problems == nil {
		var c schemata
		c, err = m.compareDefinitions(ctx, objects, nil) // the source may have run DDL since
		problems = c.differences
	}
	real := target{server: server{m.Database, m.target.pool, nil}}
	if status, unknown := real.status(ctx); unknown == nil && status.Importer == "" {
		if objects, _ := real.objects(ctx); len(objects) > 0 || status.Source.URL != "" {
			problems.add("database %s: Varve has one of that name, which is in use", m.Database)
		}
	}
	return problems, err
}

const outOfWorkMemory = 3170

// isTransient reports whether an error of either server tells only of the moment.
func isTransient(err error) bool {
	const tooManyConnections, outOfResources, shuttingDown, readFailed, interrupted, killed, unconfirmed = 1040, 1041, 1053, 1158, 1317, 1927, 50004
	passing := []uint16{tooManyConnections, outOfResources, shuttingDown, readFailed, interrupted, killed, outOfWorkMemory, unconfirmed}
	return importer.IsTransient(err) || errors.Is(err, errTryAgain) || slices.Contains(passing, importer.CodeOf(err))
}

var errTryAgain = errors.New("interrupted")

// persistently gives up after about a quarter of an hour of setbacks with no progress in the log.
func (m *Move) persistently(ctx context.Context, curable func(error) bool, attempt func() error) error {
	const mostSetbacks, pause, longestPause = 200, 200 * time.Millisecond, 5 * time.Second
	for setbacks := 0; ; setbacks++ {
		before := m.Progress().Position
		err := attempt()
		if err == nil {
			return nil
		} else if !curable(err) || setbacks == mostSetbacks || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		} else if before.Before(m.Progress().Position) {
			setbacks = 0
		}
		m.Retrying(err)
		if err := clock.Sleep(ctx, min(time.Duration(setbacks)*pause, longestPause)); err != nil {
			return err
		}
	}
}

// Stopped is an error that following the log would meet again.
type Stopped struct {
	At  inbound.Position
	Err error
}

func (s *Stopped) Error() string {
	return fmt.Sprintf("stopped in the source's log after %v: %v", s.At, s.Err)
}

func stoppedAt(at inbound.Position, err error) error {
	if _, curable := errors.AsType[*unfollowed](err); err == nil || curable || isTransient(err) || errors.Is(err, context.Canceled) {
		return err
	}
	return &Stopped{at, err}
}
