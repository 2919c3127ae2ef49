package judge

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

const (
	// failoverAllowance is what a failover may take besides the lease: noticing, sealing and replaying.
	failoverAllowance = 6 * time.Second
	// aftermath is how long after a fault its waits are still counted as its own.
	aftermath = 5 * time.Second
)

// Stall is a time in which nothing was committed, and which was longer than a failover.
// It breaks no rule, since times are not promised, but it calls for an explanation.
type Stall struct {
	Start, End time.Duration
	// Beyond is how much of it came after the last fault that stops all service, if there was one.
	Beyond time.Duration
	Faults []string // that were in force, weather included
}

func (s Stall) String() string {
	return fmt.Sprintf("%.1f to %.1fs, %.1fs of it with service possible; faults: %s", s.Start.Seconds(), s.End.Seconds(), s.Beyond.Seconds(), strings.Join(s.Faults, "; "))
}

// noteStall lists a gap between commits if a failover does not account for it.
func (j *judge) noteStall(start, end time.Duration) {
	limit := j.Lease + failoverAllowance
	if end-start <= limit {
		return
	}
	stall := Stall{Start: start, End: end, Beyond: end - start}
	for _, f := range slices.Concat(j.Faults, j.Reported) {
		if f.Start > end || f.End < start {
			continue
		}
		stall.Faults = append(stall.Faults, strings.TrimSpace(f.Name+" "+f.Detail))
		if f.Outage || f.Total {
			stall.Beyond = min(stall.Beyond, end-f.End)
		}
	}
	if stall.Beyond > limit {
		j.Stalls = append(j.Stalls, stall)
	}
}

// measureWaits finds, for each kind of fault, the p99 of the commits that ended during each
// use of it, or soon after. The commits are in order of their end.
func (j *judge) measureWaits(commits []*record.Op) {
	j.P99ByFault = map[string][]time.Duration{}
	after := func(t time.Duration) int {
		at, _ := slices.BinarySearchFunc(commits, t, func(op *record.Op, t time.Duration) int { return int(op.End - t) })
		return at
	}
	for _, f := range slices.Concat(j.Faults, j.Reported) {
		var waits []time.Duration
		for _, op := range commits[after(f.Start):after(f.End+aftermath)] {
			waits = append(waits, op.End-op.Start)
		}
		if len(waits) > 0 && !f.Weather {
			slices.Sort(waits)
			j.P99ByFault[f.Name] = append(j.P99ByFault[f.Name], waits[len(waits)*99/100])
		}
	}
}
