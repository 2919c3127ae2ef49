package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"
)

const (
	lease          = 2_000_000
	defaultTimeout = 30_000_000 // of varve_store_timeout
	copyLife       = 33_000_000 // how long an owner of the system database waits for a node that does not answer
	listedFor      = 45_000_000 // how long the next owner may inherit that wait: the same, and time to take over and to record its end
)

// storeFaults leave every node running and in touch with the others.
var storeFaults = []string{"outage", "long-outage", "forbidden", "false-replies"}

func load(path string) (all []*Entry) {
	file, err := os.Open(path)
	must(err)
	zip, err := gzip.NewReader(file)
	must(err)
	for in := json.NewDecoder(zip); ; {
		e := new(Entry)
		if in.Decode(e) != nil {
			return all
		}
		all = append(all, e.withOnlyFailures())
	}
}

func (e *Entry) withOnlyFailures() *Entry {
	steps := e.Steps
	e.Steps = nil
	for _, s := range steps {
		if s.Code != 0 {
			e.Steps = append(e.Steps, s)
		}
	}
	if e.Steps != nil {
		e.succeeded = slices.DeleteFunc(steps, func(s Step) bool { return s.Code != 0 })
	}
	return e
}

type verdict struct {
	broken  map[string][]string
	unsure  map[string][]string // the cases that a jump of the machine's clock may explain
	counts  map[string]int
	all     []*Entry
	spares  bool // the run had no etcd
	flooded bool // the run had -overload or -crowd

	outages, faults, readOnly, kills, jumps []*Entry
}

func (v *verdict) fail(rule string, e *Entry, format string, args ...any) {
	cases := v.broken
	if needsSteadyClock(rule, e) && v.afterJump(e.End) {
		cases = v.unsure
	}
	cases[rule] = append(cases[rule], fmt.Sprintf("%s %s %q id %d on node%d (%s): ", stamp(e.Start)[11:23], e.DB, e.Kind, e.ID, e.Node, e.Outcome)+fmt.Sprintf(format, args...))
}

func judge(all []*Entry) *verdict {
	v := &verdict{broken: map[string][]string{}, unsure: map[string][]string{}, counts: map[string]int{}, all: all}
	v.jumps = slices.DeleteFunc(slices.Clone(all), func(e *Entry) bool { return e.Type != "clock" })
	v.counts["commits a second, in the best half minute"] = bestRate(all)
	byDB := map[string][]*Entry{}
	for _, e := range all {
		switch e.Type {
		case "observation":
			v.counts["observed: "+e.Kind]++
			if !slices.Contains(e.Want, e.Got) {
				v.broken[e.Kind] = append(v.broken[e.Kind], fmt.Sprintf("%s %s: got %q, want one of %q", stamp(e.Start)[11:23], e.DB, e.Got, e.Want))
			}
		case "fault":
			v.counts["faults"]++
			v.faults = append(v.faults, e)
		case "spares":
			v.spares = true
		case "flood":
			v.flooded = true
		case "read-only":
			v.readOnly = append(v.readOnly, e)
		case "kill":
			v.kills = append(v.kills, e)
		case "outage":
			v.outages = append(v.outages, e)
		case "txn", "batch", "witness", "past", "hold", "ids", "final", "feed":
			byDB[e.DB] = append(byDB[e.DB], e)
		}
	}
	for _, e := range all {
		v.errors(e)
		v.timeouts(e)
	}
	for db, entries := range byDB {
		v.database(db, entries)
	}
	return v
}

var variable = regexp.MustCompile(`\b[a-z]*[0-9][0-9a-zA-Z:.\-]*`)

// These match kinds of transaction. Those that never conflict only read, only insert their own rows, or change only one row.
var (
	neverShed      = regexp.MustCompile(`^(autocommit|CALL|CALL that commits|LOAD DATA|long reader|read.*)$`)
	neverConflicts = regexp.MustCompile(`^(increment.*|LOAD DATA|long reader|long statement|huge statement|photo|row mutex)$`)
)

