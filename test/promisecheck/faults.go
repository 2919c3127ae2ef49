package main

import (
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const allFaults = "kill,kill,kill-twice,term,pause,pause,cut-store,cut-peers,cut-pair,cut-etcd,isolate,zombie,outage,outage-and-kill,lose-etcd,move,move-and-kill,drain,destroy-all,flap,long-fault,bad-disk,old-etcd," +
	"forbidden,false-replies,narrow-link,no-reads,no-writes,cut-keeper,healed-relay,long-outage,slow-store,slow-move,slow-kill"

// needEtcd are the faults that mean nothing to spares.
var needEtcd = []string{"move", "move-and-kill", "drain", "cut-peers", "cut-pair", "cut-keeper", "healed-relay", "slow-move", "kill-without-etcd"}

// sideFaults start and end no process, so they can overlap any other.
var sideFaults = []string{"pause", "cut-store", "cut-peers", "cut-pair", "cut-etcd", "isolate", "move", "move", "drain", "forbidden", "false-replies", "narrow-link"}

var weathers = []string{
	`"throttled": 0.25`,
	`"stale-listings": "5s-10s", "stale-overwrites": "5s-10s", "cached-404s": "1s-5s"`,
	`"lost-replies": 0.05, "late": 0.05, "late-by": "2s-20s"`,
	`"slow": 0.2, "failed": 0.05, "conflicts": 0.05`,
	`"truncated": 0.05, "damaged": 0.05`,
	`"throttled": 0.03, "slow": 0.02, "failed": 0.02, "lost-replies": 0.02, "late": 0.01, "stale-listings": "0s-10s", "cached-404s": "0s-3s"`,
}

const storm = `"throttled": 0.1, "slow": 0.05, "failed": 0.05, "conflicts": 0.05, "lost-replies": 0.1, "late": 0.1, "late-by": "1s-25s", "truncated": 0.03,
	"damaged": 0.03, "stale-listings": "5s-15s", "stale-overwrites": "5s-15s", "cached-404s": "2s-10s"`

const fairWeather = `{"throttled": 0, "slow": 0, "failed": 0, "conflicts": 0, "lost-replies": 0, "late": 0, "truncated": 0, "damaged": 0,
	"stale-listings": "0s", "stale-overwrites": "0s", "cached-404s": "0s"}`

type nemesis struct {
	*rand.Rand
	*cluster
}

func (f nemesis) wait(lo, hi float64) {
	time.Sleep(time.Duration((lo + f.Float64()*(hi-lo)) * float64(time.Second)))
}

func (f nemesis) way() string { return []string{"refuse", "black-hole", "one-way"}[f.IntN(3)] }

func (f nemesis) cutStore(n *node, way string) {
	if way = `"` + way + `"`; way == `""` {
		way = "null"
	}
	f.setStore(`{"client-outages": {"` + n.name + `": ` + way + `}}`)
}

func (f nemesis) cutPeers(i int, mode int32) {
	f.nodes[i].peers.setAll(mode)
	for _, n := range f.nodes {
		n.peers.mode[i].Store(mode)
	}
}

func scribble(dir string) {
	filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			if info, _ := file.Stat(); info.Size() > 0 {
				for range 20 {
					file.WriteAt([]byte{byte(rand.Int())}, rand.Int64N(info.Size()))
				}
			}
			file.Close()
		}
		return nil
	})
}

// revive starts a killed node with its cache kept, wiped, corrupt, or as it was at an earlier death.
func (f nemesis) revive(n *node) {
	switch old := n.cache + ".old"; f.IntN(4) {
	case 0:
		os.RemoveAll(old)
		exec.Command("cp", "-a", "--sparse=always", n.cache, old).Run()
	case 1:
		os.RemoveAll(n.cache)
	case 2:
		os.Rename(n.cache, old+"er")
		os.Rename(old, n.cache)
		os.Rename(old+"er", old)
	case 3:
		scribble(n.cache)
	}
	f.start(&n.process)
}

func (f nemesis) outage(during func()) {
	way := f.way()
	f.setStore(`{"outage": "` + way + `"}`)
	e := &Entry{Type: "outage", Kind: way, Start: now()}
	during()
	save(e)
	f.setStore(`{"outage": ""}`)
}

// slowly has every request to the store take 1 to 5 s, from a little before something is done until a while after.
func (f nemesis) slowly(during func()) {
	patchStore(f.storeAddr, `{"latency": "1s-5s"}`)
	f.wait(3, 8)
	during()
	f.wait(10, 25)
	patchStore(f.storeAddr, `{"latency": "50ms-200ms"}`)
}

func misbehave(m *mischief, nodes ...*node) {
	for _, n := range nodes {
		n.gateway.mischief.Store(m)
	}
}

// watched lists the databases that must serve again after each fault.
func watched() []string { return append(databases[:6:6], work) }

