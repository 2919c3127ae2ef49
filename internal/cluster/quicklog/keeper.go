// Package quicklog keeps a node to its cluster's choice of log stores, and changes that choice.
//
// The choice is a setting in the system database, whose own log always stays in the main store. It names each store
// with its marker. It only says where new logs should go: a log's manifest names that log's own stores for good. So a node
// may be slow to hear of a change, and nothing that is decided here can lose a commit.
//
// Each node reads the markers every second, for three reasons:
//   - It sends no commit to a set until it has seen most of the markers. A URL may lead elsewhere on another machine, and a
//     segment that three wrong stores had taken would be acknowledged, and never found.
//   - It reports a store that is failing, which the log itself would hide, since two stores are enough for it.
//   - It gives a store that has come back empty a new marker. The databases then move to new logs, which can lose a store again.
package quicklog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

const (
	// lookEvery is how often the markers, and the node's copy of the choice, are read.
	lookEvery = time.Second
	// retryAfter is the pause after a change of the choice has failed. Each try tests the stores, with a hundred requests.
	retryAfter = 15 * time.Second
	// startLimit is how long a node that is starting waits to take on the stores of its flag. It then serves without them, and keeps trying.
	startLimit = 10 * time.Second
)

// Config is what a Keeper needs of its node.
type Config struct {
	Pool   *logstore.Pool
	System *system.Cache
	// Main is the main store, and MainClient its Client.
	Main       objstore.Bucket
	MainClient *objstore.Client
	// Flag is the node's --log-stores. A cluster that has made no choice takes them on.
	Flag   []string
	Logger *slog.Logger
}

// Keeper is safe for concurrent use.
type Keeper struct {
	cfg     Config
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// mayBeStranded holds a token if some log may be open in the stores of an earlier choice.
	mayBeStranded chan struct{}
	// failedAt is when look last failed to change the choice. Only look uses it.
	failedAt time.Time

	mu      sync.Mutex
	watches []*watch // one for each store of the choice, in its order
	// remark is how the node's flag differs from the choice, or why there is none yet. It is empty if all is well.
	remark string
	// markedUnseen has the stores to which this node has given a new marker without ever having seen the old one.
	markedUnseen map[string]bool
}

// New returns a Keeper that does nothing until it is started. The caller must Close it.
func New(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, markedUnseen: map[string]bool{}, mayBeStranded: make(chan struct{}, 1)}
	k.ctx, k.cancel = context.WithCancel(context.Background())
	return k
}

// Start must come after the system database has been read. It fails only if it was to take on the stores of the flag, and they are unfit.
func (k *Keeper) Start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	if err := k.look(ctx); errors.Is(err, logstore.ErrUnfit) {
		return fmt.Errorf("--log-stores: %w", err)
	}
	k.running.Go(k.keepEnding)
	k.repeat(k.look)
	k.repeat(k.catchUp) // by itself, since a change that look makes may wait half a minute for a dead node to hear of it
	return nil
}

// repeat runs a task every second, which reports its own failures, or has none that last.
func (k *Keeper) repeat(task func(context.Context) error) {
	k.running.Go(func() {
		for clock.Sleep(k.ctx, lookEvery) == nil {
			task(k.ctx)
		}
	})
}

// Close stops reading the stores.
func (k *Keeper) Close() {
	k.mu.Lock()
	k.cancel()
	k.mu.Unlock()
	k.running.Wait()
}

// catchUp follows the choice. While a store is failing it keeps the node's copy of that fresh: an idle node's may be old, and the store long since replaced.
func (k *Keeper) catchUp(ctx context.Context) error {
	if slices.ContainsFunc(k.Report().Stores, func(s StoreReport) bool { return s.Failure != "" }) {
		k.cfg.System.Get(ctx)
	}
	_, err := k.follow(ctx)
	return err
}

// look changes the choice, if the flag or an emptied store calls for that.
func (k *Keeper) look(ctx context.Context) error {
	choice, err := k.follow(ctx)
	switch {
	case err != nil || time.Since(k.failedAt) < retryAfter:
		return err
	case !choice.Chosen && len(k.cfg.Flag) > 0:
		if err = k.checkFinalised(); err == nil {
			err = k.takeOnFlag(ctx)
		}
		if err != nil && k.ctx.Err() == nil {
			k.setRemark(fmt.Sprintf("--log-stores is not in use yet, and commits go to the main store: %v", err))
		}
	case k.dueForMarkers():
		if err = k.renewMarkers(ctx, choice); err != nil && k.ctx.Err() == nil {
			k.cfg.Logger.Warn("an emptied log store cannot be given a new marker", "err", err)
		}
	}
	if err != nil && !errors.Is(err, version.ErrNotFinalised) {
		k.failedAt = time.Now()
	}
	return err
}

// follow watches the stores of the choice that the node last heard of. It returns the zero choice if that was made for another copy of the main store.
func (k *Keeper) follow(ctx context.Context) (system.LogStores, error) {
	recorded := k.cfg.System.Last().Cluster.LogStores
	choice, err := k.own(ctx, recorded)
	if err != nil {
		return choice, err
	}
	k.watch(recorded, choice.Set())
	switch flag := k.cfg.Flag; {
	case len(flag) == 0 && !choice.Chosen && len(recorded.Set()) > 0:
		k.setRemark(`this store has been adopted, so it no longer uses its original's log stores, and commits go to the main store; "varve log-stores" chooses again`)
	case len(flag) > 0 && !choice.Chosen: // look says why
	case len(flag) > 0 && !sameStores(flag, choice.Set().URLs()):
		k.setRemark(fmt.Sprintf(`--log-stores is ignored, as it disagrees with the cluster: it has %s, and the cluster has %s; "varve log-stores" changes the cluster's`,
			describe(flag), describe(choice.Set().URLs())))
	default:
		k.setRemark("")
	}
	return choice, nil
}

// own returns a recorded choice, or the zero choice if it is inherited.
func (k *Keeper) own(ctx context.Context, recorded system.LogStores) (system.LogStores, error) {
	if !recorded.Chosen {
		return recorded, nil
	}
	if adoption, err := k.cfg.Pool.Adoption(ctx); err != nil || adoption != recorded.Adoption {
		return system.LogStores{}, err
	}
	return recorded, nil
}

func (k *Keeper) setRemark(remark string) {
	k.mu.Lock()
	isNew := remark != k.remark
	k.remark = remark
	k.mu.Unlock()
	if isNew && remark != "" {
		k.cfg.Logger.Warn(remark)
	}
}

// checkFinalised fails while a node of an older build could still be asked to open a database.
func (k *Keeper) checkFinalised() error {
	return k.cfg.System.Last().ClusterVersion().Require(version.Release050, "a quick log")
}

func sameStores(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

func describe(urls []string) string {
	if len(urls) == 0 {
		return "none"
	}
	return strings.Join(urls, ",")
}