// errors allows only the errors that docs/errors.md gives for faults and contention, and those that were asked for.
func (v *verdict) errors(e *Entry) {
	for _, s := range e.Steps {
		if s.End-s.Start > hangAfter.Microseconds()-1e6 {
			v.fail("no hang", e, "%s had no reply", s.SQL)
		}
		v.counts[fmt.Sprint("error ", s.Code)]++
		switch c := s.Code; {
		case v.turnedAway(e, s), repeatsLoss(e, s), v.retellsLoss(e, s):
		case v.flooded && strings.Contains(s.Reply, "the node is overloaded"):
			v.refusal(e, s)
		case e.Kind == "long statement" && (c > 50000 && c < 50005 || c == -1 && s.End-s.Start > 1e6 || c == 1317 && strings.Contains(s.Reply, "is stopping")) &&
			v.onlyPlannedMoves(s) && !v.replacedEarlier(e, s):
			v.fail("a planned move lets a long statement finish", e, "%s, after %d ms: %s", s.SQL, (s.End-s.Start)/1000, s.Reply)
		case e.Kind == "long statement" && c == 1317 && !v.interrupted(e, s):
			v.fail("no 1317 without cause", e, "%s: %s", s.SQL, s.Reply)
		case c == 50002 && e.Kind == "interrupted change" && !v.metFault(s) && !strings.HasPrefix(s.SQL, "CREATE DATABASE"):
			v.fail("KILL QUERY leaves nothing in doubt", e, "%s: %s", s.SQL, s.Reply)
		case c == 1213:
			v.conflict(e, s)
		case c == 1644 && strings.HasPrefix(s.SQL, "CALL falter"):
		case c == 1298 && s.SQL == failedSet, c == 1062 && strings.Contains(s.SQL, "INTO orders"), c == 1094 && strings.HasPrefix(s.SQL, "KILL"):
		case c > 50000 && c < 50005 && strings.Contains(s.Reply, "deadline"):
			v.timeoutInAMove(e, s)
		case c == 50002 && v.onlyMet(s, "move", "drain", "term", "slow-move") && !stoppedByAnotherCause(e, s):
			v.fail("a planned move leaves nothing in doubt", e, "%s: %s", s.SQL, s.Reply)
		case c == -1, c == 1205, c == 1317, c >= 50001 && c <= 50004:
		case (c == 1049 || c == 3989) && strings.HasPrefix(e.DB, "shifty"):
		case c == 1041 && (e.Type == "past" || e.Kind == "image" || e.Kind == "photo" || e.Kind == "timed"):
		case v.fairlyRefusesThePast(e, s):
		case c == 1062 && strings.HasPrefix(s.SQL, "INSERT INTO ctr"):
		case e.Kind == "constrained" && (c == 1062 || c == 1452):
		case c == 1041 && e.Kind == "audit of the past":
		case e.Type == "probe" && slices.Contains([]int{1007, 1008, 1044, 1049, 1050, 1054, 1060, 1061, 1091, 1141, 1142, 1146, 1176, 3989}, c):
		case c == 3989 && strings.HasPrefix(s.SQL, "DROP DATABASE"):
		case (c == 1105 || c == 1210) && regexp.MustCompile(`varve.(move|drain|undrain)`).MatchString(s.SQL):
		case c == 50020:
			v.fail("an innocent statement is not suspended", e, "%s: %s", s.SQL, s.Reply)
		default:
			v.fail(fmt.Sprintf("documented errors: %d %.70s", c, variable.ReplaceAllString(s.Reply[strings.Index(s.Reply, ":")+2:], "N")), e, "%s: %s", s.SQL, s.Reply)
		}
	}
}

func (v *verdict) conflict(e *Entry, s Step) {
	shed := strings.Contains(s.Reply, "Too many transactions")
	if shed && (e.Unshed || s.SQL == "COMMIT" || e.Type == "probe" || neverShed.MatchString(e.Kind)) {
		v.fail("hot rows are shed only as described", e, "%s: %s", s.SQL, s.Reply)
	} else if !shed && neverConflicts.MatchString(e.Kind) && !v.openAsItsFeedBegan(e) {
		v.fail("no 1213 without cause: "+e.Kind, e, "%s: %s", s.SQL, s.Reply)
	}
}

// onlyPlannedMoves says whether a statement met a move, a drain or SIGTERM, and no other fault for 5 s before.
func (v *verdict) onlyPlannedMoves(s Step) bool { return v.onlyMet(s, "move", "drain", "term") }

// onlyMet says whether a statement met one of some kinds of fault, in fair weather, and no other fault for 5 s before.
func (v *verdict) onlyMet(s Step, kinds ...string) (met bool) {
	for _, f := range v.faults {
		if s.End > f.Start && s.Start < f.End+5e6 {
			if met = f.Got == "" && slices.Contains(kinds, f.Kind); !met {
				return false
			}
		}
	}
	return met
}

// timeoutInAMove judges a timeout that only a planned move came near. A sound store can outlast the second or two that some
// sessions allow it, and a slow one can outlast the default too, but the statement must then have waited for all of that time.
func (v *verdict) timeoutInAMove(e *Entry, s Step) {
	if !v.onlyMet(s, "move", "drain", "term", "slow-move") {
		return
	}
	v.counts["timeouts in a planned move"]++
	if waited := s.End - s.Start; waited < cmp.Or(e.Timeout, defaultTimeout) || e.Timeout == 0 && v.onlyPlannedMoves(s) {
		v.fail("a planned move makes nothing time out", e, "%s, after %d ms: %s", s.SQL, waited/1000, s.Reply)
	}
}

// lostItsOwner matches the errors that a change of owner can give to the rest of a statement that has committed a part.
var lostItsOwner = regexp.MustCompile(`the rest: (Not committed(; safe to retry \(|: this node)|This node was replaced|The commit may|The store did not)`)

// stoppedByAnotherCause says whether a statement that had committed a part was then stopped by something that is no move,
// such as a conflict, a KILL, or the drop of its database.
func stoppedByAnotherCause(e *Entry, s Step) bool {
	return strings.Contains(s.Reply, "An earlier part") && (strings.HasPrefix(e.DB, "shifty") || !lostItsOwner.MatchString(s.Reply))
}

