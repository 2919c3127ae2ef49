package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/varvedb/varve/internal/base/certificate"
	"github.com/varvedb/varve/internal/cluster"
	"github.com/varvedb/varve/internal/cluster/nameserver"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/server"
)

const (
	clusterSecretVariable = "VARVE_CLUSTER_SECRET"
	// Gain: the cluster's secret can be changed one node at a time.
	// Off because whoever has this secret can act as any account too.
	// Turn it on only while the secret is being changed.
	// Journal: journal/running-it.md.
	alsoSecretVariable   = "VARVE_CLUSTER_SECRET_ALSO"
	etcdPasswordVariable = "VARVE_ETCD_PASSWORD"
)

var zoneName = regexp.MustCompile(`^[\w.-]{0,63}$`)

// clusterOptions are the flags of serve that make a node one of a cluster.
type clusterOptions struct {
	server.ClusterConfig
	etcdCA, etcdCert, etcdKey string
	dnsDomain                 string
	allowWeakSecret           bool
}

func (o *clusterOptions) addFlags(flags *pflag.FlagSet) {
	// Gain: several nodes serve at once, and fail over sooner. On a rough store, commits went on 3.3-4.1 s after the
	// owner was paused, against 5.7-6.8 s for two nodes without etcd (ten runs each, on an earlier build and a busy
	// machine: docs/performance.md).
	// Off because it needs an etcd and a shared secret, and one node needs neither.
	// Turn it on when the databases outgrow one node, or those seconds matter.
	// Journal: journal/placement.md, and journal/rough-takeovers.md for failover with and without etcd.
	flags.StringSliceVar(&o.Etcd.Endpoints, "etcd", nil, "`URLs` of etcd, to join a cluster; needs $"+clusterSecretVariable)
	flags.StringVar(&o.PeerListen, "peer-listen", "127.0.0.1:7306", "`address` for the cluster's other nodes")
	flags.StringVar(&o.PeerAddress, "peer-advertise", "", "`address` at which they find it (default: that of --peer-listen)")
	flags.StringVar(&o.Name, "name", "", "`name` of this node, the same after a restart (default: its peer address)")
	// Gain: no standby is lost with its owner. In a simulation of three zones without it, a third were.
	// Off because a node cannot tell by itself which others share its power or its network.
	// Turn it on, on every node, when the cluster spans zones or racks.
	// Journal: journal/placement-by-capacity.md.
	flags.StringVar(&o.Zone, "zone", "", "`name` of this node's zone or rack; standbys go in another, and room is kept for the loss of one")
	// Gain: the witness that a read waits for is in this node's own zone, which saves one to two round trips between zones.
	// Off because two virtual machines cannot tell whether they share a host, and so would be frozen together.
	// Turn it on, on every node, if a zone has several nodes and you know their hosts.
	// Journal: journal/no-wait-for-a-witness-under-a-lock.md.
	flags.StringVar(&o.PhysicalHost, "physical-host", "", "`name` of the hardware that this node runs on; a peer of its zone on another can then be its witness")
	// Gain: with this flag and the next two, clients reach their database's owner, where a commit takes about
	// two thirds of the CPU of a forwarded one.
	// Off because it needs a domain that the clients' resolver sends here, and an address of the balancer for each node.
	// Turn it on when forwarding takes much of a cluster's CPU.
	// Journal: journal/cost-of-forwarding.md.
	flags.StringVar(&o.DNS.Listen, "dns-listen", "", "`address` at which to answer DNS for DATABASE.DOMAIN, with the owner's --dns-address")
	flags.StringVar(&o.dnsDomain, "dns-domain", "", "that `domain`, such as db.example.com")
	flags.TextVar(&o.DNS.Address, "dns-address", netip.Addr{}, "`IP` for this node's databases in DNS: one at which the balancer prefers this node")
	flags.Int64Var(&o.LinkMbits, "link-speed", server.DefaultLinkMbits, "`Mbit/s` of this node's network, for placing databases")
	flags.DurationVar(&o.FailureTimeout, "patience", cluster.DefaultFailureTimeout, "how long a node, or the store, may be silent before a failover")
	// Gain: a cluster that has a weak secret can be upgraded without stopping every node. Not measured.
	// Off because whoever reaches the peer port can test guesses offline, and the secret lets them act as any account.
	// Turn it on only for such a cluster, until its secret can be changed.
	// Journal: none; see docs/security.md.
	flags.BoolVar(&o.allowWeakSecret, "allow-weak-secret", false, "join a cluster whose secret is too short, until that has been changed")
	flags.StringVar(&o.Etcd.Prefix, "etcd-prefix", "/varve", "`prefix` of the cluster's keys; each store needs its own")
	// Gain: with this flag and the next three, a node can use an etcd that wants a login or a client certificate, or
	// whose own certificate is from a private authority. Not measured.
	// Off because the names and files depend on how etcd was set up.
	// Turn it on when etcd is secured in those ways, as it should be if others can reach it.
	// Journal: none; see docs/cluster.md.
	flags.StringVar(&o.Etcd.User, "etcd-user", "", "`user` to log in to etcd as, with $"+etcdPasswordVariable)
	flags.StringVar(&o.etcdCA, "etcd-ca", "", "PEM `file` of the authorities that sign etcd's certificate")
	flags.StringVar(&o.etcdCert, "etcd-cert", "", "PEM `file` of a certificate to show etcd")
	flags.StringVar(&o.etcdKey, "etcd-key", "", "PEM `file` of its private key")
}

