package describe

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

// Follower is a session whose account may have a feed.
type Follower interface {
	// FeedFile is feed.Status.File.
	FeedFile(ctx *sql.Context, first bool) (_ binlog.File, ok bool, _ error)
}

func (s *showBuilder) aboutFeed() (err error) {
	var file binlog.File
	follower, ok := s.ctx.Session.(Follower)
	if ok {
		file, ok, err = follower.FeedFile(s.ctx, s.Subject == "binary logs")
	}
	switch {
	case err != nil:
	case s.Subject == "master status":
		s.set("File Position:uint Binlog_Do_DB Binlog_Ignore_DB Executed_Gtid_Set")
		if ok {
			s.rows = []row{{file.String(), uint64(binlog.FirstOffset), "", "", file.GTIDs()}}
		}
	case ok: // a file has no end, so the first holds all the others
		s.set("Log_name File_size:uint Encrypted", row{file.String(), uint64(0), "No"})
	default:
		err = sqlerr.NoBinaryLog.New("You are not using binary logging")
	}
	return err
}

// CreateTable returns what SHOW CREATE TABLE would, whoever may see that.
func CreateTable(ctx *sql.Context, d *storage.Database, name string) (string, error) {
	stored, err := d.Object(ctx, name)
	if err != nil {
		return "", err
	}
	return (&object{in: &database{reader: newReader(ctx, ""), name: d.Name(), stored: d}, name: name, Object: stored}).createTable()
}
