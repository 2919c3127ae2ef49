package sim

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 0, "how many seeds to run, if not as many as make test does")
	story = flag.Bool("story", false, "tell each seed's story, if it fails or with -v")
	until = flag.String("until", "", "ignore other failures, and stop at the first that matches this `regexp`")
)

func TestSimulation(t *testing.T) { simulate(t, Ordinary, cmp.Or(*seeds, 400), mustHappen) }

func TestSharedLogs(t *testing.T) {
	simulate(t, SharedLogs, cmp.Or(*seeds, 50), slices.Concat(mustHappen, mustHappenWithSharing))
}

func TestQuickLogs(t *testing.T) {
	simulate(t, QuickLogs, cmp.Or(*seeds, 30), mustHappenWithLogStores)
}

func TestPredictedWrites(t *testing.T) {
	simulate(t, PredictedWrites, cmp.Or(*seeds, 8), []string{"transactions: predicted writes", "transactions: broke the counter's trend"})
}

func TestWrongDates(t *testing.T) {
	simulate(t, WrongDates, cmp.Or(*seeds, 30), []string{"clocks: synchronised commits within 500ms"})
}

func TestReplicas(t *testing.T) {
	simulate(t, Replicas, cmp.Or(*seeds, 50), []string{"replicas: reads", "replicas: reads passed on", "takeovers: by a standby"})
}

func simulate(t *testing.T, variant Variant, n uint64, mustHappen []string) {
	// A panic in the engine ends the whole binary. This puts the seed in its traceback.
	t.Setenv("GODEBUG", "tracebacklabels=1")
	if testing.Short() {
		n = min(n, 40)
	}
	var (
		next    atomic.Uint64
		workers sync.WaitGroup
		mu      sync.Mutex
		tally   = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < n && (*until == "" || !t.Failed()); i = next.Add(1) - 1 {
				report := runSeed(t, *first+i, variant)
				mu.Lock()
				for what, count := range report.Tally {
					tally[what] += count
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()

	for _, what := range slices.Sorted(maps.Keys(tally)) {
		t.Logf("%9d %s", tally[what], what)
	}
	if n >= 400 && !t.Failed() {
		for _, what := range mustHappen {
			if tally[what] == 0 {
				t.Errorf("%q never happened in %d seeds: the simulation has lost its teeth", what, n)
			}
		}
	}
}

var mustHappen = []string{
	"ops: acknowledged", "ops: confirmed", "ops: refused", "ops: unknown, and applied", "ops: sent to a zombie",
	"takeovers: crashed", "takeovers: overtaken", "takeovers: by a standby", "handovers", "trapped at: manifest", "trapped at: seal",
	"transactions: restarted", "transactions: followed a leader", "log: spills", "names: deleted", "names: written again below a floor",
	"clocks: too wrong to start", "clocks: checked commits within 1s", "clocks: right commits within 500ms", "commits: dated ahead",
}

var mustHappenWithSharing = []string{
	"moves: own to shared", "moves: shared to own", "moves: shared to shared", "claims: of a member", "claims: during a move",
	"shared logs: floor raised", "shared logs: lost", "shared logs: retired", "shared logs: collected when open",
	"shared logs: collected when ended", "shared logs: digests", "trapped at: log manifest", "restores", "peeks",
}

var mustHappenWithLogStores = []string{
	"moves: own to quick", "moves: quick to own", "moves: quick to quick", "moves: quick to shared", "moves: shared to quick", "claims: during a move",
	"quick logs: stalled", "quick logs: wins in two stores", "quick logs: ended in two stores", "quick logs: segments in place of forgotten seals",
	"shared logs: collected when open", "shared logs: collected when ended", "ops: unknown, and applied", "ops: sent to a zombie", "peeks",
}

func runSeed(t *testing.T, seed uint64, variant Variant) (report Report) {
	replay := fmt.Sprintf("make sim-replay SIM=%s SEED=%d", t.Name(), seed)
	dir := t.TempDir()
	pprof.Do(t.Context(), pprof.Labels("replay", replay), func(context.Context) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				report = Run(seed, variant, dir)
				wanted := regexp.MustCompile(*until)
				failures := slices.DeleteFunc(report.Failures, func(f string) bool { return !wanted.MatchString(f) })
				if *story {
					t.Log("\n" + strings.Join(report.Story, "\n"))
				}
				if len(failures) > 0 {
					t.Errorf("seed %d failed; to see why: %s\n%s", seed, replay, strings.Join(failures, "\n"))
				}
			})
		})
	})
	return report
}