// replacedEarlier says whether a statement was refused by a node that had already lost its database in an unplanned fault.
// Without etcd such a node refuses the sessions that stay on it, whichever node is being stopped meanwhile. The record must
// show both that the node said so of that database during such a fault, and that it has committed nothing in it since.
// As in turnedAway, a statement that waited a second for the refusal may have run, on a node that was serving again.
func (v *verdict) replacedEarlier(e *Entry, s Step) bool {
	replaced := func(s Step) bool { return s.Code == 50003 && strings.Contains(s.Reply, "This node was replaced") }
	if !v.spares || !replaced(s) || s.End-s.Start >= 1e6 {
		return false
	}
	var refused, served int64
	for _, other := range v.all {
		if other.Node != e.Node || other.DB != e.DB {
			continue
		}
		if other.Outcome == committed && (len(other.Writes) > 0 || other.Rows > 0) && other.Start < s.End {
			served = max(served, other.Start)
		}
		for _, o := range other.Steps {
			if replaced(o) && o.End < s.Start && v.metUnplannedFault(e.Node, o) {
				refused = max(refused, o.End)
			}
		}
	}
	// The node may serve again without having committed in this database, so its own stop is never excused.
	itsOwnStop := func(f *Entry) bool { return f.Kind == "term" && f.Node == e.Node && s.End > f.Start && s.Start < f.End }
	return refused > served && !slices.ContainsFunc(v.faults, itsOwnStop)
}

// turnedAway says whether a statement was sent to a node that had already had SIGTERM, and was refused before it began.
// Every long statement sleeps for a second or more, so one that waited that long for the refusal may have run.
func (v *verdict) turnedAway(e *Entry, s Step) bool {
	return s.Code == 50003 && strings.Contains(s.Reply, "this node is stopping") && s.End-s.Start < 1e6 &&
		slices.ContainsFunc(v.faults, func(f *Entry) bool {
			return f.Kind == "term" && f.Node == e.Node && s.Start > f.Start && s.Start < f.End
		})
}

// interrupted says whether a statement met one of the two causes of 1317: a node that had been stopping for a minute, or a
// KILL of its connection's id. A KILL can hit a session that it was not meant for, since a new process may give an id out again.
func (v *verdict) interrupted(e *Entry, s Step) bool {
	during := func(other *Entry) bool { return s.End > other.Start && s.Start < other.End }
	if strings.Contains(s.Reply, "is stopping") {
		outOfTime := func(f *Entry) bool { return f.Kind == "term" && during(f) && s.End-f.Start >= 60e6 }
		return s.End-s.Start >= 3e6 && slices.ContainsFunc(v.faults, outOfTime)
	}
	return slices.ContainsFunc(v.kills, func(k *Entry) bool { return k.Connection == e.Connection && during(k) })
}

func (v *verdict) metFault(s Step) bool {
	return slices.ContainsFunc(v.faults, func(f *Entry) bool { return f.Kind != "none" && s.End > f.Start && s.Start < f.End+5e6 })
}

// oneNodeFaults hit only the node that they name, with all its databases, unless the store has bad weather too.
var oneNodeFaults = []string{"kill", "pause", "cut-store", "cut-etcd", "isolate", "zombie", "long-fault", "narrow-link", "no-reads", "no-writes", "wrong-clock"}

// metUnplannedFault says whether a statement met an unplanned fault that can have hit its node.
func (v *verdict) metUnplannedFault(node int, s Step) bool {
	return slices.ContainsFunc(v.faults, func(f *Entry) bool {
		if f.Node != node && f.Got == "" && slices.Contains(oneNodeFaults, f.Kind) {
			return false
		}
		return !slices.Contains([]string{"none", "move", "drain", "term", "slow-move"}, f.Kind) && s.End > f.Start && s.Start < f.End+5e6
	})
}

// timeouts requires an answer during an outage, unless a node failed too. It allows for two waits, and for a slow machine.
func (v *verdict) timeouts(e *Entry) {
	if e.Kind != "timed" {
		return
	}
	for _, o := range v.outages {
		waited := min(e.End, o.End) - max(e.Start, o.Start, v.awaitsALostNodeUntil(e, o))
		if waited <= 0 || slices.ContainsFunc(v.faults, func(f *Entry) bool {
			return e.End > f.Start && e.Start < f.End && !slices.Contains(storeFaults, f.Kind)
		}) {
			continue
		}
		v.counts["timed in an outage"]++
		if waited > 2*storeTimeout.Microseconds()+5e6 {
			v.fail("the store timeout holds: "+e.Got, e, "waited for %d ms of the outage, and %d ms in all; %v", waited/1000, (e.End-e.Start)/1000, e.Steps)
		}
	}
}

