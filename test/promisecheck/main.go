// Command promisecheck runs a cluster of real processes under faults, records all that its clients are told, and
// judges the record. See README.md.
package main

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	duration   = flag.Duration("duration", 3*time.Minute, "how long faults go on")
	seed       = flag.Uint64("seed", 1, "seed of the load and the faults")
	faults     = flag.String("faults", allFaults, "the faults to draw from, or none")
	weather    = flag.Float64("weather", 0.5, "the share of faults during which the store throttles, lags or fails; at 1 it does all at once")
	tenants    = flag.Int("tenants", 24, "quiet databases, at least 4")
	memory     = flag.String("memory", "1GiB", "each node's --memory, in MiB or GiB")
	cacheSize  = flag.String("cache-size", "64MiB", "each node's --cache-size")
	retention  = flag.Duration("retention", 14*24*time.Hour, "the store's retention; a few minutes makes the collector work")
	spares     = flag.Bool("spares", false, "run without etcd: one node serves, and two wait")
	quickLog   = flag.Bool("quick-log", false, "start three log stores too; their faults are then among the defaults")
	overlap    = flag.Int("overlap", 1, "how many faults strike at once")
	overload   = flag.Int("overload", 0, "how many more clients send without rest")
	crowd      = flag.Int("crowd", 0, "how many more clients make cheap commits without rest, about six a second each")
	feeds      = flag.String("feeds", "", "the databases whose feeds are turned on and followed, such as main,piped,work,quiet0")
	replicas   = flag.Int("replicas", 0, "replicas of each database, from which two sessions in three then read")
	fileStore  = flag.Bool("file-store", false, "keep the data in a directory, under strace, as power-cut needs; faults of the store then miss")
	otherStore = flag.String("store", "", "the URL of an empty store to use, such as an emulator's; faults of the store then miss")
	older      = flag.String("older", "", "the path of an older build, which the nodes roll forward from and back to")
	cacheRoot  = flag.String("cache-root", "", "keep the nodes' caches in this directory, such as one on a disk that is too small")
	serveFlags = flag.String("serve", "", "more flags for varve serve")
	firstPort  = flag.Int("ports", 0, "use ports from this one up, and not any free ones")
	keep       = flag.Bool("keep", false, "keep the bucket")
	review     = flag.String("review", "", "only judge this record")
	doctor     = flag.Bool("doctor", false, "with -review: falsify the record in several ways, and require the judge to notice each")
	examples   = flag.Int("examples", 4, "how many cases of each broken rule to print")
	excuse     = flag.Bool("excuse-provisional", false, "leave out of the exit status what a failed transaction read, if it asked for provisional reads or its database is pipelined")

	the       *cluster
	databases = []string{"main", "piped"}
	loadBegan int64
)

func quit(status int) {
	if the != nil {
		the.destroy()
		the.store.end(syscall.SIGKILL)
		for _, s := range logStores.all {
			s.end(syscall.SIGKILL)
			if !*keep {
				os.RemoveAll(the.dir + "/" + s.name)
			}
		}
		for _, n := range the.nodes {
			os.RemoveAll(n.cache + ".old")
		}
		os.RemoveAll(the.dir + "/etcd.old")
		if !*keep {
			os.RemoveAll(the.dir + "/store")
		}
	}
	os.Exit(status)
}

func must(err error) {
	if err != nil {
		fmt.Println("could not tell:", err)
		quit(2)
	}
}

func eachDatabase(f func(i int, db string)) {
	var all sync.WaitGroup
	for i, db := range databases {
		all.Go(func() { f(i, db) })
	}
	all.Wait()
}

func setUp() {
	for i, n := range the.nodes {
		for try := 0; !n.answers(map[bool]string{true: "/healthz", false: "/readyz"}[*spares]); try++ {
			time.Sleep(200 * time.Millisecond)
			if try > 300 {
				must(fmt.Errorf("node%d did not start", i+1))
			}
		}
	}
	if *spares {
		time.Sleep(5 * time.Second)
	}
	eachDatabase(func(i int, db string) {
		s, err := dial(i%3, "root", "")
		must(err)
		defer s.close()
		qs := append([]string{"CREATE DATABASE " + db, "USE " + db}, schema()...)
		qs = append(qs, "CREATE VIEW whose AS SELECT '"+db+"' AS name FROM reg WHERE k = 0")
		if db == work || db == "piped" || db == databases[2] {
			qs = append(qs, constraintSchema...)
		}
		if db == work {
			qs = slices.Concat(qs, workSchema, tenantSetUp)
		} else if db == timed {
			qs = append(qs, "CREATE TABLE scratch (k INT PRIMARY KEY, data LONGBLOB)")
		} else if db == "main" {
			qs = append(qs, bigTable()...)
		} else if db == "piped" {
			qs = append(qs, "CALL varve.set_hot_rows('piped', 'pipelined')")
		}
		if *replicas > 0 {
			qs = append(qs, fmt.Sprintf("CALL varve.set_replicas('%s', %d)", db, *replicas))
		}
		for _, q := range qs {
			must(s.exec(q))
		}
	})
}

