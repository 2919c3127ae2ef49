package server

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/server/metrics"
	"github.com/varvedb/varve/internal/sql/storage"
)

// startMonitor comes before the node serves, so that one that stands by has metrics too.
func (p *Process) startMonitor(mux *http.ServeMux, env *db.Env) {
	p.monitor = metrics.Start(metrics.Config{Env: env, Open: p.node.All, Names: p.databaseNames, NameRow: storage.NameRow, PolicyLags: p.backups.lags})
	p.onClose(p.monitor.Close)

	build := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "varve_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": version.String()},
	})
	build.Set(1)
	handler := func(mayName bool) http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(build, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector(),
			prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { p.collect(out, mayName) }))
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, MaxRequestsInFlight: 8})
	}
	// Names are for administrators. The figures are for anybody, and so also for a login that cannot be checked just now.
	named, unnamed := handler(true), handler(false)
	forAdmins := p.forAdmins(named, named, unnamed)
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		if _, _, given := r.BasicAuth(); given && p.ready.Load() {
			forAdmins.ServeHTTP(w, r)
		} else {
			unnamed.ServeHTTP(w, r)
		}
	})
}

func (p *Process) databaseNames() map[base.DatabaseID]string {
	names := map[base.DatabaseID]string{}
	if p.named.Load() {
		for _, d := range p.system.Last().WithSystem() {
			names[d.ID] = d.Name
		}
	}
	return names
}

func (p *Process) collect(out chan<- prometheus.Metric, mayName bool) {
	s, ready := metrics.NewSeries(out), p.ready.Load()
	p.monitor.Collect(s, mayName)
	p.collectReplicas(s)
	p.collectLogStores(s)
	s.Flag("ready", "Whether the node takes clients.", ready && !p.clockDisputed() && !p.store.NotAtomic())
	s.Flag("store_not_atomic", "Whether the node has stopped committing, because the store let two creates of one name win.", p.store.NotAtomic())
	s.Flag("etcd_lost", "Whether the node is in a cluster, but out of touch with etcd.", p.cluster != nil && !p.cluster.Directory.Current())
	s.Gauge("suspended_accounts", "Accounts of which some or all statements are refused, because they keep coinciding with the deaths of nodes.", float64(p.suspendedAccounts()))
	s.Gauge("nodes_down", "Nodes that have died, and have neither returned nor been removed, as this node sees it.", float64(p.nodesDown()))
	s.Gauge("witnesses", "Peers that this node asks for the time. With none, and without --trust-clock, each request waits for the store.", float64(clock.PanelOf(p.store.Clock()).Peers()))
	s.Gauge("open_databases", "Databases open on this node, the system database included.", float64(p.node.Len()))
	s.Gauge("memory_limit_bytes", "The node's --memory.", float64(p.cfg.MemoryBytes))
	s.Gauge("connections_limit", "The node's --max-connections.", float64(p.cfg.MaxConnections))
	if p.cfg.CertificateExpiries != nil {
		s.Times("certificate_expiry_timestamp_seconds", "When the certificate that the node shows to clients, or to etcd, expires.", "use", p.cfg.CertificateExpiries())
	}

	p.backups.collect(s)
	objects, bytes := p.lifecycleManager.Deleted()
	s.Counter("collected_objects_total", "Objects that the collector has deleted.", float64(objects))
	s.Counter("collected_bytes_total", "Bytes that the collector has deleted.", float64(bytes))
	s.Counter("collection_failures_total", "Rounds of the collector that failed.", float64(p.lifecycleManager.Failures()))
	if !ready {
		return // it may have no SQL yet
	}
	sql := p.engine.Stats()
	s.Counter("commits_total", "SQL transactions that wrote and were acknowledged.", float64(sql.Commits))
	s.Counter("restarts_total", "Times that a transaction was run again after a conflict.", float64(sql.Restarts))
	s.Counter("conflicts_total", "Conflicts and deadlocks that clients were told of.", float64(sql.Conflicts))
	queue := p.engine.Shares().Stats()
	s.Gauge("queued_statements", "Statements that are waiting for a processor.", float64(queue.Waiting))
	s.Counter("queued_seconds_total", "Time that statements waited for a processor before they had one.", queue.Waited.Seconds())
	s.Counter("overload_refusals_total", "New transactions that were refused because the node could not keep up.", float64(queue.Refused))
	s.Counter("plans_total", "Statements that were planned, having no cached plan.", float64(sql.Plans))
	s.Counter("login_failures_total", "Logins to SQL or to the status page that were refused for their name or password.", float64(p.logins.Failures()))
	s.Counter("slow_statements_total", "Statements that ran here, and outlasted their long_query_time.", float64(p.engine.Status()["Slow_queries"]))
	s.Gauge("connections", "Clients connected.", float64(p.server.Connections()))
}

func (p *Process) nodesDown() (down int) {
	for _, n := range p.statusWithAbsent().Nodes {
		if n.State == "down" {
			down++
		}
	}
	return down
}
