package run

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/storage"
)

// Feeds returns the node's part in the databases' feeds.
func (e *Engine) Feeds() *feed.Service { return &e.feeds }

// DumpFeed sends the account's feed to the client. It is listed, and can be killed, like a statement.
func (s *Session) DumpFeed(req feed.Request, client feed.Client) error {
	st, err := parse.ParseOne("/* Binlog Dump */", sqlparser.ParserOptions{})
	if err = cmp.Or(err, s.countAgainst(s.FeedDatabase())); err != nil {
		return err
	}
	ctx := s.process.BeginStatement(st, s.FeedDatabase())
	defer s.process.EndStatement(s.state.GetCurrentDatabase())
	req.HangUp = s.process.Kill
	return s.engine.feeds.Dump(s.template.WithContext(ctx), s.Principal(), req, feedClient{client, s})
}

// feedClient keeps a dump from being taken for a statement that is stuck.
type feedClient struct {
	feed.Client
	session *Session
}

func (c feedClient) Flush() error {
	c.session.process.NoteRowsSent()
	return c.Client.Flush()
}

// FeedDatabase returns "" unless the account has just one feed.
func (c *core) FeedDatabase() string {
	name, _ := feed.Granted(c.process.Principal)
	return name
}

// SnapshotDatabase returns the one that START TRANSACTION WITH CONSISTENT SNAPSHOT is about.
func (c *core) SnapshotDatabase() string {
	return cmp.Or(c.state.GetCurrentDatabase(), c.FeedDatabase())
}

// AccountVariable implements expr.AccountVariables.
func (s *host) AccountVariable(ctx *sql.Context, name string) (any, error) {
	return feed.Status{Service: &s.engine.feeds, Session: s}.Variable(ctx, name)
}

// FeedFile implements describe.Follower.
func (s *host) FeedFile(ctx *sql.Context, first bool) (binlog.File, bool, error) {
	return feed.Status{Service: &s.engine.feeds, Session: s}.File(ctx, first)
}

// FeedPosition implements feed.Session. Like the reading of a collation, it does not tie the transaction to the database.
func (s *host) FeedPosition(ctx *sql.Context, name string) (d *storage.Database, f *storage.Feed, last base.Seq, err error) {
	defer s.run.leave(s.run.frame)
	s.run.phase = findingCollation
	if d, err = s.databases.Open(ctx, name); err == nil {
		err = s.tx.needOwner(d, "The feed's position")
	}
	if err == nil {
		f, last, err = d.FeedPosition(ctx)
	}
	return d, f, last, err
}
