package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// reason says why one op must come before another in any serial order.
type reason uint8

const (
	overwritten reason = iota
	seen
	missed
	ended
)

var reasons = [...]string{
	overwritten: "whose append was followed by that of",
	seen:        "whose append was seen by",
	missed:      "which did not see the append of",
	ended:       "which ended before the start of",
}

// graph has a node for each op, and after those one for each moment at which an op
// ended. A chain through the moments orders ops by real time with few edges.
type graph struct {
	first []int32 // node n has the edges from first[n] up to first[n+1]
	to    []place
	why   []reason
}

// dependencies yields every edge.
func (j *judge) dependencies(byEnd []place, edge func(from, to place, why reason)) {
	link := func(from, to place, why reason) {
		if from != nowhere && to != nowhere && from != to {
			edge(from, to, why)
		}
	}
	for _, l := range j.lists {
		for i := 1; i < len(l.writers); i++ {
			link(l.writers[i-1], l.writers[i], overwritten)
		}
	}
	moment := func(i int) place { return place(len(j.Ops) + i) }
	for i, at := range byEnd {
		link(at, moment(i), ended)
		if i > 0 {
			link(moment(i-1), moment(i), ended)
		}
	}
	for at, op := range j.each {
		if !j.committed(at) {
			continue
		}
		for _, read := range op.Reads {
			l := j.list(read.Key)
			if l.holds(read) && read.Len > 0 {
				link(l.writers[read.Len-1], at, seen)
			}
			if l.holds(read) && int(read.Len) < len(l.ids) {
				link(at, l.writers[read.Len], missed)
			}
		}
		if n := sort.Search(len(byEnd), func(i int) bool { return j.Ops[byEnd[i]].End >= op.Start }); n > 0 && op.Kind != record.Restore {
			link(moment(n-1), at, ended)
		}
	}
}

func (j *judge) buildGraph() graph {
	var byEnd []place // an op in doubt has no end: it may land at any time
	for at, op := range j.each {
		if op.Outcome == record.OK {
			byEnd = append(byEnd, at)
		}
	}
	slices.SortFunc(byEnd, func(a, b place) int { return cmp.Compare(j.Ops[a].End, j.Ops[b].End) })

	g := graph{first: make([]int32, len(j.Ops)+len(byEnd)+1)}
	j.dependencies(byEnd, func(from, _ place, _ reason) { g.first[from]++ })
	for n := 1; n < len(g.first); n++ {
		g.first[n] += g.first[n-1]
	}
	edges := g.first[len(g.first)-1]
	g.to, g.why = make([]place, edges), make([]reason, edges)
	j.dependencies(byEnd, func(from, to place, why reason) {
		g.first[from]--
		g.to[g.first[from]], g.why[g.first[from]] = to, why
	})
	return g
}

func (g graph) nodes() int           { return len(g.first) - 1 }
func (g graph) next(n place) []place { return g.to[g.first[n]:g.first[n+1]] }

// checkOrder looks for a serial order that respects real time, by removing nodes
// that nothing precedes. Commit times must not go backwards along the way.
func (j *judge) checkOrder() {
	g := j.buildGraph()
	waiting := make([]int32, g.nodes())
	for _, to := range g.to {
		waiting[to]++
	}
	var free []place
	for n := range waiting {
		if waiting[n] == 0 {
			free = append(free, place(n))
		}
	}
	latest := make([]record.Stamp, g.nodes()) // of all that precede a node
	for len(free) > 0 {
		n := free[len(free)-1]
		free = free[:len(free)-1]
		if int(n) < len(j.Ops) && j.Ops[n].Stamp != 0 {
			j.checkStamp(&j.Ops[n], latest[n])
			latest[n] = j.Ops[n].Stamp
		}
		for _, to := range g.next(n) {
			latest[to] = max(latest[to], latest[n])
			waiting[to]--
			if waiting[to] == 0 {
				free = append(free, to)
			}
		}
	}
	if slices.ContainsFunc(waiting, func(n int32) bool { return n > 0 }) {
		j.breach(noCycle, "%s", j.describe(g, g.shortestCycle(g.onCycle(waiting))))
	}
}

func (j *judge) checkStamp(op *record.Op, before record.Stamp) {
	if op.Stamp < before {
		j.breach(orderlyTimes, "%s has the time %v, but follows a commit at %v", op, op.Stamp, before)
	}
	j.checkStampByClients(op)
}

// onCycle returns a node on a cycle. Each node that still waits does so for
// another, so walking back must come round.
func (g graph) onCycle(waiting []int32) (n place) {
	before := make([]place, g.nodes())
	for from := range place(g.nodes()) {
		if waiting[from] > 0 {
			n = from
			for _, to := range g.next(from) {
				before[to] = from
			}
		}
	}
	for range g.nodes() {
		n = before[n]
	}
	return n
}

// shortestCycle returns the nodes of a cycle through start.
func (g graph) shortestCycle(start place) (cycle []place) {
	before := map[place]place{}
	for queue := []place{start}; ; queue = queue[1:] {
		for _, to := range g.next(queue[0]) {
			if to == start {
				for n := queue[0]; n != start; n = before[n] {
					cycle = append(cycle, n)
				}
				cycle = append(cycle, start)
				slices.Reverse(cycle)
				return cycle
			}
			if _, reached := before[to]; !reached {
				before[to], queue = queue[0], append(queue, to)
			}
		}
	}
}

func (j *judge) describe(g graph, cycle []place) string {
	var text strings.Builder
	for i, n := range cycle {
		if int(n) < len(j.Ops) {
			edge := int(g.first[n]) + slices.Index(g.next(n), cycle[(i+1)%len(cycle)])
			fmt.Fprintf(&text, "%s, %s ", &j.Ops[n], reasons[g.why[edge]])
		}
	}
	return text.String() + "the first"
}