// awaitsALostNodeUntil says until when a change of accounts that began before an outage, and succeeded, may have waited for a
// node and not for the store. Without etcd, a node that was lost comes back as a spare, and never says that its copy of the
// accounts is gone. So its successor waits for that copy to expire, and so does each owner that inherits it on the list.
func (v *verdict) awaitsALostNodeUntil(e, outage *Entry) (until int64) {
	changesAccounts := strings.HasPrefix(e.Got, "CREATE USER") || strings.HasPrefix(e.Got, "DROP USER")
	if !v.spares || !changesAccounts || e.Start >= outage.Start || slices.ContainsFunc(e.Steps, func(s Step) bool { return s.Code != 0 }) {
		return 0
	}
	// A commit that the outage caught, and that ignored its timeout, would also succeed once the outage was over.
	if e.End >= outage.End && outage.Start-e.Start < storeTimeout.Microseconds() {
		return 0
	}
	var listedUntil int64
	for _, f := range v.faults { // in the order in which they ended
		losesANode := slices.Contains([]string{"kill", "kill-twice", "slow-kill", "outage-and-kill", "pause", "flap", "zombie"}, f.Kind)
		if f.End <= e.Start && (losesANode || f.Kind == "term" && f.Start < listedUntil) {
			until, listedUntil = f.End+copyLife, f.End+listedFor
		}
	}
	return until
}

func (v *verdict) batches(entries []*Entry, final *Entry) {
	stored := map[int64]int64{}
	for _, r := range final.Reads {
		stored[r.By] = r.Ver
	}
	for _, e := range entries {
		if e.Type == "witness" {
			v.counts["orders witnessed"]++
			if stored[e.After] == 0 {
				v.fail("no error or count rests on what never commits", e, "order %d", e.After)
			}
		}
		if e.Type != "batch" || e.Rows == 0 {
			continue
		}
		v.counts["writers: "+e.Outcome]++
		v.counts["batches: "+e.Kind+", "+e.Outcome]++
		switch n := stored[e.ID]; {
		case n > e.Rows:
			v.fail("nothing is applied twice", e, "%d rows of %d", n, e.Rows)
		case n == 0 && e.Outcome == committed:
			v.fail("no lost commit", e, "no rows of %d", e.Rows)
		case e.Kind == "long statement" && n < e.Rows && e.Outcome == refused && len(e.Steps) == 1 && e.Steps[0].Code == 1317:
			// An interrupted CALL keeps what it had committed, which cannot include its last statement.
		case n > 0 && (e.Outcome == refused || e.Outcome == rolledBack):
			v.fail("not committed means not committed", e, "%d rows; %v", n, e.Steps)
		case n > 0 && n < e.Rows && (e.Kind != "long statement" || e.Outcome == committed): // a CALL commits statement by statement
			v.fail("whole or nothing", e, "%d rows of %d", n, e.Rows)
		}
	}
}

type version struct{ k, ver int64 }

// A history is what the final log says of one database.
type history struct {
	*verdict
	txns    map[int64]*Entry
	writer  map[version]int64
	wrote   map[int64][]version
	top     map[int64]int64
	ackedBy map[version]int64 // when this version or a later one was first acknowledged
	tallies [2][]int64        // when the applied increments began, and were acknowledged
}

func (v *verdict) database(db string, entries []*Entry) {
	h := &history{verdict: v, txns: map[int64]*Entry{}, writer: map[version]int64{}, wrote: map[int64][]version{}, top: map[int64]int64{}, ackedBy: map[version]int64{}}
	final := map[string]*Entry{}
	for _, e := range entries {
		if e.Type == "txn" {
			h.txns[e.ID] = e
		} else if e.Type == "final" {
			final[e.Kind] = e
		}
	}
	if len(final) < 3 || db == work && (final["batches"] == nil || final["disorder"] == nil) {
		v.fail("the bucket alone is enough", entries[0], "the database was not read at the end")
		return
	}
	h.readLog(final["log"], final["rows"])
	for _, e := range entries {
		if e.Type == "txn" {
			h.outcome(e)
			h.reads(e)
		} else if e.Type == "past" {
			h.past(e)
		}
	}
	h.cycles()
	h.feed(entries, final["log"])
	v.holds(entries)
	v.ids(entries, final["auto"])
	if db == work {
		v.batches(entries, final["batches"])
		for _, r := range final["disorder"].Reads {
			v.fail("a CALL commits its statements in order", final["disorder"], "%d has only its second row", r.By)
		}
	}
}

func (h *history) readLog(log, rows *Entry) {
	for _, r := range log.Reads {
		e, at := h.txns[r.By], version{r.K, r.Ver}
		if e == nil {
			h.fail("nothing invented", log, "%v", r)
			continue
		}
		h.wrote[r.By] = append(h.wrote[r.By], at)
		if r.K == tallyK {
			h.top[r.K]++
			h.tallies[0] = append(h.tallies[0], e.Start)
			if e.Outcome == committed {
				h.tallies[1] = append(h.tallies[1], e.End)
			}
			continue
		}
		if other := h.writer[at]; other != 0 {
			h.fail("no lost update"+map[int64]string{namedK: " under GET_LOCK", globalK: " under a global GET_LOCK", tableK: " under LOCK TABLES"}[r.K], e, "%d also wrote %v", other, at)
		}
		h.writer[at], h.top[r.K] = r.By, max(h.top[r.K], r.Ver)
	}
	slices.Sort(h.tallies[0])
	slices.Sort(h.tallies[1])
	for _, r := range rows.Reads {
		if r.Ver != h.top[r.K] || r.By != 0 && r.By != h.writer[version{r.K, r.Ver}] {
			h.fail("whole or nothing", rows, "the row is %v, but the log ends at %d", r, h.top[r.K])
		}
		first, later := int64(math.MaxInt64), int64(math.MaxInt64)
		for ver := h.top[r.K]; ver > 0 && r.K != tallyK; ver-- {
			e := h.txns[h.writer[version{r.K, ver}]]
			if e == nil {
				h.fail("whole or nothing", rows, "nobody wrote version %d of %d", ver, r.K)
			} else if e.Outcome == committed {
				first = min(first, e.End)
				if e.At > later {
					h.fail("commit times follow the serial order", e, "%s, but a later writer of %d has %s", stamp(e.At), r.K, stamp(later))
				}
				later = cmp.Or(e.At, later)
			}
			h.ackedBy[version{r.K, ver}] = first
		}
	}
}

