package backups

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/salvage"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/check"
)

const name = "shop"

func otherStore(env *db.Env) *backup.Store {
	s, _ := env.Stores.At(context.Background(), "")
	return s
}

// backUp makes a round, which freezes at a given step unless that is zero. It reports whether the round ended.
func (w *world) backUp(steps int) bool {
	m, began, last := w.owner, base.TimestampOf(time.Now()), w.now().Seq
	request := backup.Request{Description: backup.Description{Name: name}, AtLeast: w.retention, AtFirst: backupRetention, Following: w.chance(0.5), Grace: time.Minute}
	m.fuse.Store(int64(steps))
	ended, err := m.call(func() error {
		r, err := otherStore(m.env).Update(m.ctx, m.db, request)
		if err == nil && (r.Latest.Archived.Seq < last || r.Periods.Until() < began-1) {
			w.fail("stale: a round that began after commit %d, at %v, reached commit %d and %v", last, began, r.Latest.Archived.Seq, r.Periods)
		}
		if base.IsCorruption(err) && !m.replaced.Load() {
			w.judge("backing up", err)
		}
		return err
	})
	m.fuse.Store(0)
	return ended && !m.hasBlown() && w.judge("backing up", err)
}

// failOver replaces the source's owner. One that wakes is a second copier, with a state that may be hours old.
func (w *world) failOver(pause time.Duration) {
	w.count("failovers", 1)
	w.discard(w.owner, pause)
	w.succeed()
}

// audit checks the backup from its bucket, and returns its manifest, or nil.
func (w *world) audit() (*backup.Manifest, check.Report) {
	ctx, frozen := context.Background(), w.replicate(w.inVault, 0, true)
	env := newEnv(frozen, frozen, db.EnvConfig{})
	defer env.Cache.Close()
	found, err := otherStore(env).Find(ctx, name, backup.End, backup.Glance)
	if !w.judge("finding the backup", err) || found.Manifest == nil {
		return nil, check.Report{}
	}
	m := found.Manifest
	report, err := check.RunBackup(ctx, env, otherStore(env), m, false)
	if w.judge("checking the backup", err) && len(report.Problems) > 0 {
		w.fail("damage: manifest %d of the backup: %s", m.Number, report.Problems[0])
	}
	if w.begins == 0 {
		w.begins = m.Periods[0].From
	}
	if due := max(w.begins, base.TimestampOf(m.Periods.Until().Time().Add(-backupRetention))); !w.lapsed && (len(m.Periods) > 1 || m.Periods[0].From > due) {
		w.fail("gap: the backup holds %v, and not all from %v", m.Periods, due)
	}
	w.count("audits with several editions", min(1, int(m.Oldest.Manifest)))
	return m, report
}

// replicate copies a bucket as it would be if each change arrived after its own delay.
func (w *world) replicate(j *journal, delay time.Duration, deletes bool) objstore.Bucket {
	ctx, replica := context.Background(), simstore.NewMemory()
	for _, e := range j.past() {
		switch age := time.Since(e.at); {
		case age < delay && age < w.upTo(delay):
		case e.data != nil:
			replica.Create(ctx, e.name, e.data)
		case deletes:
			replica.Delete(ctx, []string{e.name})
		}
	}
	return replica
}

// recovery is a recovered database, and what it should hold.
type recovery struct {
	id     base.DatabaseID
	origin objstore.Bucket
	want   state
}

// recoverTo makes a database from the backup, and reports whether that ended before a given step.
func (w *world) recoverTo(at base.Timestamp, steps int) bool {
	r := &recovery{id: base.NewDatabaseID(), origin: w.vault.Bucket("recovery")}
	m := w.boot(w.abroad, r.origin)
	m.fuse.Store(int64(steps))
	defer w.discard(m, 0)
	var held *backup.Manifest
	var last base.Commit
	ended, err := m.call(func() (err error) {
		from := db.Recovery{Origin: manifest.Origin{Held: true}, At: at}
		if held, err = otherStore(m.env).Hold(m.ctx, w.id, r.id); err == nil {
			from.From, err = otherStore(m.env).Edition(m.ctx, held, at)
		}
		if err == nil {
			last, err = db.Recover(m.ctx, m.env, r.id, from, sizes)
		}
		return err
	})
	switch {
	case !ended:
	case held != nil && at != backup.End && !held.Periods.Hold(at):
		w.count("refusals", 1)
		if !errors.Is(err, backup.ErrRefused) {
			w.fail("not refused: %v is outside %v, but gave %v", at, held.Periods, err)
		}
	case w.judge("recovering", err):
		if r.want = w.at(min(at, held.Periods.Until())); last != r.want.Commit {
			w.fail("wrong state: a recovery to %v ends with %v, not %v", at, last, r.want.Commit)
		}
		w.recoveries = append(w.recoveries, r)
	}
	return ended
}

