// Package importer is the client's side of a bulk import. It reads mysqldump, mydumper and
// CSV files as one stream, cuts their rows into chunks, and sends those over several connections.
// The server parses and sorts them, and writes pages directly: see docs/import.md.
//
// Invariants:
//   - Nothing is half visible. A dump goes into a staging database, which is renamed at the end.
//     A table gets all its rows in one commit.
//   - All progress is on the server. After any interruption the input is read again from its start, and
//     what the server has is passed over: the steps that it has recorded, and the chunks that it counts.
//   - So the same files must always be cut into the same steps and chunks.
//   - A dump gives what it would give in one session, or is refused. The server confines it to the staging database.
package importer

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Config says what to import. Zero fields take the defaults.
type Config struct {
	// Connect returns a new pool of connections to any node. They must accept statements of any size.
	Connect  func() (*sql.DB, error)
	Database string
	Paths    []string // of files, or the URLs of objects
	// CSV, unless it is nil, says that the files are the rows of one table, which exists and is empty.
	CSV *CSV
	// Escapes is MySQLEscapes if a backslash in delimited text is an escape, and None if it is text.
	// If it is empty, a directory's layout decides, and a file that could be read either way is refused.
	Escapes string
	// Replace lets a dump take the place of a database that exists.
	Replace bool
	// AllowWarnings accepts values that the server changes to make them fit.
	// Off by default: see --allow-warnings in cmd/varve/import.go.
	AllowWarnings bool
	// AcceptMySQLsJSON lets MariaDB's JSON functions change their meaning.
	// Off by default: see --accept-mysql-json in cmd/varve/import.go.
	AcceptMySQLsJSON bool
	// Collations has the one to use in place of each that a dump names, beyond the nearestCollations.
	Collations  map[string]string
	Connections int

	ChunkBytes int
	// SmallTableBytes is the most of a dump's table that is loaded by an ordinary transaction, which starts sooner.
	SmallTableBytes int
	// ListingLag is how long a store may leave a new object out of its listings.
	ListingLag time.Duration
	// Retrying, unless it is nil, hears why the import has to be resumed.
	Retrying func(error)
	// Changed, unless it is nil, hears at once of each of the Changes, which a later Import cannot learn of.
	Changed func(Change)
}

// maxSetbacks is how often an import is resumed before it gives up.
const maxSetbacks = 20

// numbering must change whenever steps or chunks are counted in another way, so that no build resumes another's import.
const numbering = 2

// Import is one import.
type Import struct {
	Config
	files []file
	began time.Time
	name  string // tells it from other imports
	// into is the database that is written: a dump's staging database, or else Database.
	into string
	// These are for CSV.
	decode  decoder
	columns []*column

	// tableID is the one that a CSV import's table will have if this import's FINISH commits, or zero. Only the reading goroutine uses it.
	tableID int64
	// renaming says that this Import has asked for its staging database to be renamed, and renamed that it is known to have been.
	renaming, renamed bool

	readBytes atomic.Int64
	rows      atomic.Int64
	empty     atomic.Int64
	table     atomic.Pointer[string]
	changes   changes

	collations collations
}

// New checks that the input's files exist.
func New(ctx context.Context, cfg Config) (*Import, error) {
	cfg.Connections = cmp.Or(cfg.Connections, 8)
	cfg.ChunkBytes, cfg.SmallTableBytes = cmp.Or(cfg.ChunkBytes, 1<<20), cmp.Or(cfg.SmallTableBytes, 4<<20)
	cfg.ListingLag = cmp.Or(cfg.ListingLag, 15*time.Second)
	began := time.Now()
	files, err := listFiles(ctx, cfg.Paths, cfg.CSV != nil, cfg.ListingLag)
	if err != nil {
		return nil, err
	}
	how := []any{numbering, cfg.Database, cfg.CSV, cfg.ChunkBytes, cfg.AllowWarnings}
	if cfg.Escapes != "" || len(cfg.Collations) > 0 {
		how = append(how, cfg.Escapes, cfg.Collations)
	}
	im := &Import{Config: cfg, files: files, began: began, into: cfg.Database, name: fingerprint(files, how...)}
	if cfg.CSV == nil {
		im.into = system.StagingName(cfg.Database, im.name)
	} else if im.decode, err = decoderOf(cfg.CSV.Encoding); err != nil {
		return nil, err
	}
	im.table.Store(new(""))
	im.collations = newCollations(cfg.Collations)
	im.changes.answered = map[int64]bool{}
	return im, nil
}

