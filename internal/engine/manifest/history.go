package manifest

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/ledger"
)

// History is what a manifest promises about the past. Together with the
// checkpoint's ledger, it is also what declares objects dead.
type History struct {
	// Horizon is the earliest time that can be restored. It never moves back.
	Horizon base.Timestamp `json:"horizon,omitempty"`
	// Believed is the last time of day that a collector was sure had come.
	Believed base.Timestamp `json:"believed,omitempty"`
	Pins     []Pin          `json:"pins,omitempty"`
	// Backups are the pins of backups, the least recently renewed first. A copy inherits none.
	Backups []BackupPin `json:"backups,omitempty"`
	// Jobs are the checkpoints that unfinished long jobs read. A copy inherits none.
	Jobs []JobHold `json:"jobs,omitempty"`
	// Doubts are the periods in which commits may be wrongly dated.
	Doubts []Doubt `json:"doubts,omitempty"`
	// Purged declares everything dead but the names that fence. Such a
	// manifest is the last: it has no pins, and cannot be claimed.
	Purged bool `json:"purged,omitempty"`
}

// Doubt is a period in which an owner's clock may have been wrong. A commit that is dated
// within it was made within it, but perhaps later than its date.
type Doubt struct {
	From base.Timestamp `json:"from"`
	// Until is the first time after the period. It is zero until an owner is sure of the time again.
	Until base.Timestamp `json:"until,omitempty"`
	// Late says that such a commit may also have been made before its date. It needs version.Release030.
	Late bool `json:"late,omitempty"`
	// Within, unless it is zero, bounds how far from its date such a commit was made. It needs version.Release040.
	Within time.Duration `json:"within,omitempty"`
	// Epoch, unless it is zero, is that of an owner who may yet withdraw the doubt. It needs version.Release040.
	Epoch base.Epoch `json:"epoch,omitempty"`
}

// Open reports whether the period has no end yet.
func (d Doubt) Open() bool { return d.Until == 0 }

// Covers reports whether a time is within the period.
func (d Doubt) Covers(at base.Timestamp) bool { return d.From <= at && !d.EndsBy(at) }

// EndsBy reports whether the period is over at a time.
func (d Doubt) EndsBy(at base.Timestamp) bool { return !d.Open() && d.Until <= at }

// HowLate returns how much earlier than its date, at most, some doubts allow a commit to have been made.
func HowLate(date base.Timestamp, doubts []Doubt) (late time.Duration) {
	for _, d := range doubts {
		if d.Late && d.Covers(date) {
			sinceStart := date.Time().Sub(d.From.Time())
			late = max(late, min(cmp.Or(d.Within, sinceStart), sinceStart))
		}
	}
	return late
}

// ErrPurged means that a database was dropped, and its retention has ended.
var ErrPurged = errors.New("database has been purged")

// Hold is a reader's need for one checkpoint, and for some of what came after.
type Hold struct {
	Checkpoint ledger.Number `json:"checkpoint"`
	// Through is a checkpoint that includes every later commit that the reader
	// sees. The blobs of those commits are held too.
	Through ledger.Number `json:"through"`
	// The archives of the commits after After and up to Last are held.
	After base.Seq `json:"after,omitempty"`
	Last  base.Seq `json:"last,omitempty"`
	// BlobsOnly lets go of the checkpoint's packs.
	BlobsOnly bool `json:"blobsOnly,omitempty"`
}

// Onward returns a hold on a checkpoint and on all the log after it.
func Onward(c ledger.Checkpoint) Hold {
	return Hold{Checkpoint: c.Number, Through: math.MaxUint64, After: c.Commit.Seq, Last: math.MaxUint64}
}

// JobHold keeps a checkpoint, and all the log after it, for a job that may outlive its writer.
// It has the checkpoint's roots, since history may thin the checkpoint away meanwhile.
type JobHold struct {
	Job        uint64            `json:"job"`
	Checkpoint ledger.Checkpoint `json:"checkpoint"`
}

// JobHolds returns what the jobs need.
func (h History) JobHolds() (holds []Hold) {
	for _, j := range h.Jobs {
		holds = append(holds, Onward(j.Checkpoint))
	}
	return holds
}

// MaxJobs keeps the jobs' holds under about 20 KB.
const MaxJobs = 32