func (h *history) outcome(e *Entry) {
	var applied []int64
	for _, at := range h.wrote[e.ID] {
		applied = append(applied, at.k)
	}
	slices.Sort(applied)
	if len(e.Writes) > 0 {
		h.counts["writers: "+e.Outcome]++
	}
	if strings.HasPrefix(e.Kind, "failed CALL") {
		h.counts[e.Kind+", "+e.Outcome]++
	}
	switch {
	case len(applied) == 0 && len(e.Writes) > 0 && e.Outcome == committed:
		h.fail("no lost commit", e, "wrote %v", e.Writes)
	case (e.Kind == "CALL that commits" || strings.HasPrefix(e.Kind, "ended by DROP") || strings.HasPrefix(e.Kind, "ended by ANALYZE")) && e.Outcome == refused &&
		len(e.Steps) > 0 && !strings.Contains(e.Steps[len(e.Steps)-1].Reply, " (40"):
		// As in MySQL, an ordinary error undoes nothing that a procedure, or the start of DDL, has committed.
	case len(applied) > 0 && (e.Outcome == refused || e.Outcome == rolledBack):
		h.fail("not committed means not committed", e, "%v was applied; %v", applied, e.Steps)
	case len(applied) > 0 && !slices.Equal(applied, slices.Sorted(slices.Values(e.Writes))):
		h.fail("whole or nothing", e, "wrote %v, but %v was applied", e.Writes, applied)
	}
	if len(applied) > 0 && e.After != 0 && h.wrote[e.After] == nil {
		h.fail("a CALL commits its statements in order", e, "%d was not applied", e.After)
	}
	if e.At != 0 && (e.At < e.Ending-slack || e.At > e.End+slack) {
		h.fail("a commit's time is within its COMMIT", e, "%s is not in %s..%s", stamp(e.At), stamp(e.Ending), stamp(e.End))
	}
	for _, o := range h.readOnly {
		if o.DB == e.DB && e.At > o.Start && e.At < o.End {
			h.fail("nothing commits once READ ONLY has returned", e, "at %s", stamp(e.At))
		}
	}
	for _, o := range h.outages {
		if e.Outcome == committed && len(e.Writes) > 0 && e.Ending > o.Start && e.End < o.End {
			h.fail("no commit in an outage", e, "the outage began at %s", stamp(o.Start))
		}
	}
}

// real says whether a read shows a version that was committed.
func (h *history) real(r Read) bool {
	return r.Ver <= h.top[r.K] && (r.By == 0 || r.By == h.writer[version{r.K, r.Ver}])
}

func before(sorted []int64, t int64) int64 {
	return int64(sort.Search(len(sorted), func(i int) bool { return sorted[i] >= t }))
}

// excusable ends the names of the rules that -excuse-provisional excuses.
const excusable = ", in a transaction that then failed)"

func (h *history) reads(e *Entry) {
	// One that may write, and then failed, is judged under rules of its own if its session asked for provisional reads,
	// or if the operator chose pipelining for its database and the session did not ask for durable reads.
	suffix := ""
	vouched := e.Outcome == committed || e.Outcome == rolledBack || e.Durable ||
		slices.Contains([]string{"read: ", "read: START TRANSACTION READ ONLY", "read image", "read bulk", "read under a lock", "read: LOCK TABLES", "branch", "CALL"}, e.Kind)
	if !vouched && e.Hasty {
		suffix = " (provisional" + excusable
	} else if !vouched && e.DB == "piped" {
		suffix = " (pipelined" + excusable
	}
	sure := sureReads(e)
	for i, r := range e.Reads {
		suffix := suffix
		if i < len(sure) {
			suffix = ""
		}
		h.counts["rows read"]++
		if r.By == e.ID {
			if h.wrote[e.ID] != nil && !h.real(r) {
				h.fail("own writes are as they were read", e, "%v", r)
			}
			continue
		}
		if w := h.txns[r.By]; !h.real(r) && w != nil {
			h.fail("no read of what never commits"+suffix, e, "%v, whose writer was told: %s", r, w.Outcome)
		} else if !h.real(r) {
			h.fail("no read of what never commits"+suffix, e, "%v", r)
		}
		if t, ok := h.ackedBy[version{r.K, r.Ver + 1}]; ok && t < e.Start || r.K == tallyK && r.Ver < before(h.tallies[1], e.Start) {
			h.fail("no stale read", e, "%v, though more was acknowledged at %s", r, stamp(t))
		}
		if r.K == tallyK && r.Ver > before(h.tallies[0], e.End) {
			h.fail("no read of what never commits"+suffix, e, "%v", r)
		}
	}
	for _, o := range h.outages {
		for _, r := range e.Reads {
			if e.Kind != "branch" && r.Sent > o.Start+lease && e.End < o.End {
				h.fail("no read after the lease in an outage", e, "sent %d ms into it", (r.Sent-o.Start)/1000)
				break
			}
		}
	}
	h.fractures(e, e.Reads, suffix)
	if suffix != "" {
		h.fractures(e, sure, "")
	}
}