func (f nemesis) moves(all *sync.WaitGroup) {
	for _, db := range append([]string{"mysql", work}, databases[:min(8, len(databases))]...) {
		via, to := f.IntN(3), f.nodes[f.IntN(3)].name
		all.Go(func() { once(via, "", "CALL varve.move('"+db+"', '"+to+"')") })
	}
}

func (f nemesis) strike(kind string) {
	db := []string{"main", "main", "piped", "mysql", databases[2], work}[f.IntN(6)]
	if kind == "cut-keeper" {
		db = "mysql"
	}
	i, fallback := f.owner(db, -1), f.IntN(3)
	if i < 0 {
		i = fallback
	}
	n, mode := f.nodes[i], 1+f.Int32N(3)
	e := &Entry{Type: "fault", Kind: kind, Node: i + 1, DB: db, Start: now()}
	if f.Float64() < *weather {
		e.Got = weathers[f.IntN(len(weathers))]
		if *weather == 1 {
			e.Got = storm
		}
		f.setStore("{" + e.Got + "}")
		f.wait(1, 4)
	}
	fmt.Printf("%s  %s %s (owner of %s) %.60s\n", stamp(now())[11:23], kind, n.name, db, e.Got)
	var all sync.WaitGroup
	switch kind {
	case "none":
		f.wait(10, 10)
	case "kill":
		n.end(syscall.SIGKILL)
		f.wait(0, 7)
		f.revive(n)
	case "kill-twice": // the second death comes during the takeover, or soon after it
		n.end(syscall.SIGKILL)
		f.wait(0.3, 6)
		next := f.nodes[(i+1+f.IntN(2))%3]
		if j := f.owner(db, i); j >= 0 {
			next = f.nodes[j]
		}
		next.end(syscall.SIGKILL)
		f.wait(0, 5)
		f.revive(n)
		f.revive(next)
	case "term":
		n.end(syscall.SIGTERM)
		f.start(&n.process)
	case "pause":
		n.signal(syscall.SIGSTOP)
		f.wait(0.7, 12)
		n.signal(syscall.SIGCONT)
	case "flap":
		for range 6 {
			n := f.nodes[f.IntN(3)]
			n.signal(syscall.SIGSTOP)
			f.wait(0.6, 3.5)
			n.signal(syscall.SIGCONT)
			f.wait(0, 1)
		}
	case "cut-store":
		f.cutStore(n, f.way())
		f.wait(3, 14)
		f.cutStore(n, "")
	case "cut-peers":
		f.cutPeers(i, mode)
		f.wait(3, 14)
		f.cutPeers(i, pass)
	case "cut-pair":
		j := (i + 1 + f.IntN(2)) % 3
		n.peers.mode[j].Store(mode)
		if f.IntN(2) == 0 {
			f.nodes[j].peers.mode[i].Store(mode)
		}
		f.wait(3, 14)
		f.cutPeers(i, pass)
	case "long-fault": // another node must serve while it lasts
		j := (i + 1 + f.IntN(2)) % 3
		how := f.IntN(5)
		if *spares { // which replace only a node that does not answer
			how = 4
		}
		[]func(){
			func() { f.cutStore(n, f.way()) },
			func() { f.cutPeers(i, mode) },
			func() { n.peers.setAll(mode) },
			func() { n.peers.mode[j].Store(mode) },
			func() { n.signal(syscall.SIGSTOP) },
		}[how]()
		for _, when := range []string{"the start", "30 s"} {
			if *overlap == 1 {
				recovers(fmt.Sprint(when, " of long fault ", how, " mode ", mode, " of ", n.name), watched(), j)
			}
			f.wait(10, 30)
		}
		n.signal(syscall.SIGCONT)
		f.cutStore(n, "")
		f.cutPeers(i, pass)
	case "wrong-clock": // not a default, since the rules on commit times then break, by up to 2 s
		offset := []string{"-40s", "50s", "5h", "-3h", "1.2s", "-1.5s"}[f.IntN(6)]
		os.WriteFile(n.cache+".clock", []byte(offset+" 0"), 0o644)
		f.wait(3, 12)
		os.WriteFile(n.cache+".clock", []byte("0s 0"), 0o644)
	case "wrong-dates": // not a default, since a node may take it for a freeze, and then refuses some restores
		victims := [][]*node{{n}, f.nodes[:]}[f.IntN(2)]
		misbehave(&mischief{skew: []time.Duration{4 * time.Second, 30 * time.Second, time.Hour, -30 * time.Second}[f.IntN(4)]}, victims...)
		f.wait(3, 12)
		misbehave(&mischief{}, victims...)
	case "bad-disk":
		for _, n := range f.nodes {
			[]func(string){func(dir string) { os.RemoveAll(dir) }, scribble}[f.IntN(2)](n.cache)
		}
		f.wait(2, 5)
	case "cut-etcd":
		n.etcd.setAll(mode)
		f.wait(3, 12)
		n.etcd.setAll(pass)
	case "isolate", "zombie":
		f.cutPeers(i, mode)
		n.etcd.setAll(mode)
		f.cutStore(n, f.way())
		if kind == "zombie" {
			f.wait(0.2, 1)
			n.signal(syscall.SIGSTOP)
		}
		f.wait(5, 12)
		f.cutStore(n, "")
		n.signal(syscall.SIGCONT)
		f.wait(0, 5)
		n.etcd.setAll(pass)
		f.cutPeers(i, pass)
	case "outage":
		f.outage(func() { f.wait(3, []float64{8, 15, 40}[f.IntN(3)]) })
	case "outage-and-kill":
		f.outage(func() {
			f.wait(0.5, 4)
			n.end(syscall.SIGKILL)
			f.revive(n)
			f.wait(0.5, 4)
		})
	case "lose-etcd":
		f.etcd.end(syscall.SIGKILL)
		os.RemoveAll(f.dir + "/etcd")
		f.wait(1, 4)
		n.signal(syscall.SIGSTOP)
		f.wait(0, 7)
		n.signal(syscall.SIGCONT)
		f.start(&f.etcd)
	case "old-etcd": // it comes back with the data that it had the last time this happened
		f.etcd.end(syscall.SIGKILL)
		if data := f.dir + "/etcd"; os.Rename(data+".old", data+".older") != nil {
			exec.Command("cp", "-a", data, data+".old").Run()
		} else {
			os.Rename(data, data+".old")
			os.Rename(data+".older", data)
		}
		f.start(&f.etcd)
		f.wait(2, 5)
	case "move":
		for range 3 {
			f.moves(&all)
			f.wait(1, 4)
		}
		if *overlap == 1 { // a move may wait for long statements, but service may not wait for the move
			recovers("the start of the last moves", watched(), 0, 1, 2)
		}
		all.Wait()
	case "forbidden", "false-replies": // for one node or for all, and for some requests or for all
		m := &mischief{reads: true, writes: true, share: []float64{0.2, 1}[f.IntN(2)], status: map[string]int{"forbidden": 403, "false-replies": 200}[kind]}
		victims := [][]*node{{n}, f.nodes[:]}[f.IntN(2)]
		misbehave(m, victims...)
		outage := &Entry{Type: "outage", Kind: kind, Start: now()}
		f.wait(1, 8)
		if m.share == 1 && len(victims) > 1 && *overlap == 1 {
			save(outage)
		}
		misbehave(&mischief{}, victims...)
	case "narrow-link":
		misbehave(&mischief{bandwidth: 100_000 + f.IntN(2_000_000)}, n)
		f.wait(6, 16)
		misbehave(&mischief{}, n)
	case "no-reads", "no-writes": // another node must serve while it lasts
		misbehave(&mischief{reads: kind == "no-reads", writes: kind == "no-writes", share: 1, status: []int{0, 403, 500}[f.IntN(3)]}, n)
		f.wait(4, 12)
		if *overlap == 1 && !*spares {
			recovers("the start of "+kind+" of "+n.name, watched(), (i+1)%3)
		}
		misbehave(&mischief{}, n)
	case "cut-keeper": // of global locks, from one other node and in one direction
		j := (i + 1 + f.IntN(2)) % 3
		[]*atomic.Int32{&n.peers.mode[j], &f.nodes[j].peers.mode[i]}[f.IntN(2)].Store(hold + f.Int32N(2))
		f.wait(7, 14)
		f.cutPeers(i, pass)
	case "healed-relay": // two nodes talk through the third, which is stopped once they no longer need it
		j := (i + 1 + f.IntN(2)) % 3
		n.peers.mode[j].Store(mode)
		f.nodes[j].peers.mode[i].Store(mode)
		f.wait(6, 9)
		f.cutPeers(i, pass)
		save(e)
		f.wait(6, 7)
		relay := f.nodes[3-i-j]
		e = &Entry{Type: "fault", Kind: "term", Node: 4 - i - j, Got: e.Got, Start: now()}
		relay.end(syscall.SIGTERM)
		f.start(&relay.process)
	case "long-outage":
		f.outage(func() { f.wait(14, 20) })
	case "slow-store": // the databases that are open must commit while it lasts
		f.slowly(func() {
			if *overlap == 1 {
				recovers("the start of a slow store", []string{"main", "piped", databases[2], work}, 0, 1, 2)
			}
		})
	case "slow-move":
		f.slowly(func() { f.moves(&all) })
		all.Wait()
	case "slow-kill":
		f.slowly(func() {
			n.end(syscall.SIGKILL)
			f.revive(n)
		})
	case "move-and-kill":
		f.moves(&all)
		f.wait(0.2, 3)
		n.end(syscall.SIGKILL)
		f.wait(0, 4)
		f.revive(n)
	case "drain":
		via := f.IntN(3)
		once(via, "", "CALL varve.drain('"+n.name+"')")
		f.wait(1, 3)
		once(via, "", "CALL varve.undrain('"+n.name+"')")
	case "destroy-all":
		f.destroy()
		f.startNodes()
	default:
		f.strikeOnRequest(kind, i, e)
	}
	if e.Got != "" {
		f.wait(0, 6)
		f.setStore(fairWeather)
	}
	save(e)
}