func (o clusterOptions) load(pairs *keyPairs) (cfg server.ClusterConfig, err error) {
	cfg = o.ClusterConfig
	cfg.Secret, cfg.Etcd.Password = os.Getenv(clusterSecretVariable), os.Getenv(etcdPasswordVariable)
	cfg.AlsoSecret = os.Getenv(alsoSecretVariable)
	if cfg.DNS.Domain, err = o.loadDomain(); err != nil {
		return cfg, err
	}
	switch weakness := cmp.Or(checkSecret(clusterSecretVariable, cfg.Secret), checkSecret(alsoSecretVariable, cfg.AlsoSecret)); {
	case len(cfg.Etcd.Endpoints) == 0:
		return cfg, nil
	case cfg.Secret == "":
		return cfg, usageError("--etcd needs " + clusterSecretVariable + ", the same long random text on every node")
	case weakness != nil && !o.allowWeakSecret:
		return cfg, weakness
	case cfg.FailureTimeout <= 0:
		return cfg, usageError("--patience must be positive")
	case !zoneName.MatchString(cfg.Zone):
		return cfg, usageError("--zone takes up to 63 letters, digits, dots, hyphens and underscores")
	case !zoneName.MatchString(cfg.PhysicalHost):
		return cfg, usageError("--physical-host takes up to 63 letters, digits, dots, hyphens and underscores")
	case cfg.LinkMbits < 1 || cfg.LinkMbits > 1e7:
		return cfg, usageError("--link-speed must be from 1 to 10000000")
	}
	cfg.Etcd.TLS, err = o.loadEtcdTLS(pairs)
	return cfg, err
}

// loadEtcdTLS refuses what etcd's client would silently send in clear. That goes by the first address alone.
func (o clusterOptions) loadEtcdTLS(pairs *keyPairs) (config *tls.Config, err error) {
	given := o.etcdCA != "" || o.etcdCert != "" || o.etcdKey != ""
	wanted, inClear := given, false
	for _, address := range o.Etcd.Endpoints {
		scheme, _, _ := strings.Cut(strings.ToLower(address), ":")
		secure := scheme == "https" || scheme == "unixs"
		wanted, inClear = wanted || secure, inClear || scheme == "http" || !secure && !given
	}
	if wanted && inClear {
		return nil, usageError("to reach etcd with TLS, give --etcd https:// for every address")
	} else if !given {
		return nil, nil
	}
	config = new(tls.Config)
	if o.etcdCA != "" {
		if config.RootCAs, err = certificate.LoadAuthorities(o.etcdCA); err != nil {
			return nil, err
		}
	}
	if o.etcdCert != "" || o.etcdKey != "" {
		pair, err := pairs.load("etcd", o.etcdCert, o.etcdKey)
		if err != nil {
			return nil, fmt.Errorf("--etcd-cert and --etcd-key: %w", err)
		}
		config.GetClientCertificate = pair.forClient
	}
	return config, nil
}

