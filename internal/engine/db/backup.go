package db

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// This is all that a backup may ask of a database: see backup.Source.

// notesEvery is how often a backup has the notes of former owners listed. Its rounds may be seconds apart.
const notesEvery = 10 * time.Minute

// Cut archives every commit so far, and holds the history of the manifest that says so.
// An idle database is not closed meanwhile, since the hold would end with it.
func (d *DB) Cut(ctx context.Context) (backup.Cut, error) {
	now, err := d.env.sureTime()
	if err != nil {
		return backup.Cut{}, notCommitted(err)
	}
	until := base.TimestampOf(now) - 1 // before every commit that Last leaves out
	if err := d.Confirm(ctx, d.Last().Seq); err != nil {
		return backup.Cut{}, err
	}
	if last := d.Last(); last.Time > d.inheritedTime && uint64(last.Seq) > d.sounded.Load() {
		if err := d.env.Store.SoundClock(ctx, last.Time.Time()); err != nil {
			return backup.Cut{}, err
		}
		d.sounded.Store(uint64(last.Seq))
	}
	if read := d.notes.Load().read; read == 0 || d.env.Store.Clock().Now().Sub(read) >= notesEvery {
		if err := d.readNotes(ctx); err != nil {
			return backup.Cut{}, err
		}
	}
	if err := d.detach(ctx, d.archiver.recordDoubts); err != nil {
		return backup.Cut{}, err
	}
	state, release, err := d.holdHistory(ctx)
	if err != nil {
		return backup.Cut{}, err
	}
	vouched, _ := d.env.CheckClock()
	return backup.Cut{State: state, Until: max(until, state.Manifest.Archived.Time), Sure: d.believable(until), Unchecked: !vouched, Release: release}, nil
}

// believable holds a time back, if no store vouches for the clock, to what the collector has believed and the time that this
// owner has seen go by. A process that started with its clock ahead has seen no step.
func (d *DB) believable(now base.Timestamp) base.Timestamp {
	if vouched, _ := d.env.CheckClock(); vouched {
		return now
	}
	carried := d.inheritedBelief.Time().Add(d.env.Clock.Now().Sub(d.beganAt))
	return min(now, max(base.TimestampOf(carried), d.chain.Current().Believed))
}

// holdHistory keeps the collector from all that the current manifest's history needs, and from more, until release.
func (d *DB) holdHistory(ctx context.Context, more ...manifest.Hold) (state backup.State, release func(), err error) {
	var releases []func()
	err = d.holds.whileChoosing(ctx, func() error {
		t, err := d.Timeline(ctx)
		if err != nil {
			return err
		}
		state, releases = backup.State{Timeline: t, Stored: d.log}, append(releases, d.BeginMaintenance())
		for _, c := range t.Checkpoints[1:] {
			more = append(more, manifest.Hold{Checkpoint: c.Number})
		}
		for _, hold := range append(more, manifest.Onward(t.Checkpoints[0])) {
			releases = append(releases, d.holds.add(hold))
		}
		return nil
	})
	return state, func() {
		for _, release := range releases {
			release()
		}
	}, d.unlessReplaced(ctx, err)
}

// PinForBackup replaces the pin with the same For. To spare an idle database its manifests, it leaves
// a pin that has every commit behind it, and would move by less than slack.
func (d *DB) PinForBackup(ctx context.Context, pin manifest.BackupPin, slack time.Duration) error {
	needs := clusterversion.Release030
	if d.ID() == base.SystemDatabase { // every build that may have to read it, to refuse that version, knows pins
		needs = clusterversion.Release040
	}
	if err := d.env.Version.Current().Require(needs, "A backup"); err != nil {
		return err
	}
	if d.Fetching() != nil {
		return ErrRecovering
	}
	d.backedUp.Store(pin.For, pin.Since)
	m, same := d.chain.Current(), func(p manifest.BackupPin) bool { return p.For == pin.For }
	near := func(a, b base.Timestamp) bool { return b.Time().Sub(a.Time()) <= slack }
	if i := slices.IndexFunc(m.Backups, same); i >= 0 {
		old := m.Backups[i]
		if old.Following == pin.Following && near(old.Expires, pin.Expires) && near(pin.Expires, old.Expires) &&
			near(old.Since, pin.Since) && old.Since >= min(pin.Since, m.Archived.Time) {
			return nil
		}
	} else if len(m.Backups) >= manifest.MaxBackups && m.Backups[0].Expires > base.TimestampOf(d.Wall()) {
		return fmt.Errorf("%w: a database may be backed up to %d stores in %v", base.ErrTooLarge, manifest.MaxBackups, backup.PinLife)
	}
	return d.detach(ctx, func() error {
		return d.archiver.merge(func(m *manifest.Manifest) {
			m.Backups = append(slices.DeleteFunc(m.Backups, same), pin) // so the first is the first to expire
			m.Backups = m.Backups[max(0, len(m.Backups)-manifest.MaxBackups):]
		})
	})
}

// AwaitsBackup reports whether a backup that should follow a database has yet to begin.
func (e *Env) AwaitsBackup(m *manifest.Manifest, now base.Timestamp) bool {
	return e.DueBackups != nil && slices.ContainsFunc(e.DueBackups(m.DB, now), func(store string) bool {
		return !slices.ContainsFunc(m.Backups, func(p manifest.BackupPin) bool { return p.For == store })
	})
}

// IsFollowed reports whether a command is meant to keep some backup of the database up to date.
func (d *DB) IsFollowed() bool {
	m, now := d.chain.Current(), base.TimestampOf(d.Wall())
	return d.env.AwaitsBackup(m, now) || slices.ContainsFunc(m.Backups, func(p manifest.BackupPin) bool { return p.Following && now < p.Expires })
}

// BackupLag returns how far behind the present the slowest following backup is, if it lacks the last commit.
func (d *DB) BackupLag() (lag time.Duration) {
	if d.env.AwaitsBackup(d.chain.Current(), base.TimestampOf(d.Wall())) {
		lag = max(0, d.Wall().Sub(d.began.Time()))
	}
	for _, pin := range d.chain.Current().Backups {
		if since, ok := d.backedUp.Load(pin.For); ok {
			pin.Since = max(pin.Since, since.(base.Timestamp))
		}
		if pin.Lags(d.Last(), base.TimestampOf(d.Wall())) {
			// A first copy counts from when it began.
			lag = max(lag, d.Wall().Sub(cmp.Or(pin.Since, base.TimestampOf(pin.Expires.Time().Add(-backup.PinLife))).Time()))
		}
	}
	return lag
}
