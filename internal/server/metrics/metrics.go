package metrics

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/txn"
)

// A database has series of its own while it is open and has lately been used or
// has work to do, and only so many have. The node's series count all of them.
const (
	maxLabelled = 200
	labelledFor = 10 * time.Minute
)

// Collect sends the node's metrics, and those of its busy databases. Unless it may name
// them, it calls each database by its ID, and says nothing of tables.
func (m *Monitor) Collect(s Series, mayName bool) {
	env := m.cfg.Env
	pages, traffic := env.Cache.Stats(), env.Cache.Traffic()
	s.store(env.Store.Stats())
	s.storeHealth(env.Store)
	s.sharedLogs(env)
	s.cacheTotals(pages, traffic)

	var names map[base.DatabaseID]string
	if mayName {
		names = m.cfg.Names()
	}
	var policyLags map[base.DatabaseID]time.Duration
	if m.cfg.PolicyLags != nil {
		policyLags = m.cfg.PolicyLags()
	}
	labelled := m.collectTotals(s, policyLags)
	s.prefix += "database_"
	for _, manager := range labelled {
		id := manager.DB().ID()
		s := s.with("database", strings.ToValidUTF8(cmp.Or(names[id], id.String()), "?"))
		s.database(manager, policyLags[id])
		s.hotRows(m.hotRowsOf(id), mayName)
		s.store(env.StoreFor(id).Stats())
		s.cache(pages.Databases[id], traffic[id])
	}
}

// collectTotals returns the databases that should have series of their own.
func (m *Monitor) collectTotals(s Series, policyLags map[base.DatabaseID]time.Duration) []*txn.Manager {
	type candidate struct {
		manager *txn.Manager
		commits uint64
	}
	var candidates []candidate
	var longestLag, longestBackupLag time.Duration
	for _, lag := range policyLags {
		longestBackupLag = max(longestBackupLag, lag)
	}
	recovering := 0
	m.mu.Lock()
	waits, replaced := m.waits, m.replaced
	for id, manager := range m.cfg.Open() {
		stats, c, used := manager.DB().Stats(), candidate{manager: manager}, true
		if w := m.databases[id]; w != nil {
			c.commits, used = w.timeline.Last(CostOver).Waits.Commits.Total(), time.Since(w.used) < labelledFor
		}
		longestLag = max(longestLag, stats.CheckpointLag)
		backupLag := max(manager.DB().BackupLag(), policyLags[id])
		longestBackupLag = max(longestBackupLag, backupLag)
		if manager.DB().Fetching() != nil {
			recovering++
		}
		if used || stats.CheckpointLag > 0 || backupLag > 0 || !stats.Warm {
			candidates = append(candidates, c)
		}
	}
	m.mu.Unlock()

	s.waits(waits)
	s.Gauge("checkpoint_lag_seconds", "The greatest checkpoint lag of any open database.", longestLag.Seconds())
	s.Gauge("backup_lag_seconds", "The greatest backup lag of any database that is open here, or that the backup policy has this node answer for.", longestBackupLag.Seconds())
	s.Gauge("recovering_databases", "Open databases that still need the backup that they were recovered from.", float64(recovering))
	s.Counter("replacements_total", "Times that another node took a database that was open here.", float64(replaced))
	s.Gauge("unlabelled_databases", "Busy databases that have no series of their own, there being too many.", float64(max(0, len(candidates)-maxLabelled)))
	slices.SortFunc(candidates, func(a, b candidate) int {
		first, second := a.manager.DB().ID(), b.manager.DB().ID()
		return cmp.Or(cmp.Compare(b.commits, a.commits), slices.Compare(first[:], second[:]))
	})
	var labelled []*txn.Manager
	for _, c := range candidates[:min(len(candidates), maxLabelled)] {
		labelled = append(labelled, c.manager)
	}
	return labelled
}

func (s Series) database(manager *txn.Manager, policyLag time.Duration) {
	s.waits(manager.Waits())
	t := manager.Stats()
	s.Counter("transactions_total", "Transactions begun, those that only read included.", float64(t.Begun))
	s.Counter("restarts_total", "Times that a transaction was run again after a conflict.", float64(t.Restarts))
	s.Counter("lock_waits_total", "Requests for locks that had to queue.", float64(t.Locks.Waits))
	s.Gauge("lock_waiters", "Requests for locks that are queueing now.", float64(t.Locks.Waiting))
	s.Counter("held_back_total", "Transactions that waited at a gate, because those already open on their rows were in each other's way.", float64(t.HeldBack))
	s.Counter("shed_total", "Transactions that were turned away from a hot row.", float64(t.Shed))
	s.Counter("predictions_total", "Pipelined rows that were handed on with a predicted value, before they were written.", float64(t.Predictions))
	s.Counter("deadlocks_total", "Deadlocks that were broken.", float64(t.Locks.Deadlocks))

	d := manager.DB().Stats()
	s.Gauge("pending_commits", "Commits that are in the log, but not yet in the store.", float64(d.Appended-min(d.Durable, d.Appended)))
	s.Gauge("commit_lead_seconds", "How far ahead commits are being dated, so that reads of busy rows need not wait. No commit is quicker.", d.Lead.Seconds())
	s.Counter("commits_dated_ahead_total", "Commits that were dated ahead.", float64(d.DatedAhead))
	s.Gauge("checkpoint_lag_seconds", "The age of the oldest commit that is in no checkpoint.", d.CheckpointLag.Seconds())
	s.Gauge("backup_lag_seconds", "The age of a backup that should be following, if it lacks the last commit.", max(manager.DB().BackupLag(), policyLag).Seconds())
	s.Gauge("memtable_bytes", "Memory held by commits that are in no checkpoint.", float64(d.MemtableBytes))
	s.Gauge("epoch", "Rises each time that the database is opened, on any node.", float64(d.Epoch))
	s.Flag("leased", "Whether the lease holds now. An idle database lets it lapse.", d.Leased)
	s.Flag("shared_log", "Whether it writes to its node's shared log now, and not to one of its own.", d.SharedLog)
	s.Flag("quick_log", "Whether its commits go to the log stores now.", d.QuickLog)
	s.Counter("shared_log_segments_total", "Its share, by bytes, of the segments of shared logs. The series of its store requests leave those out.", d.SharedSegments)
	s.Flag("warm", "Whether the last owner's working set has been loaded.", d.Warm)
	s.Gauge("warmed_bytes", "How much of it has been loaded so far, as stored.", float64(d.WarmedBytes))
}

