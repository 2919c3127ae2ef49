package judge

import (
	"slices"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// The rules here go by the clients' clock, which no fault touches. Those that go by commit
// times alone would be satisfied by a cluster that is consistently wrong about the time.

const (
	// rightClockSlack allows for the clients' own time of day being adjusted during the run.
	rightClockSlack = time.Second
	// wrongClockSlack is how far a wrong clock is promised to shift a restore at most.
	wrongClockSlack = 2 * time.Second
)

// slack returns how far the commit time of an op may be from when it ran. Commit times never
// go back, so the error of a wrong clock outlasts its fault by as much as that error.
func (j *judge) slack(op *record.Op) time.Duration {
	during := func(f record.Fault) bool {
		return f.WrongClock && op.End >= f.Start-wrongClockSlack && op.Start <= f.End+2*wrongClockSlack
	}
	if !j.OneClock || slices.ContainsFunc(j.Faults, during) {
		return wrongClockSlack
	}
	return rightClockSlack
}

// harmlessToDates are the faults that, in fair weather, neither hold a segment up nor take a database from its owner by force.
var harmlessToDates = []string{"cut-clients", "cut-etcd", "lose-etcd", "bad-disk", "finalise"}

// metDoubt is true of a restore that was refused for a moment which a fault can have put in doubt. A wrong clock
// does so for as far as it was wrong, rounded up. Most others can hold a segment up, or end its owner.
func (j *judge) metDoubt(op *record.Op) bool {
	moment, doubted := record.DoubtedMoment(op.Code, op.Error)
	at := j.sinceBegan(moment)
	var weather, fault, harm bool
	for _, f := range j.Faults {
		reach := 12 * time.Second // for which segments may have waited to be archived
		if f.WrongClock {
			reach = 130 * time.Second
		}
		if at >= f.Start-reach && at <= f.End+reach {
			weather, fault = weather || f.Weather, fault || !f.Weather
			harm = harm || !f.Weather && !slices.Contains(harmlessToDates, f.Name)
		}
	}
	return doubted && (!j.OneClock || harm || fault && weather)
}

// sinceBegan puts a time of day on the record's scale.
func (j *judge) sinceBegan(s record.Stamp) time.Duration {
	return time.UnixMicro(int64(s)).Sub(j.Began)
}

// checkStampByClients wants a commit's time to be when its client saw it happen.
func (j *judge) checkStampByClients(op *record.Op) {
	if at, slack := j.sinceBegan(op.Stamp), j.slack(op); !j.Began.IsZero() && (at < op.Start-slack || at > op.End+slack) {
		j.breach(orderlyTimes, "%s has the time %v, which is at %.3fs", op, op.Stamp, at.Seconds())
	}
}

// checkCopyByClients wants a restore to have a writer that was acknowledged before its
// instant, and to lack one that began after it, whatever their commit times are.
func (j *judge) checkCopyByClients(op, writer *record.Op, present bool) {
	if op.Kind != record.Restore || j.Began.IsZero() {
		return
	}
	until, slack := j.sinceBegan(op.Seen.Until), j.slack(writer)
	if present && writer.Start > until+slack {
		j.breach(exactRestore, "%s to %.3fs by the clients' clock has %s", op, until.Seconds(), writer)
	} else if !present && writer.Outcome == record.OK && writer.End < until-slack {
		j.breach(exactRestore, "%s to %.3fs by the clients' clock lacks %s", op, until.Seconds(), writer)
	}
}