func startLoad() {
	const ms = time.Millisecond
	commitTimes.of, loadBegan = map[string]int64{}, now()
	spawn(36, "main", 30*ms, mix(false))
	spawn(8, "main", 30*ms, (*worker).hot)
	spawn(6, "piped", 100*ms, mix(false))
	spawn(24, "piped", 5*ms, (*worker).hot)
	spawn(2, "main", 50*ms, (*worker).careless)
	spawn(2, "piped", 50*ms, (*worker).careless)
	spawn(2, "main", 500*ms, (*worker).images)
	spawn(1, "main", 1500*ms, (*worker).bulk)
	spawn(1, databases[3], 1500*ms, (*worker).bulk)
	spawn(1, "shifty0", 2000*ms, (*worker).images)
	spawn(1, databases[2], 1000*ms, (*worker).images)
	startWork()
	for i, db := range databases[2 : len(databases)-2] {
		if strings.HasPrefix(db, "shifty") {
			spawn(5, db, 40*ms, mix(false))
			spawn(1, "", 2000*ms, func(w *worker) { w.shift(db) })
		} else if i%4 == 3 {
			spawn(1, db, 15000*ms, mix(false)) // so rarely that the database is closed in between
		} else {
			spawn(3, db, 150*ms, mix(true))
			spawn(1, db, 50*ms, (*worker).careless)
		}
	}
	for _, db := range []string{"main", databases[2], databases[3]} {
		spawn(3, db, 100*ms, (*worker).ids)
		spawn(3, db, 100*ms, func(w *worker) {
			w.locked("by_name", namedK, "SELECT GET_LOCK('m-"+db+"', 5)", "SELECT RELEASE_LOCK('m-"+db+"')")
		})
		spawn(3, db, 100*ms, func(w *worker) { w.locked("by_table", tableK, "LOCK TABLES by_table WRITE", "UNLOCK TABLES") })
	}
	spawn(1, "", 100*ms, (*worker).interrupt)
	spawn(3, "", 1000*ms, (*worker).meddle)
	spawn(6, "main", ms, (*worker).state)
	spawn(2, "main", 3000*ms, func(w *worker) { w.past("AS OF") })
	spawn(2, "main", 4000*ms, func(w *worker) { w.past("restore", "restore", "branch") })
	spawn(8, "main", 500*ms, (*worker).catalog)
	spawn(3, "main", 50*ms, (*worker).shuffle)
	spawn(1, "main", 3000*ms, (*worker).jobs)
	spawn(1, "main", 2000*ms, (*worker).longQuery)
	spawn(1, databases[4], 8000*ms, (*worker).imports)
	spawn(1, "main", 3000*ms, (*worker).longResult)
	startNames()
	spawn(2, "main", 100*ms, (*worker).failedCall)
	spawn(2, databases[2], 100*ms, (*worker).failedCall)
	startShapes()
	startOverload()
	startFeeds()
}

