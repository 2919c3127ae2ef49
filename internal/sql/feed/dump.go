package feed

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

const (
	// A client is sent on to a new file after so many bytes, which bounds what is encoded again when it comes back to an offset.
	fileBytes = 64 << 20
	// It is also sent on once a file's first commit is so old. Until then its position sorts before the one that SHOW MASTER STATUS gives.
	fileAge = 5 * time.Second
	// tickInterval is how often a dump looks at its grant and its timers, whether or not there are commits.
	tickInterval = 100 * time.Millisecond
)

// Client is a connection that has asked for the binary log.
type Client interface {
	// Send must not keep the event.
	Send(binlog.Event)
	// Flush is called at least at every tick. Its error ends the dump.
	Flush() error
}

// dump is one client's stream. It implements sink.
type dump struct {
	Request
	ctx       context.Context
	service   *Service
	principal *account.Principal

	mu       sync.Mutex
	client   Client
	sub      subscription // After is the last commit that the client has whole
	has      []interval   // later commits that it has too
	last     base.Seq     // the latest commit when it asked
	taken    int          // how many events of the next commit have been dealt with
	repeats  int          // how many of those a new owner has yet to send again
	relayed  bool         // see extent
	file     binlog.File
	offset   uint64 // in the file; zero until an owner has answered
	resumeAt uint64 // the client has the file's events before this offset
	filled   time.Time
	sent     time.Time
}

// errAllSent ends a dump that does not wait for more commits.
var errAllSent = errors.New("the client has every commit")

// errBroken is for what may pass. A replica takes it for a lost connection, and tries again.
var errBroken = sqlerr.Code{Number: 1158, State: "08S01"}

// Dump sends an account's feed to its client. It returns nil only to one that has asked not to wait.
func (s *Service) Dump(ctx *sql.Context, p *account.Principal, req Request, client Client) error {
	err := s.dump(ctx, p, req, client)
	if err == errAllSent {
		return nil
	} else if errFatal.Is(err) {
		return err
	}
	return errBroken.New("The feed was interrupted; connect again to go on: %s", sqlerr.Translate(err).Message)
}

func (s *Service) dump(ctx *sql.Context, p *account.Principal, req Request, client Client) error {
	if err := s.Catalog.Sync(ctx); err != nil {
		return err
	}
	name, err := Granted(p)
	if err != nil {
		return errFatal.New("%s", sqlerr.Translate(err).Message)
	} else if name == "" {
		return errFatal.New("Each database has a binary log of its own; this account needs GRANT REPLICATION SLAVE ON db.* for one")
	}
	named, err := s.Catalog.Names(ctx, []string{name})
	if err != nil {
		return err
	}
	nanoseconds, _ := strconv.ParseFloat(userVariable(ctx, "heartbeat_period"), 64)
	req.heartbeat, req.checksum = time.Duration(nanoseconds), userVariable(ctx, "binlog_checksum")
	if req.checksum == "" {
		return errFatal.New("The events have checksums, and this client has not set @source_binlog_checksum to say that it knows of them")
	}
	tasks, running := contain.WithContext(ctx)
	d := &dump{Request: req, ctx: running, service: s, principal: p, client: client}
	entry, _ := named.Lookup(name)
	d.sub = subscription{Database: entry, HeldSince: s.heldSince(p, name)}
	if d.sub.Database.Name == "" {
		return errFatal.New("Unknown database '%s'", name)
	}
	h, err := s.history(ctx, entry.ID)
	if err != nil {
		return err
	} else if err := req.place(d, h); err != nil {
		return err
	}
	tasks.Go(d.follow)
	tasks.Go(func() (err error) {
		for err == nil && clock.Sleep(running, tickInterval) == nil {
			err = d.tick()
		}
		return err
	})
	return tasks.Wait()
}

// userVariable returns one that has two names, or "" if it is not set.
func userVariable(ctx *sql.Context, name string) string {
	for _, prefix := range []string{"source_", "master_"} {
		if _, v, _ := ctx.GetUserVariable(ctx, prefix+name); v != nil {
			return fmt.Sprint(v)
		}
	}
	return ""
}

// follow subscribes to one owner after another. Only its own calls change the subscription.
func (d *dump) follow() error {
	for {
		if err := d.service.subscribe(d.ctx, d.sub, d); err != errOwnerLost {
			return err
		} else if err := d.tick(); err != nil { // a database that was dropped or renamed must not be opened again
			return err
		}
	}
}

// authorize fails once the account or the database is no longer what it was.
func (d *dump) authorize() error {
	if err := d.service.Catalog.SyncForStream(d.ctx, d.relayed); err != nil {
		return err
	}
	name := d.sub.Database.Name
	if now, _ := d.service.Catalog.Named().Lookup(name); now != d.sub.Database {
		return errFatal.New("Database '%s' has been dropped, renamed or replaced", name)
	} else if !d.principal.Privileges().Database(name).Has(sql.PrivilegeType_ReplicationSlave) || d.service.heldSince(d.principal, name) > d.sub.HeldSince {
		return errFatal.New("This account's privileges on '%s' have been revoked", name)
	}
	return context.Cause(d.ctx)
}

