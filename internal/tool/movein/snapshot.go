package movein

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"

	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/tool/importer"
)

// snapshot is several connections that see the source as it was at one position.
type snapshot struct {
	ctx      context.Context // of its queries, to cancel one of which would end its connection
	cancel   context.CancelCauseFunc
	all      []*sql.Conn // the locker, its watcher, and the readers
	idle     chan *sql.Conn
	followed bool             // by the log
	position inbound.Position // zero unless it is followed
}

// discard closes a connection, and does not return it to its pool with its locks or its transaction.
func discard(conn *sql.Conn) { _ = conn.Raw(func(any) error { return driver.ErrBadConn }) }

func newSnapshot(ctx context.Context, followed bool) *snapshot {
	s := &snapshot{followed: followed}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

// close returns the outcome of the work with the snapshot, or the reason why that was given up.
func (s *snapshot) close(outcome error) error {
	if outcome != nil {
		outcome = cmp.Or(context.Cause(s.ctx), outcome)
	}
	s.cancel(nil)
	for _, conn := range s.all {
		discard(conn)
	}
	return outcome
}

func execute(ctx context.Context, conn *sql.Conn, statements ...string) (err error) {
	for i := 0; i < len(statements) && err == nil; i++ {
		_, err = conn.ExecContext(ctx, statements[i])
	}
	return err
}

// takeSnapshot stops the source's commits only while the transactions begin. It fails unless the objects are still as given.
func (m *Move) takeSnapshot(ctx context.Context, s *snapshot, objects, toCopy []object, unattended bool) error {
	s.idle = make(chan *sql.Conn, m.Connections)
	for range m.Connections + 2 {
		conn, err := m.source.raw.Conn(ctx)
		if err != nil {
			return err
		}
		s.all = append(s.all, conn)
	}
	locker, readers := s.all[0], s.all[2:]
	err := execute(ctx, locker, "SET lock_wait_timeout = 2")
	if unattended {
		err = cmp.Or(err, lockGently(ctx, locker, toCopy))
	} else {
		err = cmp.Or(err, lockServer(ctx, locker))
	}
	if err != nil {
		return err
	}
	err = m.inParallel(ctx, len(readers), func(ctx context.Context, i int) error {
		s.idle <- readers[i]
		return execute(ctx, readers[i], "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY")
	})
	if err == nil && s.followed {
		s.position, err = m.source.endOfAll(ctx)
	}
	if err != nil {
		return err
	}
	if err := m.holdOffDDL(s, toCopy, unattended); err != nil && !isOfSchemaChange(err) {
		return err
	}
	if now, err := m.definitions(ctx, m.source); err != nil {
		return err
	} else if !sameDefinitions(objects, now) {
		return fmt.Errorf("%w by a change of schema", errTryAgain)
	}
	if s.followed {
		s.position, err = m.source.locate(ctx, s.position)
	}
	return err
}

// endOfAll is end, unless an XA transaction is prepared. Its rows would be neither in a snapshot, nor in the log after that.
func (s *source) endOfAll(ctx context.Context) (inbound.Position, error) {
	prepared, err := s.texts(ctx, "XA RECOVER")
	if err != nil || len(prepared) > 0 {
		return inbound.Position{}, cmp.Or(err, fmt.Errorf("%w by a prepared XA transaction, which XA RECOVER lists", errTryAgain))
	}
	return s.end(ctx)
}

// isOfSchemaChange reports whether a query of the source may have failed because DDL has just run there.
func isOfSchemaChange(err error) bool {
	const unknownColumn, unknownTable, noRoutine, noTrigger, definitionChanged = 1054, 1146, 1305, 1360, 1412
	code := importer.CodeOf(err)
	return code == unknownColumn || code == unknownTable || code == noRoutine || code == noTrigger || code == definitionChanged
}