// readEverything records what each database holds once all but the bucket has been destroyed.
func readEverything() {
	eachDatabase(func(i int, db string) {
		parts := [][2]string{
			{"log", "SELECT k, ver, id FROM log"},
			{"auto", "SELECT n, i, id FROM auto"},
			{"rows", "SELECT k, ver, writer, data FROM img; SELECT k, ver, writer FROM reg; SELECT k, ver, 0 FROM ctr; SELECT k, ver, writer FROM by_name; SELECT k, ver, writer FROM by_table; SELECT k, ver, writer FROM by_global; " + bulkQuery},
		}
		if db == work {
			parts = append(parts, [2]string{"batches", batchQuery}, [2]string{"disorder", disorderQuery})
		}
		for _, part := range parts {
			for try := 0; ; try++ {
				s, err := dial(i%3, "root", db)
				if err == nil {
					w := &worker{rand.New(rand.NewPCG(0, 0)), s}
					w.begin("final", part[0])
					err = w.read(part[1])
					s.close()
					if err == nil {
						save(w.e)
						break
					}
				}
				time.Sleep(3 * time.Second)
				if try == 10 {
					observe("the bucket alone is enough", db, err.Error(), "read")
					return
				}
			}
		}
	})
	var all sync.WaitGroup
	for i, db := range databases[:5] {
		all.Go(func() {
			if s, err := dial(i%3, "root", db); err == nil {
				w := &worker{rand.New(rand.NewPCG(*seed, uint64(i))), s}
				w.readPast(db, "restore", now()-w.Int64N(min(now()-loadBegan, retention.Microseconds()/2)))
				if db == "main" {
					w.auditBig("big")
				}
				s.close()
			}
		})
	}
	all.Wait()
}

func checkBucketAndLogs() {
	the.destroy()
	the.setStore(`{"latency": "1ms"}`)
	var all sync.WaitGroup
	for _, db := range append(databases[:5:5], work) {
		all.Go(func() {
			got := "sound"
			if out, err := the.command("check", "check", db, "--store", the.storeURL()).CombinedOutput(); err != nil {
				got = string(out[max(0, len(out)-600):])
			}
			observe("varve check passes", db, got, "sound")
		})
	}
	all.Wait()
	checkOverwrites("the store", the.storeAddr)
	if *quickLog {
		checkLogStores()
	}
	for _, n := range the.nodes {
		text, _ := os.ReadFile(the.dir + "/" + n.name + ".log")
		observe("no crash", n.name+".log", string(regexp.MustCompile(`(?m)^.{0,200}(panic|fatal error).{0,200}`).Find(text)), "")
	}
}

func checkOverwrites(store, addr string) {
	var stats struct {
		Twice []map[string]any `json:"written_twice"`
	}
	r, err := web.Get("http://" + addr + "/_simstore/stats")
	must(err)
	must(json.NewDecoder(r.Body).Decode(&stats))
	overwrites := slices.DeleteFunc(stats.Twice, func(w map[string]any) bool { return w["after_delete"] == true })
	observe("nothing is overwritten", store, fmt.Sprint(overwrites), "[]")
}

func main() {
	flag.Parse()
	if *review != "" && *doctor {
		os.Exit(falsify(*review))
	} else if *review != "" {
		os.Exit(judge(load(*review)).report())
	}
	if os.Getenv("VARVE") == "" {
		must(fmt.Errorf("set VARVE to the program"))
	}
	dir, err := os.MkdirTemp("", fmt.Sprint("promisecheck-", *seed, "-"))
	must(err)
	fmt.Println("the record and the logs are in", dir)
	record.file, err = os.Create(dir + "/record.json.gz")
	must(err)
	record.zip, _ = gzip.NewWriterLevel(record.file, gzip.BestSpeed)
	go watchClock()
	if *spares {
		save(&Entry{Type: "spares", Start: now()})
	}
	for i := range *tenants {
		databases = append(databases, fmt.Sprint("quiet", i))
	}
	databases = append(databases, "shifty0", "shifty1", "shifty2", work, timed)
	the = newCluster(dir)
	interrupt := make(chan os.Signal, 1)
	signal.Notify(interrupt, os.Interrupt, syscall.SIGTERM)
	go func() {
		<-interrupt
		quit(2)
	}()
	the.start(&the.store)
	if *quickLog {
		the.startLogStores()
		if *faults == allFaults {
			*faults += "," + logStoreFaults
		}
	}
	the.startNodes()
	setUp()
	startLoad()
	f := nemesis{rand.New(rand.NewPCG(*seed, 0)), the}
	if *older != "" {
		f.upgrade()
	} else {
		f.run(time.Now().Add(*duration))
	}
	close(stop)
	workers.Wait()
	save(&Entry{Type: "fault", Kind: "destroy-all", Start: now()})
	the.destroy()
	the.startNodes()
	recovers("the last destruction", databases, 0, 1, 2)
	readEverything()
	finishFeeds()
	checkStrangers()
	if collects() { // then the collector is always at work, and the nodes are never idle
		checkErasure()
	} else {
		checkIdleness()
	}
	checkBucketAndLogs()
	record.Lock()
	record.zip.Close()
	record.Unlock()
	quit(judge(load(record.file.Name())).report())
}
