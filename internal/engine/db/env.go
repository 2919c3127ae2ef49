package db

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// EnvConfig is what all of a node's databases share. Store and Cache are required.
type EnvConfig struct {
	Store *objstore.Client
	Cache *cache.Cache
	// Clock defaults to the one that Store checks.
	Clock clock.Clock
	// Owner is this node's address. It goes in claims, so that another node can
	// ask before it takes a database over.
	Owner string
	// MemtableBytes bounds the commits that wait for a checkpoint. Old snapshots
	// may hold on to half as much again.
	MemtableBytes int64
	// UploadBytes bounds the blobs on their way to the store, but for the first of each database.
	UploadBytes int64
	Logger      *slog.Logger
	// Version says which formats may be written. If it is nil, all may.
	Version *clusterversion.Gate
	// Sharing, if it is not nil, lets databases share a log. The Env must then be closed.
	//
	// Gain: 400 tenants with 5,000 commits/s in all, on three nodes, had a p99 of 152-153 ms for 438 PUTs a second,
	// against 266 ms and about 2,270 with a log each (an earlier build's engine alone, on virtual time).
	// The zero value is off because it needs closing, and gains nothing with one database. It also couples the members'
	// takeovers.
	// Turn it on in a node that serves many databases. varve serve does, unless it has --shared-log=false.
	// Journal: journal/shared-log.md.
	Sharing *sharedlog.Config
	// LogStores says where quick logs are kept. If it is nil, no quick log can be started or read. Otherwise the Env must be closed.
	LogStores *logstore.Pool
	// OpenStore opens the other stores that backups and recoveries name. If it is nil, none can be used.
	OpenStore backup.Opener
	// DueBackups, unless it is nil, returns the manifest.BackupPin.For of each backup that should follow a database. It must not wait.
	DueBackups func(base.DatabaseID, base.Timestamp) []string
}

// Env shares a node's memory between its databases.
type Env struct {
	EnvConfig
	Stores *backup.Stores

	pool       *sharedlog.Pool // nil without Sharing or LogStores
	sharedLogs *sharedlog.Reader
	witness    *wal.Witness
	// vouchingEnds has a clock.Instant for each log in which an operator has given up several segments, by its prefix.
	vouchingEnds sync.Map
	tenants      atomic.Int64 // the open databases, but for the system database

	uploadRoom     uploadRoom
	foldRoom       *budget       // of foldBytes
	checkpointRoom *budget       // of checkpointBytes
	replayTurn     chan struct{} // held by the database that is waiting to replay a long log
	jobs           jobQueue
	used           atomic.Int64 // of MemtableBytes, by open databases
	openingBytes   atomic.Int64 // the log that databases which are being opened have replayed, or are about to
	lentBytes      atomic.Int64 // the part of used that is beyond the budget by leave of room.tryBorrow
	standbyBytes   atomic.Int64 // the log that standbys have replayed
	viewBytes      atomic.Int64 // the log that views keep in memory
	openCount      atomic.Int64 // len(open)
	relievedAt     atomic.Int64 // a clock.Instant

	viewProgress atomic.Pointer[chan struct{}] // closed and replaced by noteViewProgress
	landmark     atomic.Value                  // a string
	former       formerStints
	unstepped    unstepped
	knownDoubts  atomic.Pointer[[]clock.Doubt] // at the last WatchClock

	mu   sync.Mutex
	open map[*DB]struct{}
	// superseded holds the versions that snapshots may still be reading, oldest first.
	superseded []*version
}

// NewEnv returns an Env with no database open.
func NewEnv(cfg EnvConfig) *Env {
	cfg.Clock = cmp.Or[clock.Clock](cfg.Clock, cfg.Store.Clock())
	cfg.MemtableBytes = cmp.Or(cfg.MemtableBytes, 1<<30)
	cfg.UploadBytes = cmp.Or(cfg.UploadBytes, 512<<20)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	e := &Env{
		EnvConfig: cfg, open: make(map[*DB]struct{}),
	}
	e.unstepped.read(e.Clock)
	e.witness = new(wal.Witness)
	e.Stores = backup.NewStores(cfg.OpenStore, cfg.Cache, cfg.Clock)
	e.sharedLogs = sharedlog.NewReader(cfg.Store, cfg.LogStores, cfg.Clock, e.witness)
	e.checkpointRoom, e.replayTurn = &budget{clock: e.Clock, capacity: e.checkpointBytes()}, make(chan struct{}, 1)
	e.foldRoom = &budget{clock: e.Clock, capacity: e.foldBytes()}
	e.viewProgress.Store(new(make(chan struct{})))
	if cfg.Sharing != nil || cfg.LogStores != nil {
		e.pool = sharedlog.NewPool(*cmp.Or(cfg.Sharing, new(sharedlog.Config)), cfg.Store, cfg.LogStores, cfg.Clock, e.witness, cfg.Owner, cfg.Logger)
	}
	return e
}

// Close ends the node's shared logs, and checks the times of its last commits. Call it after closing the databases.
// Once ctx has ended, it stops the logs as a crash would.
func (e *Env) Close(ctx context.Context) {
	if e.pool != nil {
		e.pool.Close(ctx)
	}
	_ = e.watchClock(ctx, true) // a store that is out must not keep the node from stopping
}

// SharedLogStats counts what has happened to the node's shared logs.
func (e *Env) SharedLogStats() sharedlog.Stats {
	if e.pool == nil {
		return sharedlog.Stats{}
	}
	return e.pool.Stats()
}

func (e *Env) add(d *DB) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open[d] = struct{}{}
	e.openCount.Add(1)
	if d.ID() != base.SystemDatabase {
		e.tenants.Add(1)
	}
}

// remove forgets a stopped database, and cuts off its remaining snapshots.
func (e *Env) remove(d *DB) {
	d.room.close()
	e.former.add(d.tenure)
	d.mu.Lock()
	d.current.Load().layers.Store(nil)
	d.mu.Unlock()

	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.open, d)
	e.openCount.Add(-1)
	if d.ID() != base.SystemDatabase {
		e.tenants.Add(-1)
	}
	e.superseded = slices.DeleteFunc(e.superseded, func(v *version) bool {
		if v.db == d {
			v.layers.Store(nil)
		}
		return v.db == d
	})
}

// supersede keeps a replaced version for as long as it has readers. Readers must never hold up writers,
// so when old versions hold too much memory, the oldest lose their memtables: see longreader.go.
func (e *Env) supersede(v *version, last base.Seq) {
	e.mu.Lock()
	defer e.mu.Unlock()
	v.last = last
	e.superseded = append(e.superseded, v)
	held, counted := int64(0), make(map[*layer]bool)
	for _, v := range slices.Backward(e.superseded) {
		l := v.layers.Load()
		if l == nil {
			continue
		}
		for _, table := range []*layer{l.active, l.frozen} {
			if table != nil && table.checkpointed.Load() && !counted[table] {
				counted[table] = true
				held += table.Bytes()
			}
		}
		// The newest is spared: one large commit must not cut off every reader.
		if held > e.MemtableBytes/2 && len(counted) > 1 {
			v.layers.Store(nil)
		}
	}
	e.superseded = slices.DeleteFunc(e.superseded, func(v *version) bool { return v.refs.Load() == 0 })
}

// StoreSilence returns for how long the store has answered none of the node's requests, or none of its writes or its reads.
func (d *DB) StoreSilence() time.Duration { return d.env.Store.Outage() }
