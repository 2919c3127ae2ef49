package quicklog_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/cluster/quicklog"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/system"
)

const a, b, c, d = "sim://log-0", "sim://log-1", "sim://log-2", "sim://log-3"

var abc = []string{a, b, c}

// cluster is a system database and five log stores. Its nodes share one copy of that database, so each hears of a change at once.
type cluster struct {
	t        *testing.T
	main     objstore.Bucket
	system   *system.Cache
	stores   *simstore.LogStores
	adoption string
}

type node struct {
	*quicklog.Keeper
	pool *logstore.Pool
}

func inCluster(t *testing.T, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		cl := &cluster{t: t, main: simstore.NewMemory(), stores: simstore.NewLogStores(5, 1)}
		t.Cleanup(cl.stores.Close)
		host := hosting.New(hosting.Config{Env: dbtest.NewEnv(t, cl.main), Options: dbtest.Unpaced()})
		t.Cleanup(host.Close)
		cl.system = system.NewCache(system.Local{Opener: host}, clock.Runtime())
		t.Cleanup(cl.system.Close)
		must(t, host.Create(t.Context(), base.SystemDatabase))
		must(t, cl.system.Apply(t.Context(), system.Change{}))
		test(t, cl)
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// tryStart starts a node on which some URLs lead to other stores than they should.
func (cl *cluster) tryStart(flag []string, astray map[string]string) (node, error) {
	cfg, adoption := cl.stores.Config("node"), cl.adoption
	open := cfg.Open
	cfg.Open = func(ctx context.Context, url string) (objstore.Bucket, error) {
		if to := astray[url]; to == "main" {
			return cl.main, nil
		} else if to != "" {
			url = to
		}
		return open(ctx, url)
	}
	cfg.Adoption = func(context.Context) (string, error) { return adoption, nil }
	pool := logstore.NewPool(cfg)
	cl.t.Cleanup(pool.Close)
	keeper := quicklog.New(quicklog.Config{
		Pool: pool, System: cl.system, Main: cl.main, MainClient: objstore.NewClient(cl.main, objstore.Config{}), Flag: flag, Logger: slog.New(slog.DiscardHandler),
	})
	cl.t.Cleanup(keeper.Close)
	err := keeper.Start(cl.t.Context())
	time.Sleep(100 * time.Millisecond) // for the first reads of the markers
	return node{keeper, pool}, err
}

func (cl *cluster) start(flag ...string) node {
	cl.t.Helper()
	n, err := cl.tryStart(flag, nil)
	must(cl.t, err)
	return n
}

func (cl *cluster) recorded() logstore.Set { return cl.system.Last().Cluster.LogStores.Set() }

func (cl *cluster) cutOff(store int, outage simstore.Outage) {
	cl.stores.Stores[store].SetOutage("node", outage)
}

// expect checks where a node sends new commits, and that it has one warning, which says something, or none.
func (n node) expect(t *testing.T, urls []string, warning string) logstore.Set {
	t.Helper()
	set, _ := n.pool.Wanted()
	if !slices.Equal(set.URLs(), urls) {
		t.Fatalf("the node wants %q, and not %q", set.URLs(), urls)
	}
	if got := n.Report().Warnings(); warning == "" && len(got) > 0 || !strings.Contains(strings.Join(got, "\n"), warning) {
		t.Fatalf("the node warns %q, and not %q", got, warning)
	}
	return set
}

func TestNodesThatStartTogetherTakeOnOneSet(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		nodes := make([]node, 3)
		var starts errgroup.Group
		for i := range nodes {
			starts.Go(func() (err error) {
				nodes[i], err = cl.tryStart(abc, nil)
				return err
			})
		}
		must(t, starts.Wait())
		for _, n := range append(nodes, cl.start(), cl.start(c, a, b)) {
			if set := n.expect(t, abc, ""); !set.Equal(cl.recorded()) {
				t.Errorf("a node has the markers %v, and the cluster %v", set, cl.recorded())
			}
		}
	})
}

func TestAFlagNeverUndoesAChoice(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		first := cl.start(abc...)
		cl.start(a, b, d).expect(t, abc, "it has "+a+","+b+","+d+", and the cluster has "+a+","+b+","+c)
		must(t, first.Choose(t.Context(), nil))
		time.Sleep(time.Minute)
		first.expect(t, nil, "and the cluster has none")
		cl.start(abc...).expect(t, nil, "and the cluster has none")
	})
}

func TestADeadStoreIsReportedAndReplaced(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		first, second := cl.start(abc...), cl.start()
		before := cl.recorded()
		cl.cutOff(2, simstore.BlackHole)
		time.Sleep(6 * time.Second)
		second.expect(t, abc, "log store "+c+" is failing")
		cl.start().expect(t, abc, "") // two markers are enough

		must(t, second.Choose(t.Context(), []string{a, b, d}))
		time.Sleep(2 * time.Second)
		after := second.expect(t, []string{a, b, d}, "")
		first.expect(t, []string{a, b, d}, "disagrees")
		if !after[:2].Equal(before[:2]) {
			t.Errorf("the stores that were kept had the markers %v, and have %v", before, after)
		}
	})
}

func TestAStoreThatOnlyTakesNoWritesIsReported(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		n := cl.start(abc...)
		cl.cutOff(0, simstore.NoWrites)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		n.pool.Client(a).Create(ctx, "slot", nil, nil)
		n.expect(t, abc, "it has taken no writes")
	})
}