// Progress is how much of the input has been read.
type Progress struct {
	ReadBytes, TotalBytes int64
	Rows                  int64
	EmptyRows             int64  // of CSV files, which are passed over
	Table                 string // whose rows are being read
}

// Progress may be called at any time. It goes back to zero when the import is resumed.
func (im *Import) Progress() Progress {
	p := Progress{ReadBytes: im.readBytes.Load(), Rows: im.rows.Load(), EmptyRows: im.empty.Load(), Table: *im.table.Load()}
	for _, f := range im.files {
		p.TotalBytes += f.bytes
	}
	return p
}

// Into returns the database that is written until the import ends.
func (im *Import) Into() string { return im.into }

// Run imports everything or nothing. After a *BadInput or ErrRepeated it has discarded its work. After any other
// error, another Import of the same files goes on from where this one stopped.
func (im *Import) Run(ctx context.Context) error {
	pool, err := im.Connect()
	if err != nil {
		return err
	}
	defer pool.Close()
	pool.SetMaxIdleConns(0) // a connection's settings must not pass to its next user
	err = im.persistently(ctx, func() error { return im.attempt(ctx, pool) })
	if _, bad := errors.AsType[*BadInput](err); bad || errors.Is(err, ErrRepeated) {
		return errors.Join(err, im.discard(ctx, pool))
	}
	return err
}

// attempt goes on from wherever the last attempt, or an earlier Import of the same files, has stopped.
func (im *Import) attempt(ctx context.Context, pool *sql.DB) error {
	if im.CSV != nil {
		return im.loadCSV(ctx, pool)
	}
	if !im.renamed {
		err := im.stageAndRename(ctx, pool)
		if err != nil && !IsTransient(err) && !errors.Is(err, errInPlace) && ctx.Err() == nil {
			err = cmp.Or(im.checkNotInPlace(ctx, pool), err) // an earlier rename may have taken the staging database away
		}
		if err != nil && !errors.Is(err, errInPlace) {
			return err
		}
		im.renamed = true
	}
	return im.removeSteps(ctx, pool)
}

func (im *Import) loadCSV(ctx context.Context, pool *sql.DB) error {
	_, err := pool.ExecContext(ctx, "USE "+QuoteName(im.Database))
	if err == nil {
		_, err = pool.ExecContext(ctx, fmt.Sprintf("SELECT 1 FROM %s.%s LIMIT 0", QuoteName(im.Database), QuoteName(im.CSV.Table)))
	}
	if err == nil {
		im.columns, err = im.readColumns(ctx, pool)
	}
	if err != nil {
		return err
	}
	return im.load(ctx, pool, nil)
}

func (im *Import) stageAndRename(ctx context.Context, pool *sql.DB) error {
	if err := im.checkTarget(ctx, pool); err != nil {
		return err
	}
	steps, err := im.stage(ctx, pool)
	if err != nil {
		return err
	}
	if err := im.load(ctx, pool, steps); err != nil {
		return err
	}
	if err := steps.finish(ctx, pool); err != nil {
		return err
	}
	return im.rename(ctx, pool, steps.databaseID)
}

// rename gives the staging database's ID, since the request may wait so long that a new import of the same files has the name.
func (im *Import) rename(ctx context.Context, pool *sql.DB, id string) error {
	procedure := "rename_database"
	if im.Replace {
		procedure = "replace_database"
	}
	im.renaming = true
	_, err := pool.ExecContext(ctx, "CALL varve."+procedure+"(?, ?, ?)", im.into, im.Database, id)
	return err
}

// InPlace reports that the staging database has been renamed. If Run has failed all the same, it has only left the table of steps, whose name is Into.
func (im *Import) InPlace() bool { return im.renamed }

// FoundInPlace reports, after Run has succeeded, that an earlier Import of the same files had loaded
// and renamed the database before it was interrupted. This one has then left the database's rows alone.
func (im *Import) FoundInPlace() bool { return im.renamed && !im.renaming }

// ErrExists means that a dump's database exists, and is not to be replaced.
var ErrExists = errors.New("the database exists")

