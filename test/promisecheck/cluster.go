package main

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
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

const password = "promise-root"

// A process is one program that the checker started, and may start again.
type process struct {
	name     string
	args     []string
	mu       sync.Mutex
	cmd      *exec.Cmd
	done     chan struct{}
	expected *atomic.Bool
}

type node struct {
	process
	sql, http, cache string
	peers, etcd      *proxy
	gateway          *gateway
}

type cluster struct {
	dir, storeAddr string
	operator       *gateway // for commands, which may need the log stores too
	store, etcd    process
	nodes          [3]*node
}

var nextPort int

func freeAddr() string {
	for {
		port := 0
		if *firstPort != 0 {
			port = *firstPort + nextPort
			nextPort++
		}
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			l.Close()
			return l.Addr().String()
		}
	}
}

func (c *cluster) command(key string, args ...string) *exec.Cmd {
	cmd := exec.Command(os.Getenv("VARVE"), args...)
	cmd.Env = []string{"AWS_ENDPOINT_URL=http://" + c.operator.addr, "AWS_ACCESS_KEY_ID=" + key, "AWS_SECRET_ACCESS_KEY=x",
		"VARVE_ROOT_PASSWORD=" + password, "VARVE_CLUSTER_SECRET=promise-check-0123456789abcdef", "GOMAXPROCS=4", "HOME=" + c.dir}
	for _, name := range []string{"STORAGE_EMULATOR_HOST", "AZURE_STORAGE_CONNECTION_STRING"} { // for -store
		cmd.Env = append(cmd.Env, name+"="+os.Getenv(name))
	}
	for _, n := range c.nodes {
		if n.name == key {
			cmd.Env = append(cmd.Env, "AWS_ENDPOINT_URL=http://"+n.gateway.addr)
		}
	}
	return cmd
}

func (c *cluster) start(p *process) {
	out, err := os.OpenFile(filepath.Join(c.dir, p.name+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	must(err)
	cmd := c.command(p.name, p.args...)
	cmd.Path, cmd.Stdout, cmd.Stderr = p.program(), out, out
	if *fileStore && strings.HasPrefix(p.name, "node") {
		c.trace(cmd)
	}
	must(cmd.Start())
	save(&Entry{Type: "start", Kind: p.name, Start: now(), Got: cmd.Path})
	done, expected := make(chan struct{}), new(atomic.Bool)
	p.mu.Lock()
	p.cmd, p.done, p.expected = cmd, done, expected
	p.mu.Unlock()
	go func() {
		err := cmd.Wait()
		out.Close()
		if !expected.Load() {
			observe("no crash", p.name, fmt.Sprint("ended by itself: ", err), "running")
		}
		close(done)
	}()
}

func (p *process) signal(s syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd != nil {
		p.cmd.Process.Signal(s)
	}
}

func (p *process) pid() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd == nil {
		return 0
	}
	return p.cmd.Process.Pid
}

func (p *process) end(s syscall.Signal) {
	if p.pid() == 0 {
		return
	}
	p.checkMemory()
	p.expected.Store(true)
	p.signal(s)
	defer time.AfterFunc(25*time.Second, keepStacks).Stop()
	select {
	case <-p.done:
	case <-time.After(90 * time.Second):
		observe("SIGTERM ends a node in 90 s", p.name, "still running", "ended")
		p.signal(syscall.SIGQUIT)
		<-p.done
	}
}

func newCluster(dir string) *cluster {
	c := &cluster{dir: dir, storeAddr: freeAddr()}
	c.operator = newGateway(c.storeAddr)
	etcdAddr := freeAddr()
	c.store.name, c.store.args = "store", []string{"simstore", "--listen", c.storeAddr, "--dir", dir + "/store", "--seed", fmt.Sprint(*seed)}
	c.etcd.name, c.etcd.args = "etcd", []string{"etcd", "--listen", etcdAddr, "--dir", dir + "/etcd"}
	for i := range c.nodes {
		name, peer := fmt.Sprint("node", i+1), freeAddr()
		n := &node{sql: freeAddr(), http: freeAddr(), cache: cmp.Or(*cacheRoot, dir) + "/" + name, peers: newProxy(peer, c.caller), etcd: newProxy(etcdAddr, func(net.Conn) int { return stranger })}
		n.name, n.gateway = name, newGateway(c.storeAddr)
		n.args = append([]string{"serve", "--store", c.storeURL(), "--name", name, "--listen", n.sql, "--http", n.http,
			"--cache-dir", n.cache, "--cache-size", *cacheSize, "--memory", *memory, "--spill-size", "1GiB", "--idle-after", "8s",
			"--retention", retention.String(), "--clock-file", n.cache + ".clock",
			"--etcd", "http://" + n.etcd.addr, "--peer-listen", peer, "--peer-advertise", n.peers.addr}, strings.Fields(*serveFlags)...)
		at := slices.Index(n.args, "--etcd")
		if *spares {
			n.args = slices.Delete(n.args, at, at+6)
		}
		c.nodes[i] = n
	}
	return c
}

func (c *cluster) startNodes() {
	c.start(&c.etcd)
	for _, n := range c.nodes {
		c.start(&n.process)
	}
}

// destroy kills every node and etcd, and deletes their disks.
func (c *cluster) destroy() {
	for _, n := range c.nodes {
		if n.pid() != 0 {
			n.checkMemory()
			n.expected.Store(true)
			n.signal(syscall.SIGKILL)
		}
	}
	for _, n := range c.nodes {
		n.end(syscall.SIGKILL)
		os.RemoveAll(n.cache)
	}
	c.etcd.end(syscall.SIGKILL)
	os.RemoveAll(c.dir + "/etcd")
}

var web = http.Client{Timeout: 2 * time.Second}

func (n *node) answers(path string) bool {
	r, err := web.Get("http://" + n.http + path)
	if err != nil {
		return false
	}
	r.Body.Close()
	return r.StatusCode == 200
}

// owner returns the node that says it owns db, or -1.
func (c *cluster) owner(db string, except int) int {
	for i, n := range c.nodes {
		if i != except && n.answers("/readyz/"+db) {
			return i
		}
	}
	return -1
}

// setStore changes the faults of the store, and of any log stores.
func (c *cluster) setStore(json string) {
	patchStore(c.storeAddr, json)
	for _, s := range usedLogStores() {
		s.set(json)
	}
}

func patchStore(addr, json string) {
	req, _ := http.NewRequest("PATCH", "http://"+addr+"/_simstore/faults", strings.NewReader(json))
	r, err := http.DefaultClient.Do(req)
	must(err)
	defer r.Body.Close()
	body, _ := io.ReadAll(r.Body)
	if r.StatusCode != 200 {
		must(fmt.Errorf("the store refused %s: %s", json, body))
	}
}

// caller finds which node opened a connection, so that a partition can depend on who is calling.
func (c *cluster) caller(conn net.Conn) int {
	table, _ := os.ReadFile("/proc/net/tcp")
	pair := fmt.Sprintf("0100007F:%04X 0100007F:%04X", conn.RemoteAddr().(*net.TCPAddr).Port, conn.LocalAddr().(*net.TCPAddr).Port)
	at := bytes.Index(table, []byte(pair))
	if at < 0 {
		return stranger
	}
	socket := "socket:[" + strings.Fields(string(table[at:min(at+140, len(table))]))[8] + "]"
	for i, n := range c.nodes {
		fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.pid()))
		for _, fd := range fds {
			if link, _ := os.Readlink(fd); link == socket {
				return i
			}
		}
	}
	return stranger
}

