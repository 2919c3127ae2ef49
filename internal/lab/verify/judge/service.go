package judge

import (
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// fairCodes are those of docs/errors.md that faults and contention may bring about.
// Code 0 is a connection that failed.
var fairCodes = []uint16{0, 1205, 1213, 50001, 50002, 50003, 50004}

func (j *judge) checkErrors() {
	for _, op := range j.each {
		if !slices.Contains(fairCodes, op.Code) && !j.metCorruption(op) && !metLimitOnMoments(op) && !j.metDoubt(op) &&
			!(record.BlamesStop(op.Code, op.Error) && j.stopIsOverdue(op.End)) {
			j.breach(knownErrors, "%s: %s", op, op.Error)
		}
	}
}

// metLimitOnMoments is true of a read AS OF that was refused while the clients had as many others
// under way as docs/history.md allows a node. That takes many tenants, and a stall to bunch their reads.
func metLimitOnMoments(op *record.Op) bool {
	const codeOverloaded, momentsOfANode = 1041, 12
	return op.Code == codeOverloaded && op.PastReaders >= momentsOfANode
}

// metCorruption is true of an op that was told of a corrupt page while there was one. A
// node tries such a page again every five seconds, so the error may outlast the fault.
func (j *judge) metCorruption(op *record.Op) bool {
	const codeCorrupt, lingers = 50007, 10 * time.Second
	return op.Code == codeCorrupt && slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		return f.Corrupt && op.End >= f.Start-lingers && op.Start <= f.End+lingers
	})
}

// stopIsOverdue reports whether a node had been stopping for the minute that docs/operations.md gives statements.
func (j *judge) stopIsOverdue(at time.Duration) bool {
	const delivery = 2 * time.Second
	return slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		return at >= f.Stopping[0]+time.Minute && at <= f.Stopping[1]+delivery
	})
}

// explains reports whether the fault that would excuse an alarm was in force, or had been so lately that a
// statement may have met it. The faults of a cluster that is not ours are unknown, so any may have been.
func (j *judge) explains(alarm record.Alarm) bool {
	const lingers = 10 * time.Second
	if alarm.Unless == record.LongStop {
		return j.stopIsOverdue(alarm.At)
	}
	return alarm.Unless != "" && (!j.OneClock || slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		return (alarm.Unless == f.Name || alarm.Unless == record.AnyFault) && alarm.At >= f.Start-lingers && alarm.At <= f.End+lingers
	}))
}

// checkOutages wants no commit to begin and be acknowledged within an outage, and no
// answer that depends on data once the lease must have run out.
func (j *judge) checkOutages() {
	for _, f := range j.Faults {
		if !f.Outage {
			continue
		}
		for _, op := range j.each {
			if op.Start < f.Start || op.End > f.End {
				continue
			}
			read := op.Outcome == record.OK && (op.Reads != nil || op.Swap != nil || op.Seen != nil)
			if op.Acknowledged() || read && op.Start > f.Start+j.Lease {
				j.breach(honestOutage, "%s succeeded, but the store was out from %.3f to %.3fs", op, f.Start.Seconds(), f.End.Seconds())
			}
		}
	}
}

const never = time.Duration(math.MaxInt64)

// checkService wants commits to resume after each fault, and during one that the
// cluster should survive. Where no fault is on record, it wants no long stall.
func (j *judge) checkService() {
	var commits []*record.Op
	for _, op := range j.each {
		if op.Acknowledged() {
			commits = append(commits, op)
		}
	}
	slices.SortFunc(commits, func(a, b *record.Op) int { return int(a.End - b.End) })
	for _, f := range j.Faults {
		if !f.Weather {
			j.checkRecovery(commits, f)
		}
	}
	j.checkStalls(commits)
	j.measureWaits(commits)
}

func (j *judge) checkRecovery(commits []*record.Op, f record.Fault) {
	if f.Survivable {
		resumed := slices.Min(j.resumed(commits, f.Start))
		j.Failovers = append(j.Failovers, min(resumed, f.End)-f.Start)
		if resumed > f.End {
			j.breach(serviceReturns, "nothing was committed during %s (%s), from %.3f to %.3fs", f.Name, f.Detail, f.Start.Seconds(), f.End.Seconds())
		}
	}
	byNode := j.resumed(commits, f.End)
	resumed := slices.Min(byNode)
	if j.EveryNode {
		resumed = slices.Max(byNode)
	}
	j.Recoveries = append(j.Recoveries, min(resumed-f.End, j.Patience))
	if resumed-f.End > j.Patience {
		j.breach(serviceReturns, "node%d committed nothing for %v after %s (%s) ended at %.3fs", slices.Index(byNode, resumed)+1, j.Patience, f.Name, f.Detail, f.End.Seconds())
	}
}

func (j *judge) checkStalls(commits []*record.Op) {
	var last, loadBegan time.Duration
	if len(j.Ops) > 0 { // until then the databases were being made, which the figures leave out
		loadBegan = j.Ops[0].Start
	}
	lastOn := slices.Repeat([]time.Duration{loadBegan}, len(j.Nodes))
	j.NodeStalls = make([]time.Duration, len(j.Nodes))
	for _, op := range commits {
		excuses := func(f record.Fault) bool { return !f.Weather && f.Start < op.End && f.End > last }
		if op.Kind == record.Settle { // the load had ended; this one has its own time limit
			continue
		}
		if op.End-last > j.Patience && !slices.ContainsFunc(j.Faults, excuses) {
			j.breach(serviceReturns, "nothing was committed from %.3f to %.3fs", last.Seconds(), op.End.Seconds())
		}
		last = max(last, loadBegan)
		j.noteStall(last, op.End)
		j.LongestStall, j.NodeStalls[op.Node] = max(j.LongestStall, op.End-last), max(j.NodeStalls[op.Node], op.End-lastOn[op.Node])
		last, lastOn[op.Node] = op.End, op.End
	}
	for node, end := range lastOn {
		j.NodeStalls[node] = max(j.NodeStalls[node], last-end).Round(100 * time.Millisecond)
	}
}

// resumed returns when each node first acknowledged a commit that began after since.
func (j *judge) resumed(commits []*record.Op, since time.Duration) []time.Duration {
	byNode := slices.Repeat([]time.Duration{never}, len(j.Nodes))
	from, _ := slices.BinarySearchFunc(commits, since, func(op *record.Op, t time.Duration) int { return int(op.End - t) })
	for i, left := from, len(byNode); i < len(commits) && left > 0; i++ {
		if op := commits[i]; op.Start > since && byNode[op.Node] == never {
			byNode[op.Node] = op.End
			left--
		}
	}
	return byNode
}
