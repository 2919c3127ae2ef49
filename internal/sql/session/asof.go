package session

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Past implements storage.Session. The past never changes, so reading it is no
// part of the transaction, which may go on to write what it has found there.
func (s *Session) Past(ctx *sql.Context, d *storage.Database, at base.Timestamp) (*storage.Database, error) {
	if d.Elsewhere() != nil {
		return nil, s.needs(d.Elsewhere())
	}
	state, err := s.engine.system.Get(ctx)
	if err == nil && checkHolder(state, d, at) != nil { // a time that was in doubt may no longer be
		if state, err = s.engine.system.Refresh(ctx); err == nil {
			err = checkHolder(state, d, at)
		}
	}
	if err != nil {
		return nil, err
	}
	defer s.BeginRoutineWork()() // the first read as of a time replays the log, which can take minutes
	reader, err := s.engine.snapshots.Open(ctx, d, at, state.Retention(d.Manager().DB().ID(), s.engine.retention),
		txn.Options{Stalls: (*storeWaits)(s), Failures: s})
	if err != nil {
		return nil, err
	}
	s.tx.pastReads = append(s.tx.pastReads, reader)
	return reader.Database, nil
}

// checkHolder refuses a time at which a database's name was another's. That one is
// not read in its place, because grants belong to names, and it may be another tenant's.
func checkHolder(state *system.State, d *storage.Database, at base.Timestamp) error {
	holder, err := state.Holder(d.Name(), at)
	if err != nil {
		return sqlerr.WrongArguments.New("AS OF cannot be used, but varve restore can: %v", err)
	}
	if holder.ID != d.Manager().DB().ID() {
		return sqlerr.WrongArguments.New("At %v, '%s' was another database, %v, which only varve restore can read", at, d.Name(), holder.ID)
	}
	return nil
}
