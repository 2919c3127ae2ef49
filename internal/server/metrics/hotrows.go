package metrics

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/txn"
)

const (
	// maxHotRows is how many are reported for one database.
	maxHotRows = 3
	// namingLimit bounds the time that one sample spends on reading the names of rows.
	namingLimit = Step / 4

	storeBoundAdvice = `each waits until the last is in the store, so send the transaction as one CALL, or run "varve hot-rows DB locked", ` +
		"after which a transaction that fails may have seen, in a row that it has locked, a commit that a crash undid"
	lockBoundAdvice = `hold it for fewer round trips, or run "varve hot-rows DB pipelined", ` +
		"after which a transaction that fails may have seen a write that never committed, and FOR UPDATE is no mutex"
)

// HotRow is a row whose queue is standing.
type HotRow struct {
	Table string `json:"table"`
	// Row holds a tenant's data, so it must not reach /metrics, which others store.
	Row       string  `json:"row"`
	Waiters   int     `json:"waiters"`
	PerSecond float64 `json:"served_per_second"`
	Shedding  bool    `json:"shedding"`
	Shed      uint64  `json:"shed"`
	// StoreBound says that each holder waits for the last one's commit to be durable.
	StoreBound bool `json:"store_bound"`
}

// advice names the cures, and what the database's setting would give up.
func (r HotRow) advice() string {
	if r.StoreBound {
		return storeBoundAdvice
	}
	return lockBoundAdvice
}

// String says what is wrong, and what to do.
func (r HotRow) String() string {
	excess := ""
	if r.Shedding {
		excess = fmt.Sprintf(", and %d have been turned away", r.Shed)
	}
	return fmt.Sprintf("row (%s) of table %q is wanted faster than the %.0f times a second that it can be passed on: %d transactions are waiting%s; %s",
		r.Row, r.Table, r.PerSecond, r.Waiters, excess, r.advice())
}

// findHotRows may wait for the store, so it must not be called with the mutex held.
func (m *Monitor) findHotRows(ctx context.Context) map[base.DatabaseID][]HotRow {
	ctx, cancel := context.WithTimeout(ctx, namingLimit)
	defer cancel()
	found := map[base.DatabaseID][]HotRow{}
	for id, manager := range m.cfg.Open() {
		rows := manager.HotRows()
		for _, r := range rows[:min(len(rows), maxHotRows)] {
			if named, err := m.name(ctx, manager, r); err == nil {
				found[id] = append(found[id], named)
			}
		}
	}
	return found
}

func (m *Monitor) name(ctx context.Context, manager *txn.Manager, r txn.HotRow) (_ HotRow, err error) {
	named := HotRow{Waiters: r.Waiters, PerSecond: float64(int(r.PerSecond)), Shedding: r.Shedding, Shed: r.Shed, StoreBound: r.StoreBound}
	named.Table, named.Row, err = m.nameKey(ctx, manager, r.Key)
	return named, err
}

// nameKey fails only if the database has closed.
func (m *Monitor) nameKey(ctx context.Context, manager *txn.Manager, key []byte) (table, row string, _ error) {
	snap, err := manager.DB().Snapshot()
	if err != nil {
		return "", "", err
	}
	defer snap.Close()
	table, row = m.cfg.NameRow(ctx, snap, key)
	return table, row, nil
}

// noteHotRows keeps a sample's rows, and logs the worst now and then.
func (m *Monitor) noteHotRows(w *watched, rows []HotRow, now time.Time) {
	w.hotRows = rows
	if len(rows) == 0 || now.Sub(w.hotRowLogged) < complainEvery {
		return
	}
	w.hotRowLogged = now
	r := rows[0]
	m.cfg.Env.Logger.Warn("a row is wanted faster than it can be passed on", "db", w.manager.DB().ID(), "table", r.Table, "row", r.Row,
		"waiters", r.Waiters, "per_second", r.PerSecond, "shed", r.Shed, "next", r.advice())
}

func (m *Monitor) hotRowsOf(id base.DatabaseID) []HotRow {
	m.mu.Lock()
	defer m.mu.Unlock()
	if w := m.databases[id]; w != nil {
		return slices.Clone(w.hotRows)
	}
	return nil
}

func (s Series) hotRows(rows []HotRow, mayName bool) {
	waiters := map[string]int{}
	for _, r := range rows {
		if !mayName {
			r.Table = ""
		}
		waiters[strings.ToValidUTF8(r.Table, "?")] += r.Waiters
	}
	for table, n := range waiters {
		s.with("table", table).Gauge("hot_row_waiters", "Transactions in queues for rows that do not drain. \"varve status\" names the rows.", float64(n))
	}
}