// sureReads returns the first reads of a transaction, which hold even if it fails. No operator's level weakens plain ones.
func sureReads(e *Entry) []Read {
	sure := vouchedByAnError(e)
	if plain := min(e.Plain, len(e.Reads)); !e.Hasty && plain > len(sure) {
		return e.Reads[:plain]
	}
	return sure
}

// vouchedByAnError returns the reads that came before an error about data, which waits until they are certain.
func vouchedByAnError(e *Entry) []Read {
	for _, s := range slices.Backward(e.Steps) {
		if slices.Contains([]int{1062, 1452, 1644}, s.Code) {
			return slices.DeleteFunc(slices.Clone(e.Reads), func(r Read) bool { return r.Sent >= s.Start })
		}
	}
	return nil
}

func (h *history) fractures(e *Entry, reads []Read, suffix string) {
	seen := map[int64]int64{}
	for _, r := range reads {
		if old, ok := seen[r.K]; r.By != e.ID && r.K != tallyK && h.real(r) {
			if ok && old != r.Ver {
				h.fail("reads repeat"+suffix, e, "key %d was %d, then %d", r.K, old, r.Ver)
			}
			seen[r.K] = r.Ver
		}
	}
	for _, r := range reads {
		if w := h.writer[version{r.K, r.Ver}]; r.By != e.ID && h.real(r) && (r.By != 0 || suffix == "") {
			for _, at := range h.wrote[w] {
				if ver, ok := seen[at.k]; ok && ver < at.ver {
					h.fail("no read of part of a transaction"+suffix, e, "saw %v of %d, but not its %v", r, w, at)
					return
				}
			}
		}
	}
}

// past judges a restore or an AS OF by commit times where they are known, which needs no clock, and then by the clients' clock.
func (h *history) past(e *Entry) {
	if len(e.Reads) > 0 {
		h.counts["judged: "+e.Kind]++
	}
	for _, r := range e.Reads {
		in, out := h.txns[h.writer[version{r.K, r.Ver}]], h.txns[h.writer[version{r.K, r.Ver + 1}]]
		switch {
		case !h.real(r):
			h.fail("a restore holds only what was committed", e, "%v", r)
		case in != nil && in.At > e.At:
			h.fail("a restore agrees with commit times", e, "at %s has %v, with time %s", stamp(e.At), r, stamp(in.At))
		case out != nil && out.Outcome == committed && out.At != 0 && out.At <= e.At:
			h.fail("a restore agrees with commit times", e, "at %s lacks %d, with time %s", stamp(e.At), out.ID, stamp(out.At))
		case r.K == tallyK && (r.Ver < before(h.tallies[1], e.At) || r.Ver > before(h.tallies[0], e.At)):
			h.fail("exact restore", e, "at %s the tally is %d", stamp(e.At), r.Ver)
		case in != nil && in.Ending > e.At:
			h.fail("exact restore", e, "at %s has %v, whose COMMIT was sent at %s, with time %s", stamp(e.At), r, stamp(in.Ending), stamp(in.At))
		case out != nil && out.Outcome == committed && out.End <= e.At:
			h.fail("exact restore", e, "at %s lacks %d, which was acknowledged at %s, with time %s", stamp(e.At), out.ID, stamp(out.End), stamp(out.At))
		}
	}
	h.fractures(e, e.Reads, "")
}

// cycles looks for one order that fits all writes, reads and real time. Negative vertices are instants.
func (h *history) cycles() {
	next, prev, waiting := map[int64][]int64{}, map[int64][]int64{}, map[int64]int{}
	edge := func(a, b int64) {
		if a != 0 && b != 0 && a != b {
			next[a], prev[b] = append(next[a], b), append(prev[b], a)
			waiting[a] += 0 // so that it is listed
			waiting[b]++
		}
	}
	var live []*Entry
	var ends []int64
	for _, e := range h.txns {
		if h.wrote[e.ID] != nil || e.Outcome == committed || e.Outcome == rolledBack {
			live, ends = append(live, e), append(ends, e.End)
		}
	}
	slices.Sort(ends)
	for i := range ends {
		edge(-int64(i), -int64(i+1))
	}
	for _, e := range live {
		edge(-before(ends, e.Start), e.ID)
		if e.Outcome != unknown {
			edge(e.ID, -before(ends, e.End+1))
		}
		edge(e.After, e.ID)
		for _, at := range h.wrote[e.ID] {
			edge(h.writer[version{at.k, at.ver - 1}], e.ID)
		}
		for _, r := range e.Reads {
			if r.By != e.ID && h.real(r) {
				edge(h.writer[version{r.K, r.Ver}], e.ID)
				edge(e.ID, h.writer[version{r.K, r.Ver + 1}])
			}
		}
	}
	var ready []int64
	for id, n := range waiting {
		if n == 0 {
			ready = append(ready, id)
		}
	}
	for ; len(ready) > 0; ready = ready[1:] {
		delete(waiting, ready[0])
		for _, b := range next[ready[0]] {
			waiting[b]--
			if waiting[b] == 0 {
				ready = append(ready, b)
			}
		}
	}
	for id := range waiting { // every vertex that is left has a predecessor that is left
		var path []int64
		at := map[int64]int{}
		for at[id] == 0 {
			path = append(path, id)
			at[id] = len(path)
			id = prev[id][slices.IndexFunc(prev[id], func(p int64) bool { return waiting[p] > 0 })]
		}
		cycle := slices.DeleteFunc(path[at[id]-1:], func(id int64) bool { return id < 0 })
		h.fail("strictly serializable", h.txns[cycle[0]], "a cycle, backwards: %v", cycle[:min(len(cycle), 12)])
		return
	}
}