// finish gives a recovered database a new owner, and reports whether that had copied everything before a given step.
func (w *world) finish(r *recovery, steps int) bool {
	m, readsFirst := w.boot(w.abroad, r.origin), w.chance(0.5)
	m.fuse.Store(int64(steps))
	defer w.discard(m, 0)
	ended, err := m.call(func() error {
		err := m.open(r.id)
		if err == nil && readsFirst {
			err = w.compare(m, r)
		}
		for err == nil && m.db.Fetching() != nil {
			err = clock.Sleep(m.ctx, time.Second)
			if m.db.Wall().Sub(m.db.Manifest().Written.Time()) > time.Hour {
				return &base.CorruptionError{Object: r.id.String(), Err: errors.New("it cannot be copied")}
			}
		}
		return err
	})
	if !ended || !w.judge("opening a recovered database", err) {
		return ended
	}
	alone := w.boot(w.abroad, simstore.NewMemory()) // which has no origin
	defer w.discard(alone, 0)
	if w.judge("opening it without its origin", alone.open(r.id)) && w.judge("reading it without its origin", w.compare(alone, r)) {
		env := newEnv(w.objectsAbroad, nil, db.EnvConfig{})
		defer env.Cache.Close()
		if report, err := check.Run(alone.ctx, env, r.id, false); w.judge("checking it", err) && len(report.Problems) > 0 {
			w.fail("damage: a recovered database: %s", report.Problems[0])
		}
	}
	w.count("recoveries finished", 1)
	return true
}

func (w *world) compare(m *machine, r *recovery) error {
	got, err := read(m.ctx, m.db)
	if err == nil && (!maps.Equal(got, r.want.rows) || m.db.Last() != r.want.Commit) {
		w.fail("wrong state: a database that was recovered to %v is at %v, and has %v, not %v", r.want.Commit, m.db.Last(), got, r.want.rows)
	}
	return err
}

// salvage recovers from a bucket that has been replicated with at most some delay.
func (w *world) salvage(replicated objstore.Bucket, delay time.Duration) {
	r := &recovery{id: base.NewDatabaseID(), origin: replicated}
	m, settled := w.boot(w.abroad, r.origin), time.Now().Add(-delay)
	defer w.discard(m, 0)
	found, err := salvage.Find(m.ctx, salvage.Search{Store: otherStore(m.env).Whole, Cache: m.env.Cache, DB: w.id, At: backup.End, Switches: switches})
	if !w.judge("salvaging", err) {
		return
	} else if found.Last.Seq > w.now().Seq {
		w.fail("wrong state: salvaged up to %v, though the last commit is %v", found.Last, w.now().Commit)
		return
	}
	from := db.Recovery{Origin: manifest.Origin{Replica: true}, From: found.Newest, At: backup.End, Route: &found.Route, Tail: found.Tail}
	last, err := db.Recover(m.ctx, m.env, r.id, from, sizes)
	if r.want = w.states[found.Last.Seq]; w.judge("recovering from a replicated bucket", err) && last != r.want.Commit {
		w.fail("wrong state: salvaged up to %v, but reported %v", last, found.Last)
	}
	lost := w.states[found.Last.Seq+1:]
	if len(lost) > 0 && w.isStoredBy(lost[0], settled) && !w.inTransit(r.origin, lost[0].Commit) {
		w.fail("lost: commit %d had been replicated whole, but %q", lost[0].Seq, found.Obstacle)
	}
	for _, s := range lost {
		if (s.Seq > found.Known.Seq || found.Obstacle == "") && w.holdsRecord(r.origin, s.Commit) {
			w.fail("unreported: commit %d had been replicated, but the last known is %d", s.Seq, found.Known.Seq)
		}
	}
	w.count("salvages: "+strings.Join(strings.Fields(found.Obstacle + " nothing lost")[:2], " "), 1)
	if !w.failed() {
		w.finish(r, 0)
	}
}

// isStoredBy reports whether the source had stored all that a salvage needs for a commit. For one that
// puts ingested keys to use, that includes a manifest which has archived it, and so shows what had been ingested.
func (w *world) isStoredBy(s state, by time.Time) bool {
	return !s.acked.After(by) && (!s.switches || slices.ContainsFunc(w.atHome.past(), func(e event) bool {
		m, err := manifest.Decode(e.data)
		return err == nil && m.DB == w.id && m.Archived.Seq >= s.Seq && !e.at.After(by)
	}))
}

// inTransit reports whether the deletion of a commit's segments has overtaken its archive, which is then only at the source.
func (w *world) inTransit(replica objstore.Bucket, c base.Commit) bool {
	return !w.holdsRecord(replica, c) && w.holdsRecord(w.replicate(w.atHome, 0, true), c)
}

// holdsRecord reports whether any object of a replicated bucket has a commit.
func (w *world) holdsRecord(replica objstore.Bucket, c base.Commit) bool {
	return slices.ContainsFunc(w.atHome.past(), func(e event) bool {
		data, _ := replica.Get(context.Background(), e.name, objstore.Range{})
		groups, _ := wal.DecodeArchive(data)
		if s, err := wal.DecodeSegment(data); err == nil && s.Epoch != layout.SharedEpoch {
			groups = s.Groups
		} else if err == nil {
			for _, g := range s.Groups {
				parts, _ := wal.DecodeParts(g)
				for _, p := range parts {
					groups = append(groups, p.Group)
				}
			}
		}
		return slices.ContainsFunc(groups, func(g wal.Group) bool { return slices.Contains(g.Times, c.Time) })
	})
}
