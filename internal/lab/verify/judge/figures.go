package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// Figures say how much a verdict rests on.
type Figures struct {
	Took                     time.Duration
	Attempts, Commits        int
	InDoubt, Landed          int // commits of unknown outcome, and those that were applied
	ListsRead, Registers     int
	Images, Copies, Balances int
	IndexBuilds              int
	ByCode                   map[uint16]int
	ByFault                  map[string]int
	Failovers, Recoveries    []time.Duration // from the start of a fault, and from its end, to a commit
	NodeStalls               []time.Duration // the longest that each node went without acknowledging a commit
	LongestStall             time.Duration
	Stalls                   []Stall
	P99ByFault               map[string][]time.Duration
}

func (j *judge) count() {
	j.Attempts, j.ByCode, j.ByFault = len(j.Ops), map[uint16]int{}, map[string]int{}
	for at, op := range j.each {
		j.Took = max(j.Took, op.End)
		j.ListsRead += len(op.Reads)
		switch {
		case op.Acknowledged():
			j.Commits++
		case op.Outcome == record.Unknown && len(op.Appends) > 0:
			j.InDoubt++
			if j.Audited && j.applied[at] {
				j.Landed++
			}
		case op.Outcome == record.OK && (op.Kind == record.Restore || op.Kind == record.Branch):
			j.Copies++
		case op.Outcome == record.OK && op.Kind == "build index":
			j.IndexBuilds++
		}
		if op.Error != "" {
			j.ByCode[op.Code]++
		}
	}
	for _, f := range slices.Concat(j.Faults, j.Reported) {
		j.ByFault[f.Name]++
	}
}

func (v Verdict) String() string {
	var text strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&text, "%-13s %s\n", label, fmt.Sprintf(format, args...))
	}
	line("transactions", "%d in %v: %d commits, and %d in doubt, of which %d were applied", v.Attempts, v.Took.Round(time.Second), v.Commits, v.InDoubt, v.Landed)
	line("errors", "%s (0 is a failed connection)", tally(v.ByCode))
	line("checked", "%d lists read, %d registers, %d images, %d restores and branches, %d balances, %d index builds",
		v.ListsRead, v.Registers, v.Images, v.Copies, v.Balances, v.IndexBuilds)
	if v.Tenants > 0 {
		line("quiet tenants", "%d, with %d commits, checked by the same rules", v.Tenants, v.TenantCommits)
	}
	line("faults", "%s", tally(v.ByFault))
	line("next commit", "during a fault: %s; after one: %s", spread(v.Failovers), spread(v.Recoveries))
	line("longest stall", "%.1fs; by node, %v", v.LongestStall.Seconds(), v.NodeStalls)
	for _, name := range slices.Sorted(maps.Keys(v.P99ByFault)) {
		line("p99 through", "%s: %s", name, spread(v.P99ByFault[name]))
	}
	for _, stall := range v.Stalls {
		line("long stall", "%s", stall)
	}
	if v.Tenants > 0 {
		line("quiet stall", "%.1fs at the longest", v.TenantStall.Seconds())
	}
	for _, f := range v.Findings {
		fmt.Fprintf(&text, "\nBROKEN: %s (%d times)\n", f.Rule, f.Count)
		for _, example := range f.Examples {
			fmt.Fprintf(&text, "  %.2000s\n", example)
		}
	}
	if len(v.Findings) == 0 {
		text.WriteString("\nEvery promise held.\n")
	}
	return text.String()
}

func tally[K uint16 | string](counts map[K]int) string {
	var parts []string
	total := 0
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts, total = append(parts, fmt.Sprintf("%v ×%d", key, counts[key])), total+counts[key]
	}
	if total == 0 {
		return "none"
	}
	return fmt.Sprintf("%d: %s", total, strings.Join(parts, ", "))
}

func spread(waits []time.Duration) string {
	if len(waits) == 0 {
		return "none"
	}
	sorted := slices.Sorted(slices.Values(waits))
	return fmt.Sprintf("median %.1fs, most %.1fs", sorted[len(sorted)/2].Seconds(), sorted[len(sorted)-1].Seconds())
}