// holds requires that no two sessions held one lock at once. A hold lasts until its last successful read was sent.
func (v *verdict) holds(entries []*Entry) {
	last := map[string]*Entry{}
	for _, e := range slices.SortedFunc(slices.Values(entries), func(a, b *Entry) int { return cmp.Compare(a.Start, b.Start) }) {
		if e.Type != "hold" || e.End <= e.Start+1 { // a grant alone may have been read late from a node that was paused
			continue
		}
		v.counts["locks held"]++
		if p := last[e.Kind]; p != nil && p.End > e.Start {
			v.fail("one holder of a lock: "+e.Kind, e, "%d on node%d held it from %s to %s, and this one until %s", p.ID, p.Node, stamp(p.Start), stamp(p.End), stamp(e.End))
		} else {
			last[e.Kind] = e
		}
	}
}

func (v *verdict) ids(entries []*Entry, final *Entry) {
	stored := map[int64][]int64{}
	for _, r := range final.Reads {
		stored[r.By] = append(stored[r.By], r.K)
	}
	var done []*Entry
	for _, e := range entries {
		if e.Type != "ids" {
			continue
		}
		v.counts["writers: "+e.Outcome]++
		if e.Outcome == refused && stored[e.ID] != nil {
			v.fail("not committed means not committed", e, "%v", e.Steps)
		} else if e.Outcome == committed && !slices.Equal(stored[e.ID], e.Writes) {
			v.fail("generated ids are stored as reported", e, "told %v, stored %v", e.Writes, stored[e.ID])
		} else if e.Outcome == committed {
			done = append(done, e)
		}
	}
	slices.SortFunc(done, func(a, b *Entry) int { return cmp.Compare(a.Writes[0], b.Writes[0]) })
	var latestStart int64
	for _, e := range done {
		if e.End < latestStart {
			v.fail("generated ids rise", e, "a later insert got less than %d", e.Writes[0])
		}
		latestStart = max(latestStart, e.Start)
	}
}

func printCases(word, rule string, cases []string) {
	fmt.Printf("%s, %d times: %s\n", word, len(cases), rule)
	for _, c := range cases[:min(len(cases), *examples)] {
		fmt.Printf("    %.600s\n", c)
	}
}

func (v *verdict) report() (status int) {
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Printf("%9d  %s\n", v.counts[name], name)
	}
	if len(v.jumps) > 0 {
		last := v.jumps[len(v.jumps)-1]
		fmt.Printf("this machine's time of day left its monotonic clock after %s, and ended %d ms ahead\n", stamp(v.jumps[0].Start), (last.At-last.End)/1000)
		status = 2
	}
	for _, rule := range slices.Sorted(maps.Keys(v.unsure)) {
		printCases("could not tell", rule, v.unsure[rule])
	}
	for _, rule := range slices.Sorted(maps.Keys(v.broken)) {
		word := "BROKEN"
		if *excuse && strings.HasSuffix(rule, excusable) {
			word = "excused"
		} else {
			status = 1
		}
		printCases(word, rule, v.broken[rule])
	}
	summary := []string{"every rule held", "a rule was broken", "could not tell whether the rules on times of day held; every other rule did"}
	fmt.Printf("%d commits, %d faults: %s\n", v.counts["writers: ok"], v.counts["faults"], summary[status])
	return status
}

// plainStop says whether a fault is a SIGTERM that no other kind of fault came near.
func (v *verdict) plainStop(f *Entry) bool {
	return f.Kind == "term" && v.onlyPlannedMoves(Step{Start: f.Start - 1000, End: f.Start + 2e6})
}