func (im *Import) checkTarget(ctx context.Context, pool *sql.DB) error {
	_, err := pool.ExecContext(ctx, "USE "+QuoteName(im.Database))
	switch {
	case CodeOf(err) == unknownDatabase, err == nil && im.Replace:
		return nil
	case err == nil:
		return fmt.Errorf("%w: %s", ErrExists, im.Database)
	}
	return err
}

func (im *Import) persistently(ctx context.Context, attempt func() error) error {
	for setbacks := 0; ; {
		err := attempt()
		if err == nil {
			return nil
		} else if !IsTransient(err) || setbacks == maxSetbacks || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if CodeOf(err) != lockTimeout { // which only means that the server is still finishing a table
			setbacks++
		}
		if im.Retrying != nil {
			im.Retrying(err)
		}
		if err := clock.Sleep(ctx, time.Duration(setbacks)*500*time.Millisecond); err != nil {
			return err
		}
	}
}

func (im *Import) discard(ctx context.Context, pool *sql.DB) (err error) {
	if im.CSV == nil {
		_, err = pool.ExecContext(ctx, "DROP DATABASE IF EXISTS "+QuoteName(im.into))
	} else {
		_, err = pool.ExecContext(ctx, im.importStatement("CANCEL", im.CSV.Table))
	}
	if err != nil {
		return fmt.Errorf("discarding the import into %s: %v", im.into, err)
	}
	return nil
}

func (im *Import) importStatement(verb, table string) string {
	return fmt.Sprintf("ALTER TABLE %s.%s %s IMPORT '%s'", QuoteName(im.into), QuoteName(table), verb, im.name)
}

// readAll gives the whole input to a consumer. It returns what it has learnt of a dump.
func (im *Import) readAll(ctx context.Context, to consumer, progress *atomic.Int64) (*script, error) {
	whole := newScript(im.Database)
	whole.acceptsMySQLsJSON, whole.escapes, whole.collations = im.AcceptMySQLsJSON, im.Escapes, im.collations
	im.empty.Store(0)
	for _, f := range im.files {
		if f.awaitsStatement() {
			whole.unread[f.name()] = func(use func(*lineReader) error) error { return f.read(ctx, progress, nil, use) }
		}
	}
	for _, f := range im.files {
		if f.awaitsStatement() {
			continue
		}
		to.beginFile(f)
		err := f.read(ctx, progress, im.decode, func(r *lineReader) error {
			k := chunker{to: to, maxBytes: im.ChunkBytes}
			switch {
			case f.layout == byMydumper && f.isMetadata():
				return whole.tally.readMetadata(r, f)
			case f.layout == byMydumper && f.extension() == ".csv":
				return readDumplingsRows(r, f, k, whole)
			case im.CSV == nil:
				return readDump(r, f, k, whole)
			}
			records := recordReader{lineReader: r, escapes: im.Escapes, quotes: im.CSV.Quotes}
			empty, err := readCSV(records, values{CSV: im.CSV, mayRound: im.AllowWarnings, rawBits: map[*column]bool{}}, im.columns, k)
			im.empty.Add(empty)
			return err
		})
		if err := to.refuse(err); err != nil {
			return nil, err
		}
	}
	if err := im.checkListing(ctx); err != nil || im.CSV != nil {
		return whole, err
	}
	return whole, whole.end(Place{im.Paths[0], 1})
}

// checkListing refuses a directory or an object that was still being copied when it was listed.
func (im *Import) checkListing(ctx context.Context) error {
	if !slices.ContainsFunc(im.files, func(f file) bool { return f.layout != alone || isURL(f.path) }) {
		return nil
	}
	if slices.ContainsFunc(im.Paths, isURL) { // until then, listings and reads may all show what an object has replaced
		if err := clock.Sleep(ctx, im.ListingLag-time.Since(im.began)); err != nil {
			return err
		}
	}
	now, err := listFiles(ctx, im.Paths, im.CSV != nil, 0)
	switch {
	case IsTransient(err) || errors.Is(err, objstore.ErrRejected): // which says nothing of the input
		return err
	case fingerprint(now) != fingerprint(im.files):
		return &BadInput{Place{im.files[0].path, 1}, cmp.Or(err, errStillCopied)}
	}
	return nil
}
