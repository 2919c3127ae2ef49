package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// With -quick-log there are three log stores, each a process with one directory bucket. Nodes reach them through their gateways,
// so whatever cuts a node off from the store cuts it off from these too. Each of the faults here ends only once the
// cluster has three sound stores again, since it promises to outlive the loss of one at a time.

const logStoreFaults = "cut-log-store,cut-two-log-stores,empty-log-store,forget-seals,lose-log-store,lose-zone,give-up-log-stores,main-outage"

type logStore struct {
	process
	bucket, addr string
}

// logStores is all that have been started. Those in use are the three that have not been replaced.
var logStores struct {
	sync.Mutex
	all, inUse []*logStore
}

// startLogStore is called only by the goroutine that leads the faults.
func (c *cluster) startLogStore() *logStore {
	number := len(logStores.all) + 1
	s := &logStore{bucket: fmt.Sprintf("log--zone%d--x-s3", number), addr: freeAddr()}
	s.name = fmt.Sprint("log", number)
	s.args = []string{"simstore", "--listen", s.addr, "--dir", c.dir + "/" + s.name, "--profile", "zonal", "--seed", fmt.Sprint(*seed + uint64(number))}
	c.start(&s.process)
	for try := 0; s.get("/_simstore/faults") == ""; try++ {
		time.Sleep(50 * time.Millisecond)
		if try > 1200 {
			must(fmt.Errorf("%s did not start", s.name))
		}
	}
	logStores.Lock()
	defer logStores.Unlock()
	logStores.all = append(logStores.all, s)
	return s
}

// startLogStores gives the nodes their flag, which goes out of date as stores are replaced.
func (c *cluster) startLogStores() {
	logStores.inUse = []*logStore{c.startLogStore(), c.startLogStore(), c.startLogStore()}
	for _, n := range c.nodes {
		n.args = append(n.args, "--log-stores", logStoreList())
	}
}

func usedLogStores() []*logStore {
	logStores.Lock()
	defer logStores.Unlock()
	return slices.Clone(logStores.inUse)
}

func logStoreList() string {
	var urls []string
	for _, s := range usedLogStores() {
		urls = append(urls, "s3://"+s.bucket)
	}
	return strings.Join(urls, ",")
}

// logStoreFor returns the address of the log store that a request is for, or "".
func logStoreFor(r *http.Request) string {
	bucket, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if !strings.HasSuffix(bucket, "--x-s3") {
		return ""
	}
	logStores.Lock()
	defer logStores.Unlock()
	return logStores.all[slices.IndexFunc(logStores.all, func(s *logStore) bool { return s.bucket == bucket })].addr
}

// watchesLogStore is true of the requests by which even an idle node learns that a log store is failing.
func watchesLogStore(r *http.Request) bool {
	return logStoreFor(r) != "" && r.Method == "GET" && (strings.Contains(r.URL.Path, "/marker/") || r.URL.Query().Has("session"))
}

func (s *logStore) get(path string) string {
	r, err := web.Get("http://" + s.addr + path)
	if err != nil {
		return ""
	}
	defer r.Body.Close()
	body, _ := io.ReadAll(r.Body)
	return string(body)
}

func (s *logStore) set(faults string) { patchStore(s.addr, faults) }

// empty returns a function that reports whether the store has since been given a new marker.
func (s *logStore) empty() (marked func() bool) {
	r, err := http.Post("http://"+s.addr+"/_simstore/empty", "", nil)
	must(err)
	r.Body.Close()
	return func() bool {
		markers, _ := os.ReadDir(the.dir + "/" + s.name + "/objects/" + s.bucket + "/marker")
		return len(markers) > 0
	}
}

