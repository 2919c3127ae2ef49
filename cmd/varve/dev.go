//go:build !release

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/lab/localcluster"
	"github.com/varvedb/varve/internal/lab/simstore"
)

type devOptions struct {
	dir, latency, nodeProgram string
	port, nodes               int
	zoneDelay                 time.Duration
	quickLog                  bool
	serveFlags                []string
}

func newDevCommand() *cobra.Command {
	var options devOptions
	cmd := &cobra.Command{
		Use:   "dev [-- SERVE_FLAG...]",
		Short: "Run a simulated store, etcd and a cluster on this machine",
		Long: `Run a simulated store, etcd and a cluster of nodes on this machine, each as its own process.

The store is as slow as S3, and keeps its data in --dir between runs. Kill or pause any node, or
etcd, to see the rest carry on. Ctrl-C stops everything cleanly.

With --quick-log, the log goes to three more stores, which answer in 5 ms. Any one of them may be
killed too.

With --zone-delay, each node is in a zone of its own, and its peers are that far away. Flags after
"--" go to each node's "varve serve".`,
		Example: `  varve dev
  varve dev --quick-log
  varve dev --dir /tmp/varve --port 3307 --latency 0
  varve dev --zone-delay 1.5ms -- --memory 4GiB`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && cmd.ArgsLenAtDash() != 0 {
				return usageError(`unexpected argument %q; flags for the nodes go after "--"`, args[0])
			}
			options.serveFlags = args
			if err := runDev(cmd.Context(), cmd.OutOrStdout(), options); !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.dir, "dir", ".varve", "`directory` of the store, the cache and the logs")
	flags.IntVar(&options.port, "port", 3306, "the first node's port for MySQL clients, and the others follow; 0 picks free ones")
	flags.IntVar(&options.nodes, "nodes", 3, "how many nodes")
	flags.StringVar(&options.latency, "latency", "50ms-200ms", "`delay` of each request to the store")
	// Off by default, as serve's --log-stores is.
	flags.BoolVar(&options.quickLog, "quick-log", false, "run three log stores, whose median is 5 ms and p99 10 ms, and commit to them")
	// It gains nothing, and is off because a trial needs no delay. Turn it on to measure, since loopback hides every trip between nodes. Journal: three-zones.md.
	flags.DurationVar(&options.zoneDelay, "zone-delay", 0, "round trip between any two nodes, such as 1.5ms")
	flags.StringVar(&options.nodeProgram, "node-program", "", "`path` of another build of varve, to run as the nodes")
	return cmd
}

func runDev(ctx context.Context, out io.Writer, options devOptions) error {
	if options.nodes < 1 {
		return usageError("--nodes must be at least 1")
	} else if options.zoneDelay < 0 {
		return usageError("--zone-delay cannot be negative")
	}
	if err := new(simstore.Delay).UnmarshalText([]byte(options.latency)); err != nil {
		return usageError("--latency: %w", err)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	r, err := localcluster.Start(ctx, self, options.dir, "--latency", options.latency)
	if err != nil {
		return err
	}
	defer r.Close()
	fmt.Fprintf(out, "store  pid %-7d %s\n", r.Store.PID(), r.Endpoint)

	if options.quickLog || r.HasLogStore(1) { // those of an earlier run may hold its last commits
		logStores, err := r.StartLogStores(ctx)
		if err != nil {
			return err
		}
		for _, store := range logStores {
			fmt.Fprintf(out, "%-6s pid %-7d %s\n", store.Name, store.PID(), store.Endpoint)
		}
		if options.quickLog {
			options.serveFlags = append([]string{"--log-stores", logStores.String()}, options.serveFlags...)
		}
	}

	os.RemoveAll(r.Path("etcd")) // it would only list the last run's nodes
	etcd, err := r.StartEtcd(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "etcd   pid %-7d %s\n", etcd.PID(), etcd.URL)

	var zones *devZones
	if options.zoneDelay > 0 {
		if zones, err = startDevZones(options.nodes, options.zoneDelay); err != nil {
			return err
		}
		defer zones.close()
		fmt.Fprintf(out, "zones  pid %-7d http://%s\n", os.Getpid(), zones.counters.Addr())
	}

	nodes, err := startNodes(ctx, r, etcd, zones, options)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		fmt.Fprintf(out, "%-6s pid %-7d %s  http://%s\n", node.Name, node.PID(), node.MySQL, node.HTTP)
	}
	password := ""
	if os.Getenv(rootPasswordVariable) != "" {
		password = " -p"
	}
	host, port, _ := net.SplitHostPort(nodes[0].MySQL)
	fmt.Fprintf(out, "\nConnect with:  mysql -h %s -P %s -u root%s\nStatus page:   http://%s\nData and logs are in %s. Ctrl-C stops.\n",
		host, port, password, nodes[0].HTTP, options.dir)
	return watchDev(ctx, out, r, etcd, nodes)
}

func startNodes(ctx context.Context, r *localcluster.Rig, etcd *localcluster.Etcd, zones *devZones, options devOptions) ([]*localcluster.Node, error) {
	nodes := make([]*localcluster.Node, options.nodes)
	group, ctx := errgroup.WithContext(ctx)
	for i := range nodes {
		name, port := fmt.Sprint("node", i+1), 0
		if options.port != 0 {
			port = options.port + i
		}
		flags := append(etcd.Join(name), "--listen", fmt.Sprint("127.0.0.1:", port))
		if zones != nil {
			flags = append(flags, zones.flags(i)...)
		}
		r.UseBuild(name, options.nodeProgram)
		group.Go(func() (err error) {
			nodes[i], err = r.StartNode(ctx, name, slices.Concat(flags, options.serveFlags)...)
			return err
		})
	}
	return nodes, group.Wait()
}

// watchDev carries on when etcd or a node is killed, since that is worth trying.
func watchDev(ctx context.Context, out io.Writer, r *localcluster.Rig, etcd *localcluster.Etcd, nodes []*localcluster.Node) error {
	ended := make(chan *localcluster.Process, len(nodes)+1)
	watch := func(p *localcluster.Process) {
		<-p.Exited()
		ended <- p
	}
	go watch(etcd.Process)
	for _, node := range nodes {
		go watch(node.Process)
	}
	for left := len(nodes); ; {
		select {
		case <-ctx.Done():
			var stopping sync.WaitGroup // together, or each would hand its databases to the next
			for _, node := range nodes {
				stopping.Go(node.Stop)
			}
			stopping.Wait()
			return nil
		case <-r.Store.Exited():
			return r.Store.Failure()
		case p := <-ended:
			if p != etcd.Process {
				left--
			}
			if left == 0 {
				return p.Failure()
			}
			fmt.Fprintf(out, "%s has ended; its log is %s\n", p.Name, p.Log)
		}
	}
}