// strikeOnRequest has the faults that are no defaults, since they need root, strace or log stores, or take most of a short run.
func (f nemesis) strikeOnRequest(kind string, i int, e *Entry) {
	if *quickLog && slices.Contains(strings.Split(logStoreFaults, ","), kind) {
		f.strikeLogStores(kind, f.nodes[i], e)
		return
	}
	switch n := f.nodes[i]; kind {
	case "hung-disk", "hung-restart":
		f.hangCache(n, kind == "hung-restart")
	case "power-cut":
		f.cutPower()
	case "kill-without-etcd":
		f.etcd.end(syscall.SIGKILL)
		f.wait(1, 8)
		n.end(syscall.SIGKILL)
		recovers("a kill without etcd", watched(), (i+1)%3, (i+2)%3)
		f.revive(n)
		recovers("a start without etcd", watched(), 0, 1, 2)
		f.wait(3, 6)
		f.start(&f.etcd)
	default:
		must(fmt.Errorf("no such fault: %s", kind))
	}
}

// keepStacks saves what every node is doing, beside its log.
func keepStacks() {
	for _, n := range the.nodes {
		go func() {
			file := fmt.Sprint(the.dir, "/stacks-", stamp(now())[11:19], "-", n.name)
			client := http.Client{Timeout: 20 * time.Second}
			if r, err := client.Get("http://root:" + password + "@" + n.http + "/debug/pprof/goroutine?debug=2"); err == nil {
				text, _ := io.ReadAll(r.Body)
				r.Body.Close()
				os.WriteFile(file, text, 0o644)
			}
		}()
	}
}

