package status

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// backupLagWarning is the most that a backup should be behind.
const backupLagWarning = 30 * time.Second

// BackupReport is what a node says of its databases' backups.
type BackupReport struct {
	// Owed has the databases for which the node carries out the policy.
	Owed map[base.DatabaseID]lifecycle.Arrears `json:",omitempty"`
	// Followed has the lag of each of its open databases that varve backup --follow is meant to keep up with.
	Followed map[base.DatabaseID]time.Duration `json:",omitempty"`
}

// Backup is how one database's backup stands.
type Backup struct {
	// State is one of:
	//
	//	none     neither the policy nor a command that follows covers it
	//	first    its first round has not finished
	//	behind   the backup lacks commits, of which none is older than LagSeconds
	//	current  the backup has every commit
	//	unknown  no node that has answered knows
	State      string  `json:"state"`
	LagSeconds float64 `json:"lag_seconds"`
	Failure    string  `json:"failure,omitempty"` // of the policy's last try
}

// Policy is the backup policy, and how all the databases stand with it. The system database counts as one.
type Policy struct {
	URL string `json:"url"`
	// RetentionSeconds is zero if each backup keeps as much as its database ever has.
	RetentionSeconds float64 `json:"retention_seconds"`
	// Covered counts the databases that are current or behind, and Waiting the others.
	Covered    int     `json:"covered"`
	Waiting    int     `json:"waiting"`
	LagSeconds float64 `json:"lag_seconds"` // the greatest
	// Owed counts the tenants' databases that are open, or for some other reason are to have another round.
	Owed int `json:"owed"`
}

// describeBackups comes after the databases have been added.
func (s *Status) describeBackups(state *system.State, reports map[rpc.ID]Report) {
	all, now := BackupReport{map[base.DatabaseID]lifecycle.Arrears{}, map[base.DatabaseID]time.Duration{}}, base.TimestampOf(s.Time)
	for _, r := range reports {
		for id, a := range r.Backups.Owed {
			if other, twice := all.Owed[id]; !twice || a.Lag < other.Lag { // as they are just after a move
				all.Owed[id] = a
			}
		}
		for id, lag := range r.Backups.Followed {
			all.Followed[id] = lag
		}
	}
	for i, d := range s.Databases {
		s.Databases[i].Backup = all.of(d.id, state, now)
	}
	if state.LacksBackup(now) {
		s.warn(`there is no backup policy, so the loss of the store would lose all that has not been backed up by hand: see "varve backup --help"`)
	} else if state.Policy.Exists() {
		s.describePolicy(state, all.Owed)
	}
}

func (r BackupReport) of(id base.DatabaseID, state *system.State, now base.Timestamp) Backup {
	arrears, reported := r.Owed[id]
	lag, followed := r.Followed[id]
	switch {
	case reported && arrears.First:
		return Backup{"first", round(arrears.Lag.Seconds()), arrears.Failure}
	case reported:
		return backupBehindBy(arrears.Lag, arrears.Failure)
	case state.Owed(id):
	case state.Covered(id):
		return backupBehindBy(0, "")
	case followed:
		return backupBehindBy(lag, "")
	case len(state.BackupsOf(id, now)) == 0:
		return Backup{State: "none"}
	case state.Idle(id).Proved:
		return backupBehindBy(0, "")
	}
	return Backup{State: "unknown"}
}

func backupBehindBy(lag time.Duration, failure string) Backup {
	if lag == 0 {
		return Backup{"current", 0, failure}
	}
	return Backup{"behind", round(lag.Seconds()), failure}
}

// describePolicy warns of only the worst database, since an outage of the backup's store holds up thousands. That may be a dropped one.
func (s *Status) describePolicy(state *system.State, owed map[base.DatabaseID]lifecycle.Arrears) {
	s.Policy = &Policy{URL: state.Policy.URL, RetentionSeconds: state.Policy.Retention.Seconds(), Owed: len(state.AllOwed())}
	if from := state.Policy.Shortened.Time().Add(backup.ShorteningDelay); s.Time.Before(from) {
		s.warn("the backup's retention has been shortened to %s, so from %s it may delete older history: to keep that, set the policy again with a longer --retain",
			formatRetention(state.Policy.Retention), from.UTC().Format(time.RFC3339))
	}
	for _, d := range s.Databases {
		if d.Backup.State == "current" || d.Backup.State == "behind" {
			s.Policy.Covered++
		} else {
			s.Policy.Waiting++
		}
	}
	var worst base.DatabaseID
	troubled := 0
	for id, a := range owed {
		s.Policy.LagSeconds = max(s.Policy.LagSeconds, round(a.Lag.Seconds()))
		if a.Lag > backupLagWarning || a.Failure != "" {
			troubled++
			if troubled == 1 || a.Lag > owed[worst].Lag {
				worst = id
			}
		}
	}
	if troubled > 0 {
		d, _ := state.WithID(worst.String())
		s.warn("backups that are late or failing: %d; that of %s is %v behind: %s", troubled, cmp.Or(d.Name, system.Name),
			owed[worst].Lag.Round(time.Second), cmp.Or(owed[worst].Failure, "its round is under way, or waiting for its turn"))
	}
}

func (p *Policy) write(out io.Writer) {
	if p == nil {
		return
	}
	fmt.Fprintf(out, "Backup   %d of %d databases are in %s, at most %s behind", p.Covered, p.Covered+p.Waiting, printable(p.URL), wholeSeconds(p.LagSeconds))
	if p.RetentionSeconds > 0 {
		fmt.Fprintf(out, "; retention %s", formatRetention(time.Duration(p.RetentionSeconds)*time.Second))
	}
	fmt.Fprintln(out)
}

func (b Backup) cell() string {
	if b.State == "behind" {
		return wholeSeconds(b.LagSeconds) + " behind"
	}
	return cmp.Or(b.State, "-") // an earlier release does not say
}

// wholeSeconds rounds up.
func wholeSeconds(seconds float64) string {
	return (time.Duration(seconds*float64(time.Second)) + time.Second - 1).Truncate(time.Second).String()
}
