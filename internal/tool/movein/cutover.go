package movein

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/inbound"
)

var (
	// ErrNotFollowing means that there is nothing to cut over.
	ErrNotFollowing = errors.New("the database has no complete copy from varve import --follow")
	// ErrSourceWritable means that a cutover could lose writes.
	ErrSourceWritable = errors.New("the source is not read-only")
	// ErrMayOpen means that a cutover's last step has been sent, and may yet commit.
	ErrMayOpen = errors.New("the database may have been opened for writes, or may yet be")
	// ErrWrittenSince means that the source has writes which the database will never get.
	ErrWrittenSince  = errors.New("the source has changed since the database was opened for writes")
	errSourceFollows = errors.New("the source is a replica, which takes writes though it is read-only: stop those of its own source, let it catch up, and run STOP REPLICA")
	errSourceWritten = errors.New("the source has changed though it is read-only: an administrator or replication is writing to it")
)

// Cutover opens the database for writes, once it equals a source that is read-only. It
// returns the GTIDs after which the database's feed has those writes, if the feed is on. It may be repeated.
func (m *Move) Cutover(ctx context.Context) (gtids string, err error) {
	if m.target, err = openTarget(m.Connect, m.Database, cuttingOver); err != nil {
		return "", err
	}
	var status inbound.Status
	err = m.persistently(ctx, func(err error) bool { return m.target.claims > 0 && isTransient(err) }, func() (err error) {
		status, err = m.target.status(ctx)
		if err == nil && (status.Importer != "" || status.Source.URL == "") {
			if err = m.tryCutover(ctx, status); err == nil || errors.Is(err, ErrOpen) {
				status, err = m.target.status(ctx)
			}
		}
		return err
	})
	if err != nil {
		return "", m.giveUp(ctx, err)
	} else if m.Progress().Opening {
		return status.GTIDs, nil
	}
	return status.GTIDs, m.checkUnwritten(ctx, status)
}

// giveUp fences the cutover's steps, and lets an import that is waiting for it go on.
func (m *Move) giveUp(ctx context.Context, cause error) error {
	if m.target.importer == "" {
		return cause
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	if m.target.run(ctx, &inbound.Step{Verb: inbound.Claim, Successor: nobody, Source: m.source.identity(true)}, forRows) != nil && m.Progress().Opening {
		return fmt.Errorf("%w: %v", ErrMayOpen, cause)
	}
	return cause
}

// checkUnwritten is for a database that another command has opened, whose operator may have believed that it had failed.
// It fails if the source's log has a later change that did not come from Varve. A source that has been retired is no error.
func (m *Move) checkUnwritten(ctx context.Context, status inbound.Status) error {
	var id base.DatabaseID
	text, err := m.target.text(ctx, 0, "CALL varve.database_id(?)", m.Database)
	if err = cmp.Or(err, id.UnmarshalText([]byte(text))); err != nil || status.Position.File == "" {
		return err
	}
	const patience = 30 * time.Second
	reading, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = m.findLaterChange(reading, status, binlog.Source(id).ServerID())
	if errors.Is(err, ErrWrittenSince) {
		return err
	} else if err != errFinished {
		m.report(func(p *Progress) { p.Obstacle = err })
	}
	return ctx.Err()
}

func (m *Move) findLaterChange(ctx context.Context, status inbound.Status, wayBack uint32) error {
	s, err := openSource(ctx, status.Source.URL, m.Password)
	if err != nil {
		return err
	}
	defer s.close()
	r, err := s.readLog(status.Position)
	if err != nil {
		return err
	}
	defer r.syncer.Close()
	r.applied, r.replay, r.wayBack = status.Position, func(*batch) {}, wayBack
	for r.until, err = s.end(ctx); err == nil; {
		var b *batch
		b, err = r.gather(ctx, time.Second)
		if stop, ok := errors.AsType[*Stopped](err); ok && r.located && !errors.As(stop.Err, new(SourceError)) { // at a write that could not be followed
			return fmt.Errorf("%w: %v", ErrWrittenSince, err)
		} else if len(b.changes) > 0 || b.definition != nil {
			return fmt.Errorf("%w: see its log after %v", ErrWrittenSince, status.Position)
		}
	}
	return err
}

func (m *Move) tryCutover(ctx context.Context, status inbound.Status) (err error) {
	if status.Position.File == "" {
		return ErrNotFollowing
	}
	if m.source == nil {
		if m.source, err = openSource(ctx, status.Source.URL, m.Password); err != nil {
			return err
		}
	}
	m.source.acceptsMySQLsJSON = status.Source.AcceptsMySQLsJSON
	if err := m.source.checkReadOnly(ctx); err != nil {
		return err
	}
	if status, err = m.target.claim(ctx, m.source.identity(true)); err != nil {
		return err
	}
	return m.follow(ctx, status, (*follower).finish)
}

func (s *source) checkReadOnly(ctx context.Context) error {
	on, err := s.text(ctx, 0, "SELECT @@global.read_only")
	if on == "0" || on == "OFF" {
		return ErrSourceWritable
	} else if err != nil {
		return ofSource(err)
	}
	channels, err := s.channels(ctx)
	const applierRunning = 11
	if slices.ContainsFunc(channels, func(status []string) bool { return status[applierRunning] != "No" }) {
		return errSourceFollows
	}
	return ofSource(err)
}

// beat keeps changing the note, which tells an import that is waiting that the cutover is alive.
func (f *follower) beat(ctx context.Context, note []byte) {
	var done comparison
	for err := json.Unmarshal(note, &done); err == nil && clock.Sleep(ctx, beatEvery) == nil; {
		done.Beats++
		note, err = json.Marshal(done)
		_ = f.target.run(ctx, &inbound.Step{Verb: inbound.Note, Note: note}, forRows) // the cutover's own steps will meet whatever is wrong
	}
}

func (f *follower) finish(ctx context.Context) error {
	note, _ := json.Marshal(f.done)
	go f.beat(ctx, note)
	if err := f.compareRound(ctx, true); err != nil {
		return err
	}
	var err error
	if f.differences(0) == nil {
		f.schemata.differences, err = f.createAll(ctx, f.schemata.corrections)
	}
	if err = cmp.Or(err, f.source.checkReadOnly(ctx), f.catchUp(ctx)); err != nil {
		return err
	} else if f.takeChanges() {
		return errSourceWritten
	} else if err := f.differences(0); err != nil {
		return err
	}
	f.report(func(p *Progress) { p.Opening = true })
	return f.target.run(ctx, &inbound.Step{Verb: inbound.Open, From: f.Progress().Position, Counters: f.schemata.counters}, forRows)
}