func (s Series) store(stats objstore.Stats) {
	s.counters("store_requests_total", "Requests sent to the store, retries and hedges included.", "kind",
		map[string]int64{"create": stats.Creates, "get": stats.Gets, "list": stats.Lists, "delete": stats.Deletes})
	s.counters("store_bytes_total", "Bytes sent to and received from the store.", "direction",
		map[string]int64{"written": stats.BytesWritten, "read": stats.BytesRead})
	s.Counter("store_dollars_total", "What the requests cost at S3's prices.", stats.Dollars())
	s.Counter("store_raced_reads_total", "Extra copies of reads that a client was waiting for.", float64(stats.Raced))
	s.Counter("store_throttles_total", "Requests that the store told to slow down.", float64(stats.Throttles))
}

func (s Series) sharedLogs(env *db.Env) {
	stats := env.SharedLogStats()
	s.counters("shared_logs_total", "Shared logs that were started; closed by another node, to take a member; or replaced by this one.", "event",
		map[string]int64{"started": stats.Started, "lost": stats.Lost, "retired": stats.Retired})
	s.Counter("log_stores_stalls_total", "Times that too few log stores took commits, so that the node's databases went to the main store.", float64(stats.Stalled))
	s.Counter("shared_log_dollars_total", "What the requests of shared logs cost at S3's prices. The node's total includes it.", env.Store.For(sharedlog.Tenant).Stats().Dollars())
}

// LogStore sends the series of one of the cluster's log stores.
func (s Series) LogStore(url string, failing bool, stats objstore.Stats) {
	s = s.with("store", url)
	s.Flag("log_store_failing", "Whether the log store has stopped answering this node, or has lost its marker.", failing)
	s.counters("log_store_requests_total", "Requests sent to the log store.", "kind",
		map[string]int64{"create": stats.Creates, "get": stats.Gets, "list": stats.Lists, "delete": stats.Deletes})
	s.Counter("log_store_dollars_total", "What the requests and their bytes cost at the prices of S3 Express One Zone.", logstore.Dollars(stats))
}

func (s Series) storeHealth(store *objstore.Client) {
	stats := store.Stats()
	status := store.Clock().Status()
	s.Counter("store_retries_total", "Requests that were sent again after a failure.", float64(stats.Retries))
	s.Counter("store_hedges_total", "Requests that were sent again because the first was slow.", float64(stats.Hedges))
	s.Counter("store_timeouts_total", "Requests that got no answer in time.", float64(stats.Timeouts))
	s.Counter("store_bad_bodies_total", "Reads that were cut short, or failed their checksum.", float64(stats.BadBodies))
	s.Gauge("store_silence_seconds", "How long the store has been asked without answering anything.", store.Silence().Seconds())
	link := store.Link()
	s.Gauge("store_bulk_limit_bytes", "The limit on bulk transfers in flight that keeps the log quick, or 0 if none has been needed.", float64(link.LimitBytes))
	s.Gauge("store_bulk_waiting_bytes", "Images, packs and the like that are waiting for room on the link to the store.", float64(link.WaitingBytes))
	s.Gauge("clock_skew_seconds", "This machine's time of day minus the store's, or 0 if that is unknown.", status.Skew.Seconds())
	s.Flag("clock_corrected", "Whether the node goes by the store's time of day, because the machine's has strayed.", status.State == clock.Corrected)
	s.Flag("clock_disputed", "Whether the node refuses commits, because it cannot tell if its clock or the store's is wrong.", status.State == clock.Disputed)
}

func (s Series) cache(usage cache.Usage, traffic cache.Traffic) {
	s.counters("cache_reads_total", "Reads of pages and large values, by where they were found. Those in memory are sampled.", "source",
		map[string]int64{"memory": traffic.Memory, "disk": traffic.Disk, "store": traffic.Store})
	s.Gauge("cache_memory_bytes", "Pages held in memory.", float64(usage.MemoryBytes))
	s.Gauge("cache_disk_bytes", "Pages and large values held on disk.", float64(usage.DiskBytes))
}

func (s Series) cacheTotals(pages cache.Stats, traffic map[base.DatabaseID]cache.Traffic) {
	var sum cache.Traffic
	for _, t := range traffic {
		sum = cache.Traffic{Memory: sum.Memory + t.Memory, Disk: sum.Disk + t.Disk, Store: sum.Store + t.Store}
	}
	s.cache(cache.Usage{MemoryBytes: pages.MemoryBytes, DiskBytes: pages.Disk.Bytes}, sum)
	s.Flag("cache_disk_failing", "Whether the disk cache cannot be written.", pages.Disk.Failure != "")
}