func checkSecret(variable, secret string) error {
	if weakness := rpc.CheckSecret(secret); weakness != nil && secret != "" {
		return usageError("%s is too weak: %v. Make one with: openssl rand -hex 24. To join a cluster that already has this one, give --allow-weak-secret",
			variable, weakness)
	}
	return nil
}

func (o clusterOptions) loadDomain() (domain nameserver.Domain, err error) {
	switch {
	case o.DNS == server.DNSConfig{} && o.dnsDomain == "":
	case len(o.Etcd.Endpoints) == 0:
		return "", usageError("--dns-listen, --dns-domain and --dns-address need --etcd")
	case !o.DNS.Address.IsValid() || o.DNS.Address.IsUnspecified():
		return "", usageError("--dns-address must be an IP address that clients can connect to")
	case o.DNS.Listen != "":
		if domain, err = nameserver.ParseDomain(o.dnsDomain); err != nil {
			return "", usageError("--dns-domain: %w", err)
		}
	}
	return domain, nil
}

func newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move DB --to NODE",
		Short: "Move a database to another node",
		Long: `Move a database to another node, given by its name or address.

The target warms its cache while the owner goes on serving. Statements then wait for the handover,
and transactions that are open at that moment fail with an error that is safe to retry. The system
database is called mysql.`,
		Example: `  varve move photos --to node2`,
		Args:    cobra.ExactArgs(1),
	}
	to := requiredFlag(cmd, "to", "`node` to move it to")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		defer showProgress(cmd, func(context.Context) string { return *to + " is warming its cache and taking " + args[0] + " over" })()
		_, err := admin.call(cmd.Context(), "move", args[0], *to)
		return map[string]string{"database": args[0], "owner": *to}, args[0] + " is on " + *to, err
	})
}

func newDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain [NODE]",
		Short: "Move every database off a node, and give it no more",
		Long: `Move every database off a node, and give it no more until it restarts or --undo is given.

The node is given by its name or address, and is by default the one at --server. It goes on
forwarding its clients' statements. SIGTERM drains a node too, but waits less for caches to warm,
unless the node has --drain-on-stop.`,
		Example: `  varve drain node2
  varve drain node2 --undo`,
		Args: cobra.MaximumNArgs(1),
	}
	undo := cmd.Flags().Bool("undo", false, "let the node take databases again")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		procedure, state := "drain", "drained"
		if *undo {
			procedure, state = "undrain", "up"
		}
		defer showProgress(cmd, func(ctx context.Context) string { return describeDrains(ctx, admin) })()
		rows, err := admin.call(cmd.Context(), procedure, strings.Join(args, ""))
		if err != nil {
			return nil, "", err
		}
		node := rows[0]["node"]
		return map[string]string{"node": node, "state": state}, node + " is " + state, nil
	})
}

func newRemoveNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove-node NODE",
		Short: "Stop listing a node that has died and will not return",
		Long: `Stop listing a node that has died and will not return. Until then it is a warning in "varve status",
and red on the status page. Its databases moved when it died, so nothing else changes, and if it does
start again it joins as usual. A node that is stopped with SIGTERM leaves the list by itself.`,
		Example: "  varve remove-node node2",
		Args:    cobra.ExactArgs(1),
	}
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		rows, err := admin.call(cmd.Context(), "remove_node", args[0])
		if err != nil {
			return nil, "", err
		}
		return rows[0], rows[0]["node"] + " is removed", nil
	})
}

func describeDrains(ctx context.Context, admin adminOptions) string {
	nodes, _ := admin.call(ctx, "nodes")
	var left []string
	for _, n := range nodes {
		if n["state"] == "draining" && n["databases"] != "0" {
			left = append(left, fmt.Sprintf("databases left on %s: %s", n["name"], n["databases"]))
		}
	}
	return strings.Join(left, "; ")
}
