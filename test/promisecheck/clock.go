package main

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// slack is how far, in microseconds, a commit's time may lie outside its COMMIT.
const slack = 1000

// watchClock records each change in the difference between this machine's time of day, by which the store dates commits,
// and the monotonic clock, by which the record is timed. They part if the machine is frozen or its clock is set.
func watchClock() {
	var ahead int64
	for agreed := now(); ; time.Sleep(100 * time.Millisecond) {
		first, wall, last := now(), time.Now().UnixMicro(), now()
		if wall-ahead < first-slack || wall-ahead > last+slack {
			ahead = wall - last
			save(&Entry{Type: "clock", Start: agreed, End: last, At: wall})
		}
		agreed = first
	}
}

// needsSteadyClock says whether a rule compares the record's times with times of day. So does the choice of a past
// moment, which may then be refused.
func needsSteadyClock(rule string, e *Entry) bool {
	return rule == "a commit's time is within its COMMIT" || rule == "nothing commits once READ ONLY has returned" ||
		rule == "exact restore" || e.Type == "past" && strings.HasPrefix(rule, "documented errors: 1210 ")
}

// afterJump says whether the machine's clock may have jumped by a time.
func (v *verdict) afterJump(t int64) bool {
	return len(v.jumps) > 0 && t > v.jumps[0].Start
}

// fairlyRefusesThePast says whether a step's error is a refusal to read the past that needs no further judging.
func (v *verdict) fairlyRefusesThePast(e *Entry, s Step) bool {
	if s.Code == 1210 && v.fairlyDoubted(s.Reply) {
		v.counts["moments in doubt after a fault"]++
		return true
	}
	return e.Kind == "revisit" && (s.Code == 1210 || s.Code == 1041) // revisit itself judges the refusals of restores
}

var doubted = regexp.MustCompile(`commit times around (\S+) are in doubt.*? or exactly (\S+) for`)

// harmlessToDates are the faults that, in fair weather, neither hold a segment up nor take a database from its owner by force.
var harmlessToDates = []string{"none", "cut-etcd", "old-etcd", "bad-disk", "move", "drain"}

// fairlyDoubted says whether a reply refuses a moment at which a fault may have held a segment up, or ended
// its owner. Segments wait 10 s to be archived. A commit's own time is never in doubt.
func (v *verdict) fairlyDoubted(reply string) bool {
	times := doubted.FindStringSubmatch(reply)
	return times != nil && times[1] != times[2] && slices.ContainsFunc(v.faults, func(f *Entry) bool {
		harmless := f.Got == "" && slices.Contains(harmlessToDates, f.Kind)
		return !harmless && stamp(f.Start-12e6) <= times[1] && times[1] <= stamp(f.End+5e6)
	})
}
