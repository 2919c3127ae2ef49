// Package localcluster runs a simulated store and nodes on this machine, each as its own
// process, for varve dev and for tests that kill and pause them.
package localcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
)

// What simstore, etcd and serve print when they are ready.
var (
	storeReady = regexp.MustCompile(`^simstore: listening on (\S+)`)
	etcdReady  = regexp.MustCompile(`^etcd: listening on (\S+)`)
	nodeReady  = regexp.MustCompile(`^varve: serving MySQL on (\S+) and HTTP on (\S+)`)
)

// Rig is a store and the processes around it. It is safe for concurrent use.
type Rig struct {
	Store    *Process
	Endpoint string // of the store, and of its controls
	StoreURL string // for --store

	binary, dir string

	mu        sync.Mutex
	secrets   [2]string // see UseSecrets
	variables []string
	started   []*Process
	builds    map[string]string   // see UseBuild
	logs      map[string]*os.File // see DivertLog
}

// Start runs a store with the varve program at binary. Data and logs go in dir,
// where a later rig will find them again.
func Start(ctx context.Context, binary, dir string, storeFlags ...string) (r *Rig, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	r = &Rig{binary: binary, dir: dir, builds: map[string]string{}, logs: map[string]*os.File{}, secrets: [2]string{cmp.Or(os.Getenv("VARVE_CLUSTER_SECRET"), rand.Text())}}
	earlier, _ := os.ReadDir(r.Path("store"))
	args := append([]string{"simstore", "--listen", "127.0.0.1:0", "--dir", r.Path("store")}, storeFlags...)
	if r.Store, err = r.StartProcess(ctx, "store", storeReady, args...); err != nil {
		return nil, err
	}
	r.Endpoint = r.Store.Said[0]
	r.StoreURL = "s3://varve/dev?region=us-east-1&endpoint=" + r.Endpoint
	if len(earlier) > 0 {
		// The store has a new port. This fails if no node has served it; after any other failure, the nodes say what is wrong.
		r.Command("operator", "adopt", "--no-node-remains", "--store", r.StoreURL).Run()
	}
	return r, nil
}

// Path returns the place of a file in the rig's directory.
func (r *Rig) Path(name string) string { return filepath.Join(r.dir, name) }

// UseBuild has later runs under a name use another build of the program, or with "" the rig's own.
func (r *Rig) UseBuild(name, binary string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.builds[name] = binary
}

// UseSecrets gives later runs a cluster secret, and another that they also accept unless it is empty.
func (r *Rig) UseSecrets(secret, also string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.secrets = [2]string{secret, also}
}

// UseVariable gives later runs an environment variable, as NAME=VALUE.
func (r *Rig) UseVariable(variable string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.variables = append(r.variables, variable)
}

// DivertLog has later runs under a name write their standard error to a file, or with nil to their log.
func (r *Rig) DivertLog(name string, to *os.File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.logs[name] = to
}

// Command prepares a run of the program. The store will know it by name, which
// is how an outage picks its victim.
func (r *Rig) Command(name string, args ...string) *exec.Cmd {
	r.mu.Lock()
	binary, secrets, environment := cmp.Or(r.builds[name], r.binary), r.secrets, append(os.Environ(), r.variables...)
	r.mu.Unlock()
	cmd := exec.Command(binary, args...)
	cmd.Env = append(environment, "AWS_ACCESS_KEY_ID="+name, "AWS_SECRET_ACCESS_KEY=dev", "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
		"VARVE_CLUSTER_SECRET="+secrets[0], "VARVE_CLUSTER_SECRET_ALSO="+secrets[1])
	return cmd
}

// StartProcess runs the program, and returns when its first line has matched ready.
func (r *Rig) StartProcess(ctx context.Context, name string, ready *regexp.Regexp, args ...string) (*Process, error) {
	p := &Process{Name: name, Log: r.Path(name + ".log"), cmd: r.Command(name, args...)}
	r.mu.Lock()
	diverted := r.logs[name]
	r.mu.Unlock()
	if err := p.start(ctx, ready, diverted); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.started = append(r.started, p)
	return p, nil
}

// Etcd is a run of varve etcd.
type Etcd struct {
	*Process
	URL, Dir string
}

// StartEtcd returns when etcd answers on address, with the data of any earlier run.
func (r *Rig) StartEtcd(ctx context.Context, address string) (*Etcd, error) {
	p, err := r.StartProcess(ctx, "etcd", etcdReady, "etcd", "--listen", address, "--dir", r.Path("etcd"))
	if err != nil {
		return nil, err
	}
	return &Etcd{Process: p, URL: p.Said[0], Dir: r.Path("etcd")}, nil
}

// Join returns the flags that make a node a member of the cluster.
func (e *Etcd) Join(name string) []string {
	return []string{"--etcd", e.URL, "--name", name, "--peer-listen", "127.0.0.1:0"}
}

// Node is a run of varve serve.
type Node struct {
	*Process
	MySQL, HTTP string // HOST:PORT
	CacheDir    string
}

// StartNode returns when the node serves. It has free ports and the cache of any
// earlier node of that name, unless flags say otherwise.
func (r *Rig) StartNode(ctx context.Context, name string, flags ...string) (*Node, error) {
	args := append([]string{"serve", "--store", r.StoreURL, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0",
		"--cache-dir", r.Path(name), "--cache-size", "4GiB"}, flags...)
	p, err := r.StartProcess(ctx, name, nodeReady, args...)
	if err != nil {
		return nil, err
	}
	return &Node{Process: p, MySQL: p.Said[0], HTTP: p.Said[1], CacheDir: r.Path(name)}, nil
}

// Close stops every process cleanly, the newest first.
func (r *Rig) Close() { r.each((*Process).Stop) }

// Kill ends every process at once.
func (r *Rig) Kill() { r.each((*Process).Kill) }

func (r *Rig) each(end func(*Process)) {
	r.mu.Lock()
	started := slices.Clone(r.started)
	r.mu.Unlock()
	for _, p := range slices.Backward(started) {
		end(p)
	}
}
