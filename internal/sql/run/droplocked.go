package run

import (
	"context"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/tenant/system"
)

// DROP DATABASE waits for other sessions' LOCK TABLES. But it is also the cure for a database that cannot be opened, or whose
// owner hangs. So it opens nothing, and goes to the owner only if that says that there is a lock.

const askIfLocked rpc.Method[system.Database, bool] = "table-locks/1"

// longestLockQuestion is how long a drop waits for that answer. Without one it goes ahead, which disconnects any holder.
const longestLockQuestion = 5 * time.Second

func (e *Engine) hasTableLocks(_ context.Context, _ rpc.ID, entry system.Database) (bool, error) {
	d := e.catalog.Serving(entry)
	return d != nil && d.TableLocks.Locked(), nil
}

// awaitUnlocked comes before a database is dropped.
func (l *lockHost) awaitUnlocked(ctx *sql.Context, name string) error {
	entry, found := l.engine.catalog.Named().Lookup(name)
	if !found {
		return nil
	} else if d := l.engine.catalog.Serving(entry); d != nil {
		own, _ := l.Tables()
		return lockError(d.TableLocks.AwaitUnlocked(l.waits.observe(ctx), own, l.waiter(d)), "")
	}
	cluster := &l.engine.cluster
	if cluster.Locate == nil {
		return nil
	}
	owner := cluster.Locate(entry.ID)
	if owner == "" || owner == cluster.Peers.Self() {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, longestLockQuestion)
	defer cancel()
	l.waits.StallBegan()
	defer l.waits.StallEnded()
	if locked, _ := askIfLocked.Call(brief, cluster.Peers, owner, entry); locked {
		return l.tx.needs(&base.Elsewhere{DB: entry.ID, Node: string(owner)})
	}
	return nil
}