func (f nemesis) strikeLogStores(kind string, n *node, e *Entry) {
	used, at := usedLogStores(), f.IntN(3)
	one, other, marked := used[at], used[(at+1)%3], func() bool { return true }
	cut := func(s *logStore) {
		s.set(`{"outage": "` + []string{"refuse", "black-hole", "one-way", "no-reads", "no-writes"}[f.IntN(5)] + `"}`)
	}
	goesOn := func(nodes ...int) {
		if *overlap == 1 {
			recovers("the start of "+kind, watched(), nodes...)
		}
	}
	switch kind {
	case "cut-log-store", "cut-two-log-stores": // commits must go on while it lasts
		cut(one)
		if kind == "cut-two-log-stores" {
			cut(other)
		}
		f.wait(2, 6)
		if kind == "cut-log-store" {
			goesOn(0, 1, 2)
		} else if *overlap == 1 { // a database that has to be opened may need a log that a dead node left there
			recovers("the start of "+kind, []string{"main", "piped", databases[2], work}, 0, 1, 2)
		}
		f.wait(1, 6)
		one.set(`{"outage": ""}`)
		other.set(`{"outage": ""}`)
	case "main-outage":
		patchStore(f.storeAddr, `{"outage": "`+f.way()+`"}`)
		f.wait(3, []float64{8, 15, 40}[f.IntN(3)])
		patchStore(f.storeAddr, `{"outage": ""}`)
	case "empty-log-store":
		marked = one.empty()
		if f.IntN(2) == 0 {
			f.wait(0, 1)
			n.end(syscall.SIGKILL)
			f.wait(0, 4)
			f.revive(n)
		}
	case "forget-seals": // the successor seals two stores, of which one is then emptied, so that two take the old owner's segments
		sealed := used[(at+2)%3]
		n.signal(syscall.SIGSTOP)
		other.set(`{"outage": "refuse"}`)
		f.wait(6, 12)
		marked = one.empty()
		other.set(`{"outage": ""}`)
		sealed.set(`{"client-outages": {"` + n.name + `": "black-hole"}}`)
		n.signal(syscall.SIGCONT)
		f.wait(1, 2)
		sealed.set(`{"client-outages": {"` + n.name + `": null}}`)
	case "lose-log-store", "lose-zone":
		fresh := f.startLogStore()
		logStores.Lock()
		logStores.inUse[at] = fresh
		logStores.Unlock()
		one.set(`{"outage": "` + []string{"refuse", "black-hole"}[f.IntN(2)] + `"}`)
		one.empty()
		if kind == "lose-zone" {
			n.end(syscall.SIGKILL)
			goesOn(e.Node%3, (e.Node+1)%3)
			f.revive(n)
		} else {
			goesOn(0, 1, 2)
		}
		chooseLogStores(logStoreList())
	case "give-up-log-stores":
		chooseLogStores("none")
		f.wait(1, 8)
		chooseLogStores(logStoreList())
	}
	awaitLogStores("the log stores are sound again", func() bool { return marked() && soundLogStores() })
}

func chooseLogStores(list string) {
	try := 0
	awaitLogStores("the log stores can be changed", func() bool {
		try++
		_, err := once(try%3, "", "CALL varve.set_log_stores('"+list+"')")
		return err == nil
	})
}

func soundLogStores() bool {
	var said struct {
		Stores      []json.RawMessage
		StillNeeded []string `json:"still_needed"`
	}
	for i := range the.nodes {
		if text, err := once(i, "", "CALL varve.log_stores()"); err == nil && json.Unmarshal([]byte(text), &said) == nil {
			return len(said.Stores) == 3 && len(said.StillNeeded) == 0 && !strings.Contains(text, `"failure"`)
		}
	}
	return false
}

func awaitLogStores(rule string, done func() bool) {
	start := time.Now()
	for !done() {
		if time.Since(start) > 2*time.Minute {
			observe(rule, "after two minutes", "false", "true")
			return
		}
		time.Sleep(time.Second)
	}
	observe(rule, "", "true", "true")
}

// checkLogStores requires the quick log to have been used, or the run would prove nothing of it.
func checkLogStores() {
	var segments int
	for _, s := range logStores.all {
		var stats struct {
			ByKind map[string]struct{ Puts int } `json:"by_kind"`
		}
		must(json.Unmarshal([]byte(s.get("/_simstore/stats")), &stats))
		segments += stats.ByKind["slot"].Puts
		checkOverwrites(s.name, s.addr)
	}
	observe("commits go to the log stores", fmt.Sprint(segments, " writes"), fmt.Sprint(segments > 1000), "true")
}