const stranger = 3

// The ways in which a proxy treats a caller.
const (
	pass        = iota
	reset       // connections are closed
	hold        // bytes wait, and arrive when the fault ends
	holdReplies // only those towards the caller wait
)

type proxy struct {
	addr string
	mode [4]atomic.Int32
}

func newProxy(target string, caller func(net.Conn) int) *proxy {
	p := &proxy{addr: freeAddr()}
	l, err := net.Listen("tcp", p.addr)
	must(err)
	go func() {
		for {
			if in, err := l.Accept(); err == nil {
				go p.serve(in, target, caller)
			}
		}
	}()
	return p
}

func (p *proxy) serve(in net.Conn, target string, caller func(net.Conn) int) {
	defer in.Close()
	// To find the caller can take seconds on a busy machine, so bytes wait for that only while some caller is cut off.
	who := sync.OnceValue(func() int { return caller(in) })
	mode := func() int32 {
		for i := range p.mode {
			if p.mode[i].Load() != p.mode[stranger].Load() {
				return p.mode[who()].Load()
			}
		}
		return p.mode[stranger].Load()
	}
	out, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer out.Close()
	done := make(chan bool, 2)
	pump := func(to, from net.Conn, reply bool) {
		defer func() { done <- true }()
		buf := make([]byte, 64<<10)
		for {
			n, err := from.Read(buf)
			for m := mode(); m == hold || m == holdReplies && reply; m = mode() {
				time.Sleep(20 * time.Millisecond)
			}
			if mode() == reset {
				return
			}
			if _, werr := to.Write(buf[:n]); werr != nil || err != nil {
				return
			}
		}
	}
	go pump(out, in, false)
	go pump(in, out, true)
	<-done
}

func (p *proxy) setAll(mode int32) {
	for i := range p.mode {
		p.mode[i].Store(mode)
	}
}
