package movein

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/tool/importer"
)

// A snapshot's locks must not stop the source, which is in use.

// lockServer is for the first copy, whose moment the operator has chosen. Beside a long query, it blocks that query's tables until it ends.
func lockServer(ctx context.Context, conn *sql.Conn) error {
	return execute(ctx, conn, "FLUSH LOCAL TABLES WITH READ LOCK")
}

// lockGently is for a copy that begins by itself. Beside a long query it locks only the tables, which steady writers can keep it from.
func lockGently(ctx context.Context, conn *sql.Conn, toCopy []object) error {
	const databaseDenied = 1044
	var locks []string
	for _, o := range toCopy {
		if o.kind == "TABLE" {
			locks = append(locks, importer.QuoteName(o.name)+" READ")
		}
	}
	if locks == nil {
		return nil
	}
	longQuery := checkNoLongQuery(ctx, conn)
	if longQuery == nil {
		return lockServer(ctx, conn)
	} else if err := execute(ctx, conn, "LOCK TABLES "+strings.Join(locks, ", ")); importer.CodeOf(err) != databaseDenied {
		return err
	}
	return longQuery
}

// checkNoLongQuery fails if some table is in use throughout a second.
func checkNoLongQuery(ctx context.Context, conn *sql.Conn) error {
	const looks, pause, inUse = 100, 10 * time.Millisecond, "SHOW OPEN TABLES WHERE In_use > 0"
	busy, err := textsOf(ctx, conn, inUse)
	for i := 0; err == nil && len(busy) > 0; i++ {
		if i == looks {
			return fmt.Errorf("%w by a long query of %s.%s, for which an account with LOCK TABLES need not wait", errTryAgain, busy[0][0], busy[0][1])
		}
		var now [][]string
		now, err = textsOf(ctx, conn, inUse)
		busy = slices.DeleteFunc(busy, func(was []string) bool {
			return !slices.ContainsFunc(now, func(is []string) bool { return slices.Equal(is[:2], was[:2]) })
		})
		err = cmp.Or(err, clock.Sleep(ctx, pause))
	}
	return err
}

// holdOffDDL lets writes go on. DDL waits for the first copy, and its readers must not wait behind that, so they take the locks too.
func (m *Move) holdOffDDL(s *snapshot, toCopy []object, unattended bool) error {
	locker, watcher, readers := s.all[0], s.all[1], s.all[2:]
	var reads []string
	for _, o := range toCopy {
		if o.kind == "TABLE" {
			reads = append(reads, "DO (SELECT 1 FROM "+importer.QuoteName(o.name)+" LIMIT 0)")
		}
	}
	err := execute(s.ctx, locker, append([]string{"UNLOCK TABLES", "BEGIN"}, reads...)...)
	if unattended {
		go s.giveWay(watcher, locker, reads)
	}
	if unattended || err != nil {
		return err
	}
	return m.inParallel(s.ctx, len(readers), func(ctx context.Context, i int) error {
		return execute(ctx, readers[i], slices.Concat([]string{"SET lock_wait_timeout = 2"}, reads, []string{"SET lock_wait_timeout = DEFAULT"})...)
	})
}

// giveWay ends the snapshot once DDL is waiting for one of the locker's tables. The application waits behind
// that, and so do the snapshot's own readers, which is a deadlock that the source cannot see.
func (s *snapshot) giveWay(watcher, locker *sql.Conn, reads []string) {
	err := execute(s.ctx, watcher, "SET lock_wait_timeout = 1")
	for err == nil {
		err = clock.Sleep(s.ctx, 250*time.Millisecond)
		for i := 0; i < len(reads) && err == nil; i++ {
			err = checkUnawaited(s.ctx, watcher, locker, reads[i])
		}
	}
	s.cancel(ofSource(err))
}

// checkUnawaited fails if, twice in a row, only the locker can read a table without waiting. Somebody's FLUSH TABLES would hold up both.
func checkUnawaited(ctx context.Context, watcher, locker *sql.Conn, read string) error {
	const lockTimeout, noWait = 1205, 100 * time.Millisecond
	for range 2 {
		if err := execute(ctx, watcher, read); isOfSchemaChange(err) {
			break
		} else if importer.CodeOf(err) != lockTimeout {
			return err
		}
		began := time.Now()
		err := locker.PingContext(ctx)
		roundTrip := time.Since(began)
		if err = cmp.Or(err, execute(ctx, locker, read)); err != nil && importer.CodeOf(err) != lockTimeout {
			return err
		} else if time.Since(began) > 2*roundTrip+noWait {
			return nil
		}
	}
	return fmt.Errorf("%w to let DDL at the source go on", errTryAgain)
}
