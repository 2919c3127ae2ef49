package test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
)

// One simulated store has all the buckets.
func TestTheGuideToTheQuickLog(t *testing.T) {
	need(t, "mysql", "bash", "curl")
	t.Parallel()
	followGuide(t, "../docs/quick-log.md", []string{"3306", "8306"}, "8GiB", "1GiB")
}

// quickSite is a site with three log stores, and the table shop.photo, which has the photo "a".
type quickSite struct {
	site
	logs localcluster.LogStores
}

func startQuickSite(t *testing.T) *quickSite {
	s := &quickSite{site: site{t: t, rig: clustertest.Start(t, "--latency", "1ms")}}
	var err error
	s.logs, err = s.rig.StartLogStores(t.Context())
	must(t, err)
	s.startNode("--log-stores", s.logs.String())
	s.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable, addPhoto("shop", "a"))
	return s
}

// startNode starts one that does not ask the main store for the time.
func (s *quickSite) startNode(flags ...string) {
	s.Node = clustertest.StartNode(s.t, s.rig, "node", append(flags, "--trust-clock")...)
	s.root = clustertest.Connect(s.t, s.MySQL, "")
}

var quickLogMetric = regexp.MustCompile(`(?m)^varve_database_quick_log\{.*\} 1$`)

// awaitLog commits until shop's log is in the log stores, or is not.
func (s *quickSite) awaitLog(quick bool) {
	eventually(s.t, fmt.Sprint("it is ", quick, " that the log is quick"), func() bool {
		s.commit("INSERT INTO shop.photo VALUES ('scratch', '')", "DELETE FROM shop.photo WHERE title = 'scratch'")
		response, err := http.Get("http://" + s.HTTP + "/metrics")
		must(s.t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		must(s.t, err)
		return quickLogMetric.Match(metrics) == quick
	})
}

// dieAfter kills the node just after a commit that only the log stores have.
func (s *quickSite) dieAfter(statement string) {
	s.awaitLog(true)
	main := service.Control{Endpoint: s.rig.Endpoint}
	must(s.t, main.SetOutage(s.t.Context(), "node", simstore.NoWrites))
	s.commit(statement)
	s.Kill()
	must(s.t, main.SetOutage(s.t.Context(), "node", simstore.NoOutage))
}

func (s *quickSite) cutOff(outage simstore.Outage, stores ...int) {
	for _, i := range stores {
		must(s.t, s.logs[i].Patch(s.t.Context(), map[string]any{"outage": outage}))
	}
}

func (s *quickSite) awaitSoundStores() {
	eventually(s.t, "every log store is working, and no other is needed", func() bool {
		out, err := s.rig.Command("admin", "log-stores", "--server", s.MySQL).Output()
		return err == nil && !regexp.MustCompile("FAILING|leaving").Match(out)
	})
}

const renameA = "UPDATE shop.photo SET title = 'b', image = NULL"

func (s *quickSite) expectTitles(table, want string) {
	s.t.Helper()
	var got string
	if err := s.root.QueryRow("SELECT GROUP_CONCAT(title ORDER BY title) FROM " + table).Scan(&got); err != nil || got != want {
		s.t.Errorf("%s has %q, not %q: %v", table, got, want, err)
	}
}

func TestCheckReadsAQuickLog(t *testing.T) {
	t.Parallel()
	s := startQuickSite(t)
	s.dieAfter("INSERT INTO shop.photo VALUES ('b', NULL), ('c', NULL)")
	s.varve(0, "1 tables, 3 rows.*no corruption found", "check", "shop", "--store", s.rig.StoreURL)
	s.varve(0, "the marker .marker/", "inspect", objectsAt(t, s.rig.Path("log1"), "objects", "*", "marker", "*.obj")[0])
	s.cutOff(simstore.Refuse, 0)
	s.varve(0, "1 tables, 3 rows.*no corruption found", "check", "shop", "--store", s.rig.StoreURL)
	s.cutOff(simstore.Refuse, 1)
	s.varve(3, "too few log stores.*log--zone1.*log--zone2", "check", "shop", "--store", s.rig.StoreURL)
}

// Nobody opens the dead node's database until both of the stores that it could count on are gone.
func TestADeadNodesLogOutlivesItsLogStores(t *testing.T) {
	t.Parallel()
	s := startQuickSite(t)
	s.dieAfter(renameA)
	s.startNode()
	s.logs[0].Kill()
	fourth, err := s.rig.StartLogStore(t.Context(), 4)
	must(t, err)
	s.logs[0] = fourth
	s.varve(0, "ok .*log--zone4", "log-stores", s.logs.String())
	s.awaitSoundStores()
	s.logs[1].Kill()
	s.logs[2].Kill()
	s.expectTitles("shop.photo", "b")
}

func TestASuccessorSaysForWhichLogStoresItWaits(t *testing.T) {
	t.Parallel()
	s := startQuickSite(t)
	s.dieAfter(renameA)
	s.cutOff(simstore.Refuse, 0, 2)
	s.startNode()
	read := make(chan error, 1)
	go func() { read <- s.root.QueryRow("SELECT title FROM shop.photo").Scan(new(string)) }()
	eventually(t, "the node names the stores", func() bool {
		return regexp.MustCompile(`cannot be opened until.*log--zone1.*log--zone3`).MatchString(readFile(t, s.Log))
	})
	if len(read) > 0 && <-read == nil {
		t.Error("the database was opened with two log stores out")
	}
	s.varve(0, "WARNING.*log--zone1.* is failing", "status")
	s.cutOff(simstore.NoOutage, 2)
	s.expectTitles("shop.photo", "b")
}

func TestABackupOfAQuickLogNeedsNoLogStore(t *testing.T) {
	t.Parallel()
	s, backups := startQuickSite(t), "file://"+t.TempDir()
	s.awaitLog(true)
	s.commit(renameA)
	s.varve(0, "", "backup", "shop", "--to", backups)
	s.rig.Kill()
	elsewhere := quickSite{site: startSite(t)}
	elsewhere.varve(0, "", "recover", "shop", "--from", backups, "--as", "shop")
	elsewhere.expectTitles("shop.photo", "b")
}

func TestAnAdoptedCopyOnlyReadsItsOriginalsLogStores(t *testing.T) {
	t.Parallel()
	s, copied := startQuickSite(t), t.TempDir()
	s.dieAfter(renameA)
	must(t, os.CopyFS(filepath.Join(copied, "store"), os.DirFS(s.rig.Path("store"))))
	written := func() (requests int64) {
		for _, store := range s.logs {
			stats, err := store.Stats(t.Context())
			must(t, err)
			requests += stats.ByKind["slot"].Puts + stats.Deletes
		}
		return requests
	}
	before := written()

	rig, err := localcluster.Start(t.Context(), clustertest.Binary(t), copied, "--latency", "1ms") // which adopts it
	must(t, err)
	t.Cleanup(rig.Kill)
	drill := quickSite{site: site{t: t, rig: rig}}
	drill.startNode()
	drill.commit("INSERT INTO shop.photo VALUES ('drill', NULL)")
	drill.expectTitles("shop.photo", "b,drill")
	drill.varve(0, "WARNING.*has been adopted", "status")
	drill.Stop()
	if after := written(); after != before {
		t.Errorf("the copy sent %d writes to the original's log stores", after-before)
	}
	s.startNode()
	s.expectTitles("shop.photo", "b")
}

// A node that started afterwards would take the running nodes' logs for another store's, and end them without sealing them.
func TestAStoreThatIsBeingServedCannotBeAdopted(t *testing.T) {
	t.Parallel()
	s := startQuickSite(t)
	s.awaitLog(true) // so that the stop interrupts no log's beginning
	s.varve(2, "a node is serving this very store", "adopt", "--store", s.rig.StoreURL)
	s.varve(0, "may now serve", "adopt", "--also", "--store", strings.Replace(s.rig.StoreURL, "127.0.0.1", "localhost", 1))
	s.Stop()
	s.varve(0, "may now serve", "adopt", "--store", s.rig.StoreURL)
}

// A node that is paused cannot say that it has the store, and would commit to its log when it woke.
func TestAStoreWhoseNodeIsPausedCannotBeAdopted(t *testing.T) {
	t.Parallel()
	s := startQuickSite(t)
	s.awaitLog(true)
	s.Pause()
	s.varve(2, "quick log that has not ended", "adopt", "--store", s.rig.StoreURL)
	s.Resume()
	s.commit(renameA)
	s.Stop()
	s.varve(0, "may now serve", "adopt", "--store", s.rig.StoreURL)
	s.startNode()
	s.expectTitles("shop.photo", "b")
}

func TestUpgradeComesBeforeLogStores(t *testing.T) {
	t.Parallel()
	logs := t.TempDir()
	list := fmt.Sprintf("file://%[1]s/a,file://%[1]s/b,file://%[1]s/c", logs)
	rig, node := serveBucket(t, filepath.Join(unzipped(t, "testdata/releases/0a20bc70.zip"), "store"), thisBuild, "--log-stores", list)
	s := site{t: t, rig: rig, Node: node}
	s.varve(0, "WARNING.*--log-stores is not in use yet.*varve upgrade", "status")
	s.varve(1, "varve upgrade", "log-stores", list)
	if markers, _ := filepath.Glob(filepath.Join(logs, "*", "*")); len(markers) > 0 {
		t.Errorf("before the upgrade, the node wrote %q", markers)
	}
	s.varve(0, "", "upgrade", "--yes")
	eventually(t, "the node has taken on the stores of its flag", func() bool {
		out, _ := rig.Command("admin", "log-stores", "--server", node.MySQL).Output()
		return strings.Count(string(out), "ok ") == 3
	})
}

func TestOneLogStoreThatSpansZonesIsEnough(t *testing.T) {
	t.Parallel()
	s := &quickSite{site: site{t: t, rig: clustertest.Start(t, "--latency", "1ms"), Node: &localcluster.Node{}}}
	store, err := s.rig.StartLogStore(t.Context(), 1)
	must(t, err)
	s.varve(1, "log--zone1.* is unfit .* in one zone, zone1", "serve", "--store", s.rig.StoreURL, "--log-stores", store.URL)
	s.varve(1, "in one zone.*only be one of three --log-stores", "serve", "--store", store.URL, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
	s.startNode("--log-stores", strings.Replace(store.URL, "log--zone1--x-s3", "regional", 1))
	s.commit("CREATE DATABASE shop", "CREATE TABLE shop"+photoTable, addPhoto("shop", "a"))
	s.dieAfter(renameA)
	s.startNode()
	s.expectTitles("shop.photo", "b")
}
