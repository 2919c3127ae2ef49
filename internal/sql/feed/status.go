package feed

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

// Status answers what a session asks about the binary log. To an account that has no feed, there is none.
type Status struct {
	*Service
	Session
}

// Session is what Status needs of one.
type Session interface {
	Principal() *account.Principal
	// FeedPosition finds a database for the running statement, and calls its method of that name.
	FeedPosition(ctx *sql.Context, name string) (*storage.Database, *storage.Feed, base.Seq, error)
}

// settings are the variables that describe every feed.
var settings = map[string]any{
	"log_bin": int8(1), "gtid_mode": "ON", "enforce_gtid_consistency": "ON",
	"binlog_format": "ROW", "binlog_row_image": "FULL", "binlog_row_metadata": "FULL", "binlog_checksum": "CRC32",
}

// Variable returns the value that a system variable has for the account, or nil if that is the server's own.
func (s Status) Variable(ctx *sql.Context, name string) (any, error) {
	fixed, isFixed := settings[name]
	if !isFixed && name != "server_uuid" && name != "server_id" && name != "gtid_executed" && name != "gtid_purged" {
		return nil, nil
	}
	database, err := Granted(s.Principal())
	switch {
	case database == "" && err == nil:
		return nil, nil
	case isFixed:
		return fixed, nil
	case err != nil:
		return nil, err
	case name == "gtid_executed", name == "gtid_purged":
		file, _, err := s.File(ctx, name == "gtid_purged")
		return file.GTIDs(), err
	}
	entry, err := s.Catalog.Find(ctx, database)
	if name == "server_id" || err != nil {
		return binlog.Source(entry.ID).ServerID(), err
	}
	h, err := s.history(ctx, entry.ID)
	return h.Current().UUID(), err
}

// File returns the file that begins after the snapshot of the session's transaction or, if it has none, after the
// latest commit. Or else it returns the first file that the account can read. It reports false if the account has no feed.
func (s Status) File(ctx *sql.Context, first bool) (_ binlog.File, ok bool, _ error) {
	name, err := Granted(s.Principal())
	if name == "" {
		return binlog.File{}, false, err
	}
	d, f, last, err := s.FeedPosition(ctx, name)
	if err != nil {
		return binlog.File{}, false, err
	} else if !f.On || !f.Covers(last) {
		return binlog.File{}, false, sqlerr.NoBinaryLog.New("The feed of '%s' is off; turn it on with varve feed", name)
	}
	db := d.Manager().DB()
	h, err := s.history(ctx, db.ID())
	after := last
	if first && err == nil {
		after, err = earliest(ctx, db, f, max(s.oldest(db), s.heldSince(s.Principal(), name)))
	}
	return h.File(min(after, last)), true, err
}