// recovers requires a commit in each of some databases, through some nodes, within a minute.
func recovers(after string, dbs []string, nodes ...int) bool {
	return serves(after, anyCommit, dbs, nodes...)
}

const anyCommit = "INSERT INTO auto (id, i) VALUES (0, 0)"

// serves requires the same of any statement.
func serves(after, q string, dbs []string, nodes ...int) bool {
	start := time.Now()
	var all sync.WaitGroup
	defer time.AfterFunc(15*time.Second, keepStacks).Stop()
	defer time.AfterFunc(45*time.Second, keepStacks).Stop()
	failures := make(chan string, 3*len(dbs))
	for i := range 3 * len(dbs) {
		if !slices.Contains(nodes, i%3) {
			continue
		}
		all.Go(func() {
			for {
				_, err := once(i%3, dbs[i/3], q)
				if err == nil && time.Since(start) < time.Minute {
					return
				} else if time.Since(start) > time.Minute {
					failures <- fmt.Sprint(dbs[i/3], " through node", i%3+1, " after ", time.Since(start).Round(time.Second), ": ", err)
					return
				}
				time.Sleep(300 * time.Millisecond)
			}
		})
	}
	all.Wait()
	got := "served"
	if len(failures) > 0 {
		got = fmt.Sprint(len(failures), " not served, such as ", <-failures)
		fmt.Println("  ", got)
	} else if d := time.Since(start); d > 15*time.Second {
		fmt.Println("   service took", d.Round(time.Second), "to return")
	}
	save(&Entry{Type: "observation", Kind: "service returns by itself", DB: "after " + after, Start: start.UnixMicro(), Got: got, Want: []string{"served"}})
	return got == "served"
}

func (f nemesis) run(until time.Time) {
	meaningless := func(kind string) bool { return *spares && slices.Contains(needEtcd, kind) }
	kinds := slices.DeleteFunc(strings.Split(*faults, ","), meaningless)
	sides := slices.DeleteFunc(slices.Clone(sideFaults), meaningless)
	for {
		f.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		for _, kind := range kinds {
			f.wait(1, 5)
			if time.Now().After(until) {
				return
			}
			var others sync.WaitGroup
			for range *overlap - 1 {
				other, kind := nemesis{rand.New(rand.NewPCG(f.Uint64(), 0)), f.cluster}, sides[f.IntN(len(sides))]
				others.Go(func() {
					other.wait(0, 4)
					other.strike(kind)
				})
			}
			f.strike(kind)
			others.Wait()
			recovers(kind, watched(), 0, 1, 2)
		}
	}
}