func TestAStoreThatStopsBeingAtomicIsWrittenToNoMore(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		n := cl.start(abc...)
		cl.stores.Stores[0].SetFaults(simstore.Faults{IgnoreConditions: true})
		must(t, n.pool.Client(a).CreateOnce(t.Context(), "slot/1", nil))
		time.Sleep(2 * time.Minute)
		n.expect(t, abc, "two creates of one name")
		if err := n.pool.Client(a).CreateOnce(t.Context(), "slot/2", nil); !errors.Is(err, objstore.ErrNotAtomic) {
			t.Errorf("a later create gave %v", err)
		}
	})
}

func TestEmptiedStoresAreGivenNewMarkers(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		first, second := cl.start(abc...), cl.start()
		for _, emptied := range [][]int{{0}, {1}, {0, 2}, {0, 1, 2}} {
			before, meanwhile := cl.recorded(), abc
			for _, i := range emptied {
				must(t, cl.stores.Stores[i].Empty())
			}
			if len(emptied) > 1 {
				meanwhile = nil
			}
			time.Sleep(2 * time.Second)
			second.expect(t, meanwhile, "its marker is gone")
			time.Sleep(15 * time.Second)
			first.expect(t, abc, "")
			for i, ref := range second.expect(t, abc, "") {
				if (ref != before[i]) != slices.Contains(emptied, i) {
					t.Errorf("with %v emptied, the markers went from %v to %v", emptied, before, cl.recorded())
				}
			}
		}
	})
}

// Three wrong stores would each take a segment, and that wins a slot.
func TestANodeWhoseURLsLeadElsewhereCommitsNothingThere(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		cl.start(abc...)
		before := cl.recorded()
		lost, err := cl.tryStart(abc, map[string]string{a: d, b: "sim://log-4"})
		must(t, err)
		time.Sleep(5 * time.Minute)
		lost.expect(t, nil, "its marker is gone")
		if !cl.recorded().Equal(before) {
			t.Errorf("it changed the markers from %v to %v", before, cl.recorded())
		}
	})
}

func TestNodesThatDisagreeOnOneStoreDoNotContendForEver(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		cl.start(abc...)
		_, err := cl.tryStart(abc, map[string]string{c: d})
		must(t, err)
		time.Sleep(2 * time.Minute)
		settled := cl.recorded()
		time.Sleep(10 * time.Minute)
		if !cl.recorded().Equal(settled) {
			t.Error("the markers keep changing")
		}
	})
}

func TestUnfitStoresChangeNothing(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		cl.stores.Stores[3].SetFaults(simstore.Faults{IgnoreConditions: true})
		for want, astray := range map[string]map[string]string{
			"lacks atomic create":               {c: d},
			"it is the same store as sim://log": {c: a},
			"the same store as the main store":  {c: "main"},
		} {
			if _, err := cl.tryStart(abc, astray); !errors.Is(err, logstore.ErrUnfit) || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %q", err, want)
			}
		}
		n := cl.start(abc...)
		if err := n.Choose(t.Context(), []string{a, b, d}); !errors.Is(err, logstore.ErrUnfit) {
			t.Errorf("an unfit replacement gave %v", err)
		}
		n.expect(t, abc, "")
	})
}

func TestANodeServesWhileAStoreOfItsFlagIsOut(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		cl.cutOff(1, simstore.Refuse)
		n := cl.start(abc...)
		n.expect(t, nil, "log store "+b+" cannot be reached")
		cl.cutOff(1, simstore.NoOutage)
		time.Sleep(time.Minute)
		n.expect(t, abc, "")
	})
}

func TestAnAdoptedCopyLeavesItsOriginalsStoresAlone(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		cl.start(abc...).Close()
		original, before := cl.recorded(), cl.stores.Stores[0].Stats().Usage
		cl.adoption = "a copy"
		copied := cl.start()
		time.Sleep(time.Minute)
		copied.expect(t, nil, "has been adopted")
		if after := cl.stores.Stores[0].Stats().Usage; after != before {
			t.Errorf("the copy sent requests: %+v, and then %+v", before, after)
		}
		if set := cl.start(abc...).expect(t, abc, ""); set[0] == original[0] {
			t.Error("a copy that was given the same stores shares the original's marker")
		}
	})
}

// No listing shows a log here, as none may show one that has just begun.
func TestAStoreIsNeededForAsLongAsListingsMayHideItsLogs(t *testing.T) {
	inCluster(t, func(t *testing.T, cl *cluster) {
		n := cl.start(abc...)
		expectNeeded := func(after time.Duration, want ...string) {
			t.Helper()
			time.Sleep(after)
			if got, err := cl.start().StillNeeded(t.Context()); err != nil || !slices.Equal(got, want) {
				t.Errorf("a new node says that %q are needed, and not %q: %v", got, want, err)
			}
		}
		expectNeeded(0)
		must(t, n.Choose(t.Context(), []string{a, b, d}))
		expectNeeded(objstore.StaleFor/2, c)
		must(t, n.Choose(t.Context(), []string{"sim://log-4", b, d}))
		expectNeeded(objstore.StaleFor, a, c)
		must(t, n.Choose(t.Context(), []string{"sim://log-4", b, d})) // which leaves no store
		expectNeeded(5 * time.Second)
	})
}