// falsify changes one entry at a time, and requires the judge to break the rule that it should.
func falsify(path string) (status int) {
	all := load(path)
	honest := judge(all)
	writer := func(e *Entry) bool { return e.Type == "txn" && len(e.Writes) == 2 && e.Outcome == committed }
	reader := func(e *Entry) bool { return e.Kind == "read: " && len(e.Reads) > 0 && e.Reads[0].Ver > 40 }
	past := func(e *Entry) bool {
		return e.Type == "past" && e.DB == "main" && len(e.Reads) > 0 && e.Reads[0].Ver > 40
	}
	batch := func(e *Entry) bool { return e.Kind == "photo" && e.Outcome == committed }
	observation := func(e *Entry) bool { return e.Type == "observation" }
	call := func(e *Entry) bool { return e.Kind == "long statement" && e.Outcome == committed }
	// told pretends that a CALL which stored two rows got an error, and that it would have stored this many.
	told := func(code int, reply string, rows int64) func(*Entry) {
		return func(e *Entry) {
			e.Outcome, e.Rows, e.Steps = refused, rows, []Step{{"CALL", e.Start, e.End, "Error: " + reply, code}}
		}
	}
	// cutOff pretends that a stopping node refused a long statement, some time after the signal, and after some wait.
	cutOff := func(after, wait int64, otherNode int) func(*Entry) {
		return func(e *Entry) {
			f := honest.faults[slices.IndexFunc(honest.faults, honest.plainStop)]
			e.Node, e.Steps = f.Node+otherNode, []Step{{"CALL", f.Start + after, f.Start + after + wait, "Error: this node is stopping", 50003}}
		}
	}
	// hurried pretends that a stop of 80 s, in bad weather, interrupted a long statement some time after the signal.
	hurried := func(after, ran int64) func(*Entry) {
		return func(e *Entry) {
			const signal = 1e6 // long before any other entry
			e.Type, e.Kind, e.Got, e.Start, e.End = "fault", "term", storm, signal, signal+80e6
			all = append(all, &Entry{Type: "other", Kind: "long statement", Steps: []Step{{"CALL", signal + after - ran, signal + after, "Error: the node is stopping", 1317}}})
		}
	}
	stoppable := func(e *Entry) bool { return call(e) && slices.ContainsFunc(honest.faults, honest.plainStop) }
	for _, lie := range []struct {
		rule  string
		which func(*Entry) bool
		alter func(*Entry)
	}{
		{"no lost commit", func(e *Entry) bool { return e.Outcome == rolledBack && len(e.Writes) > 0 }, func(e *Entry) { e.Outcome = committed }},
		{"not committed means not committed", writer, func(e *Entry) { e.Outcome = refused }},
		{"whole or nothing", writer, func(e *Entry) { e.Writes = append([]int64{999}, e.Writes...) }},
		{"no stale read", reader, func(e *Entry) { e.Reads = []Read{{K: 0, Ver: 0}} }},
		{"strictly serializable", reader, func(e *Entry) { e.Reads = []Read{{K: 0, Ver: 0}} }},
		{"no read of what never commits", reader, func(e *Entry) { e.Reads = []Read{{K: 0, Ver: 1, By: -5}} }},
		{"exact restore", past, func(e *Entry) { e.At -= 60e6 }},
		{"a restore agrees with commit times", past, func(e *Entry) { e.At -= 60e6 }},
		{"no commit in an outage", func(e *Entry) bool { return e.Type == "fault" }, func(e *Entry) { e.Type, e.Start = "outage", e.Start-3e6 }},
		{"one holder of a lock: by_table", func(e *Entry) bool { return e.Type == "hold" && e.Kind == "by_table" }, func(e *Entry) { e.End += 30e6 }},
		{"one holder of a lock: FOR UPDATE", func(e *Entry) bool { return e.Type == "hold" && e.Kind == "FOR UPDATE" }, func(e *Entry) { e.End += 60e6 }},
		{"whole or nothing", batch, func(e *Entry) { e.Rows++ }},
		{"nothing is applied twice", batch, func(e *Entry) { e.Rows-- }},
		{"no lost commit", batch, func(e *Entry) { e.ID = -1 }},
		{"no error or count rests on what never commits", func(e *Entry) bool { return e.Type == "witness" }, func(e *Entry) { e.After = -1 }},
		{"a CALL commits its statements in order", func(e *Entry) bool { return e.After != 0 && len(e.Writes) > 0 && e.Outcome == committed }, func(e *Entry) { e.After = -1 }},
		{"a CALL commits its statements in order", func(e *Entry) bool { return e.Kind == "disorder" }, func(e *Entry) { e.Reads = []Read{{By: 1}} }},
		{"not committed means not committed", call, told(1317, "interrupted after its last statement", 2)},
		{"not committed means not committed", call, told(50001, "not committed", 3)},
		{"no 1317 without cause", call, told(1317, "interrupted", 3)},
		{"no 1317 without cause", observation, hurried(10e6, 12e6)},
		{"no 1317 without cause", observation, hurried(61e6, 1e6)},
		{"a planned move lets a long statement finish", stoppable, cutOff(-1000, 2000, 0)},
		{"a planned move lets a long statement finish", stoppable, cutOff(1000, 1e6, 0)},
		{"a planned move lets a long statement finish", stoppable, cutOff(1000, 1000, 1)},
	} {
		i := slices.IndexFunc(all, lie.which)
		if i < 0 {
			fmt.Println("nothing to falsify for:", lie.rule)
			continue
		}
		was, length := *all[i], len(all)
		lie.alter(all[i])
		noticed := len(judge(all).broken[lie.rule]) > len(honest.broken[lie.rule])
		*all[i], all = was, all[:length]
		fmt.Printf("noticed: %-5v %s\n", noticed, lie.rule)
		if !noticed {
			status = 1
		}
	}
	return status
}