func (d *dump) hangUp() { d.HangUp() }

func (d *dump) begin(e extent) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.repeats, d.relayed = d.taken, e.relayed
	if d.offset != 0 {
		return nil
	}
	for _, i := range d.has {
		if i.end-1 > e.Last {
			return errFatal.New("The reader has commit %d of '%s', which has only %d", i.end-1, d.sub.Database.Name, e.Last)
		}
	}
	d.sub.After, d.sub.Earliest, d.last = e.After, false, e.Last
	if d.file.Source == (binlog.Source{}) { // the client has named none
		d.file = d.file.History.File(e.After)
	}
	d.client.Send(d.file.Greeting(d.resumeAt, strings.EqualFold(d.checksum, "CRC32")))
	if d.resumeAt > binlog.FirstOffset {
		description, _ := d.file.Header(d.now())
		d.client.Send(description.Seal(0))
	}
	if err := d.beginFile(); err != nil {
		return err
	}
	return d.flushAfter(d.betweenCommits(false))
}

func (d *dump) now() base.Timestamp { return base.TimestampOf(d.service.System.Now()) }

func (d *dump) beginFile() error {
	d.offset, d.filled = binlog.FirstOffset, time.Time{}
	description, previous := d.file.Header(d.now())
	if err := d.append(description); err != nil {
		return err
	}
	return d.append(previous)
}

// append adds an event to the file, and sends it unless the client has it.
func (d *dump) append(e binlog.Event) error {
	start := d.offset
	d.offset += uint64(len(e))
	if start >= d.resumeAt {
		d.client.Send(e.Seal(d.offset))
	} else if d.offset > d.resumeAt {
		return errFatal.New("No event begins at offset %d of %v", d.resumeAt, d.file)
	}
	return nil
}

// rotate is for between commits.
func (d *dump) rotate() error {
	if d.offset < d.resumeAt {
		return nil
	}
	d.file, d.resumeAt = d.file.History.File(d.sub.After), 0
	if err := d.append(d.file.Rotation(d.now())); err != nil {
		return err
	}
	return d.beginFile()
}

func (d *dump) take(events []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.authorize()
	for err == nil && len(events) > 0 {
		var e binlog.Event
		e, events = binlog.Cut(events)
		err = d.takeEvent(e)
	}
	return d.flushAfter(err)
}

func (d *dump) flushAfter(err error) error {
	if err != nil {
		return err
	}
	d.sent = time.Now()
	return d.client.Flush()
}

func (d *dump) takeEvent(e binlog.Event) error {
	if d.repeats > 0 {
		d.repeats--
		return nil
	}
	d.taken++
	endsCommit, skipped := e.EndsCommit(), len(d.has) > 0 && d.has[0].first <= d.sub.After+1
	if !skipped {
		e.Attribute(d.file.Source)
		if err := d.append(e); err != nil {
			return err
		}
	}
	if !endsCommit {
		return nil
	}
	d.sub.After, d.taken = d.sub.After+1, 0
	if d.filled.IsZero() {
		d.filled = time.Now()
	}
	full := d.offset >= fileBytes
	for ; len(d.has) > 0 && d.has[0].end <= d.sub.After+1; d.has = d.has[1:] {
		full = true // the offsets of this file count the commits that were left out
	}
	return d.betweenCommits(full)
}

// betweenCommits begins a new file if this one is full, or has the last commit of its source.
func (d *dump) betweenCommits(full bool) error {
	ends := d.file.EndsAt(d.sub.After)
	if ends && d.offset < d.resumeAt {
		return d.errParted()
	} else if ends || full {
		if err := d.rotate(); err != nil {
			return err
		}
	}
	return d.checkEnd()
}

// checkEnd notices that the dump has reached the commit that was the latest when it began.
func (d *dump) checkEnd() error {
	switch {
	case d.sub.After < d.last:
	case d.offset < d.resumeAt:
		return errFatal.New("Offset %d is beyond the end of %v", d.resumeAt, d.file)
	case d.nonBlocking:
		return errAllSent
	}
	return nil
}

func (d *dump) tick() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.authorize()
	switch {
	case err != nil:
		return err
	case d.taken == 0 && !d.nonBlocking && !d.filled.IsZero() && time.Since(d.filled) >= fileAge && d.offset >= d.resumeAt:
		return d.flushAfter(d.rotate())
	case d.offset != 0 && d.heartbeat > 0 && time.Since(d.sent) >= d.heartbeat:
		d.client.Send(d.file.Heartbeat(max(d.offset, d.resumeAt)))
		return d.flushAfter(nil)
	}
	return d.client.Flush()
}
