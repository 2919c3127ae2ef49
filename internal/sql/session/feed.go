package session

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Feeds returns the node's part in the databases' feeds.
func (e *Engine) Feeds() *feed.Service { return &e.feeds }

// DumpFeed sends the account's feed to the client. It is listed, and can be killed, like a statement.
func (s *Session) DumpFeed(req feed.Request, client feed.Client) error {
	st, err := parse.ParseOne("/* Binlog Dump */", sqlparser.ParserOptions{})
	if err = cmp.Or(err, s.admit(s.feedDatabase())); err != nil {
		return err
	}
	ctx := s.process.BeginStatement(st, s.feedDatabase())
	defer s.process.EndStatement(s.GetCurrentDatabase())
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

// feedDatabase returns "" unless the account has just one feed.
func (c *core) feedDatabase() string {
	name, _ := feed.Granted(c.process.Principal)
	return name
}

// ErrorForReplica returns the error that a statement's client is to get. A replica connects again only after
// an error of the network's or a shutdown, so it is told of one for any passing fault of the statements with which it prepares.
func (s *Session) ErrorForReplica(st *parse.Statement, err error) error {
	if sqlerr.EndsTransaction(err) && s.feedDatabase() != "" && s.onlyTidies(st) {
		s.released = true
		return sqlerr.Code{Number: 1053, State: "08S01"}.New("Connect again: %s", sqlerr.Translate(err).Message)
	}
	return sqlerr.Translate(err)
}

// snapshotDatabase returns the one that START TRANSACTION WITH CONSISTENT SNAPSHOT is about.
func (c *core) snapshotDatabase() string {
	return cmp.Or(c.state.GetCurrentDatabase(), c.feedDatabase())
}

// AccountVariable implements expr.AccountVariables.
func (s *Session) AccountVariable(ctx *sql.Context, name string) (any, error) {
	return feed.Status{Service: &s.engine.feeds, Session: s}.Variable(ctx, name)
}

// FeedFile implements describe.Follower.
func (s *Session) FeedFile(ctx *sql.Context, first bool) (binlog.File, bool, error) {
	return feed.Status{Service: &s.engine.feeds, Session: s}.File(ctx, first)
}

// FeedPosition implements feed.Session. Like the reading of a collation, it does not tie the transaction to the database.
func (s *Session) FeedPosition(ctx *sql.Context, name string) (d *storage.Database, f *storage.Feed, last base.Seq, err error) {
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

// applyPin is for the node that the client is connected to. mydumper gets no pin, as it needs its other connections to see the same.
func (s *Session) applyPin(req *request) error {
	if !s.tx.mode.Open() && !s.tx.mode.Failed() {
		s.pin = feed.Unpinned
	}
	if s.pin == feed.Unpinned && (!feed.AsksForPin(req.Statement) || s.feedDatabase() == "" ||
		!system.SameName(s.feedDatabase(), s.snapshotDatabase()) || s.conn.Program == "mydumper") {
		return nil
	}
	instead, err := s.pin.On(s.prepared.named(req.Statement), s.vars.Autocommit)
	if err == nil && instead != s.prepared.named(req.Statement) {
		req.Statement, req.Args = instead, nil
	}
	return err
}
