//go:build slow

package storage_test

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/sqltest"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/tool/check"
)

var (
	largeSeeds     = flag.Uint64("large-seeds", 2, "how many seeds TestSlowLargeValuesOutliveRandomHistories runs")
	firstLargeSeed = flag.Uint64("first-large-seed", 0, "the first of them")
)

const (
	shortRetention = 10 * time.Minute
	albumRows      = 24
)

// picture is a value: its tag, as eight digits, so many times over. The zero picture is NULL.
type picture struct{ tag, times int }

func (p picture) sql() string { return fmt.Sprintf("repeat('%08d', %d)", p.tag, p.times) }

// album is the model of the table p.
type album struct {
	columns []string
	rows    map[int]map[string]picture
}

func (a *album) clone() *album {
	c := &album{slices.Clone(a.columns), map[int]map[string]picture{}}
	for id, row := range a.rows {
		c.rows[id] = maps.Clone(row)
	}
	return c
}

// expectIn fails unless a table has the album's rows.
func (a *album) expectIn(c *client, table string) {
	c.t.Helper()
	query := "select id"
	for _, column := range a.columns {
		query += fmt.Sprintf(", ifnull(concat(0 + right(%s, 8), 'x', length(%[1]s) div 8), '0x0')", column)
	}
	var lines []string
	for _, id := range slices.Sorted(maps.Keys(a.rows)) {
		line := fmt.Sprint(id)
		for _, column := range a.columns {
			line += fmt.Sprintf(" | %dx%d", a.rows[id][column].tag, a.rows[id][column].times)
		}
		lines = append(lines, line)
	}
	query += " from " + table + " order by id"
	if got, want := c.answer(query), strings.Join(lines, "\n"); got != want {
		_, err := c.Query(query)
		c.t.Fatalf("%s (%v)\n got: %s\nwant: %s", query, err, got, want)
	}
}

// moment is a state that a database has had.
type moment struct {
	*album
	database string
	at       time.Time
}

func (m moment) table() string {
	return fmt.Sprintf("%s.p as of '%s'", m.database, m.at.UTC().Format(time.RFC3339Nano))
}

// change is a statement, and its effect on the model.
type change struct {
	query string
	apply func(*album)
}

// openTxn is a transaction that stays open while other things happen. It has either made a change, or seen an album.
type openTxn struct {
	*client
	database string
	change   change
	seen     *album
}

type history struct {
	*fixture
	r         *rand.Rand
	store     *simstore.Store
	small     bool // whether pages and memtables are
	nodes     int
	stop      func()
	lifecycle *lifecycle.Manager
	albums    map[string]*album
	moments   []moment
	open      []openTxn
	numbers   int
}

func (h *history) number() int {
	h.numbers++
	return h.numbers
}

// replaceNode cuts the node off from the store, and starts one with an empty cache.
func (h *history) replaceNode() {
	if h.stop != nil {
		h.store.SetOutage(fmt.Sprint(h.nodes), simstore.BlackHole)
		h.stop()
	}
	h.nodes++
	cfg, options := dbtest.NewEnvWithCache(h.t, h.store.Bucket(fmt.Sprint(h.nodes)), 1<<20).EnvConfig, dbtest.Unpaced()
	options.Lease, options.Sizes.Partition = 2*time.Second, catalog.Partition
	if h.small {
		cfg.MemtableBytes = 1 << 20
		options.Sizes.LeafBytes, options.Sizes.InteriorBytes = 512, 512
	}
	env := db.NewEnv(cfg)
	host := hosting.New(hosting.Config{Env: env, Options: options, IdleAfter: 5 * time.Minute})
	names := system.NewCache(system.Local{Opener: host}, env.Clock)
	h.must(host.Create(h.t.Context(), base.SystemDatabase))
	h.must(account.Bootstrap(h.t.Context(), names, ""))
	engine := session.NewEngine(session.Config{
		Host: host, System: names, Retention: shortRetention, ReplayBytes: 16 << 20, WorkBytes: sqltest.WorkBytes,
		Spill: spill.Open(h.t.TempDir(), sqltest.WorkBytes), Logger: slog.New(slog.DiscardHandler),
	})
	manager := lifecycle.Start(lifecycle.Config{
		Env: env, Host: host, System: names, Retention: shortRetention, HasLeftovers: storage.HasLeftovers, Clean: engine.Clean,
	})
	h.engine, h.lifecycle, h.open = engine, manager, nil
	h.client = h.connect()
	h.Library().SetCurrentDatabase("")
	h.stop = func() {
		manager.Close()
		for _, tx := range h.open {
			tx.Close()
		}
		h.Close()
		engine.Close()
		names.Close()
		host.Close()
	}
}

func anyOf[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func (h *history) picture() picture {
	return picture{h.number(), anyOf(h.r, []int{1, 1000, 8000, 8300, 8300, 8300})}
}

// recentMoment returns one that is well within the retention.
func (h *history) recentMoment() (moment, bool) {
	h.moments = slices.DeleteFunc(h.moments, func(m moment) bool {
		return h.albums[m.database] == nil || time.Since(m.at) > shortRetention-2*time.Minute
	})
	if len(h.moments) == 0 {
		return moment{}, false
	}
	return anyOf(h.r, h.moments), true
}

func (h *history) change(name string) change {
	columns := h.albums[name].columns
	id, other, to, from, p := h.r.IntN(albumRows), h.r.IntN(albumRows), anyOf(h.r, columns), anyOf(h.r, columns), h.picture()
	table := name + ".p"
	switch h.r.IntN(12) {
	case 0, 1:
		return change{fmt.Sprintf("update %s set %s = %s where id = %d", table, to, p.sql(), id), func(a *album) {
			if a.rows[id] != nil {
				a.rows[id][to] = p
			}
		}}
	case 2:
		return change{fmt.Sprintf("update %s set n = n + 1 where id between %d and %d", table, id, id+3), func(*album) {}}
	case 3:
		return change{fmt.Sprintf("update %s set %s = %s where id = %d", table, to, from, id), func(a *album) {
			if a.rows[id] != nil {
				a.rows[id][to] = a.rows[id][from]
			}
		}}
	case 4:
		return change{fmt.Sprintf("update ignore %s set id = %d where id = %d", table, other, id), func(a *album) {
			if a.rows[id] != nil && a.rows[other] == nil {
				a.rows[other] = a.rows[id]
				delete(a.rows, id)
			}
		}}
	case 5:
		return change{fmt.Sprintf("delete from %s where id = %d", table, id), func(a *album) { delete(a.rows, id) }}
	case 6:
		query := fmt.Sprintf("update %s a, %[1]s b set a.%s = b.%s where a.id = %d and b.id = %d", table, to, from, id, other)
		return change{query, func(a *album) {
			if a.rows[id] != nil && a.rows[other] != nil {
				a.rows[id][to] = a.rows[other][from]
			}
		}}
	case 7, 8:
		m, ok := h.recentMoment()
		if !ok || m.database != name {
			break
		}
		return recovery(m, anyOf(h.r, m.columns), to, id)
	}
	query := fmt.Sprintf("insert into %s (id, %s) values (%d, %s) on duplicate key update %[2]s = values(%[2]s)", table, to, id, p.sql())
	return change{query, func(a *album) {
		if a.rows[id] == nil {
			a.rows[id] = map[string]picture{}
		}
		a.rows[id][to] = p
	}}
}

// recovery copies a column of some rows from the past.
func recovery(m moment, from, to string, id int) change {
	query := fmt.Sprintf("update %s.p a join %s b using (id) set a.%s = b.%s where id between %d and %d", m.database, m.table(), to, from, id, id+3)
	return change{query, func(a *album) {
		for i := id; i <= id+3; i++ {
			if a.rows[i] != nil && m.rows[i] != nil {
				a.rows[i][to] = m.rows[i][from]
			}
		}
	}}
}

// try runs a statement, which may have to give way to an open transaction.
func (h *history) try(c *client, query string) bool {
	h.t.Helper()
	answer := c.answer(query)
	h.t.Logf("%s %s: %s", time.Now().Format(time.TimeOnly), query, answer)
	if strings.HasPrefix(answer, "error") && answer != "error 1205" && answer != "error 1213" && (c == h.client || query != "commit") {
		_, err := c.Query(query)
		h.t.Fatalf("%s: %s (%v)", query, answer, err)
	}
	return !strings.HasPrefix(answer, "error")
}

func (h *history) note(name string) {
	time.Sleep(10 * time.Millisecond)
	h.moments = append(h.moments, moment{h.albums[name].clone(), name, time.Now()})
	time.Sleep(10 * time.Millisecond)
}

func (h *history) alter(name string) {
	a, table := h.albums[name], "alter table "+name+".p "
	rewrite := anyOf(h.r, []string{"", "", "", ", force"})
	column := anyOf(h.r, a.columns)
	if len(a.columns) > 1+h.r.IntN(3) {
		if h.try(h.client, table+"drop "+column+rewrite) {
			a.columns = slices.DeleteFunc(a.columns, func(c string) bool { return c == column })
			h.beginWriter(name, recovery(h.moments[len(h.moments)-1], column, anyOf(h.r, a.columns), h.r.IntN(albumRows)))
		}
		return
	}
	column = fmt.Sprint("c", h.number())
	if h.try(h.client, table+"add "+column+" longblob"+rewrite) {
		a.columns = append(a.columns, column)
	}
}

func (h *history) beginReader(name string) {
	h.t.Log("a reader begins in", name)
	tx := openTxn{client: h.connect(), database: name, seen: h.albums[name].clone()}
	// It may move to a newer snapshot for as long as what it has read stays the same.
	tx.exec("use "+name, anyOf(h.r, []string{"begin", "start transaction read only"}), "select sum("+tx.seen.columns[0]+" is null) from p")
	h.open = append(h.open, tx)
}

func (h *history) beginWriter(name string, c change) {
	tx := openTxn{client: h.connect(), database: name, change: c}
	tx.exec("use "+name, "begin")
	if h.try(tx.client, c.query) && tx.answer("select row_count()") != "0" { // or else it need not come after the commits that follow
		h.open = append(h.open, tx)
	} else {
		tx.Close()
	}
}

// idle lets time pass. Writers keep moving to the newest snapshot, as an old one would hold back the collector.
func (h *history) idle(d time.Duration) {
	for ; d > 0; d -= shortRetention / 2 {
		time.Sleep(min(d, shortRetention/2))
		h.open = slices.DeleteFunc(h.open, func(tx openTxn) bool {
			if tx.seen != nil {
				return false
			}
			h.exec(fmt.Sprintf("replace into %s.filler values (-2, '%d')", tx.database, h.number()))
			if h.try(tx.client, fmt.Sprintf("select id from filler where id = %d", 100+h.number())) {
				return false
			}
			tx.Close()
			return true
		})
	}
}

func (h *history) finish(i int) {
	tx := h.open[i]
	h.open = slices.Delete(h.open, i, i+1)
	defer tx.Close()
	if tx.seen != nil {
		tx.seen.expectIn(tx.client, "p")
	} else if h.try(tx.client, "commit") {
		tx.change.apply(h.albums[tx.database])
	}
}

func (h *history) copy(source string) {
	name := fmt.Sprint("d", h.number())
	m, ok := h.recentMoment()
	var err error
	if ok && h.r.IntN(3) > 0 {
		h.t.Log("restore", m.table(), "as", name)
		_, err = h.lifecycle.Restore(h.t.Context(), m.database, base.TimestampOf(m.at), name)
		h.albums[name] = m.clone()
	} else {
		h.t.Log("branch", source, "as", name)
		_, err = h.lifecycle.Branch(h.t.Context(), source, name)
		h.albums[name] = h.albums[source].clone()
	}
	h.must(err)
}

func (h *history) step() {
	name := anyOf(h.r, slices.Sorted(maps.Keys(h.albums)))
	switch n := h.r.IntN(100); {
	case n < 50:
		if c := h.change(name); h.try(h.client, c.query) {
			c.apply(h.albums[name])
		}
	case n < 57:
		h.note(name)
		h.alter(name)
	case n < 58:
		h.beginReader(name)
	case n < 62:
		h.beginWriter(name, h.change(name))
	case n < 69 && len(h.open) > 0:
		h.finish(h.r.IntN(len(h.open)))
	case n < 71 && len(h.albums) < 3:
		h.copy(name)
	case n < 72 && len(h.albums) > 1 && !slices.ContainsFunc(h.open, func(tx openTxn) bool { return tx.database == name }):
		h.try(h.client, "drop database "+name)
		delete(h.albums, name)
		return
	case n < 75:
		if m, ok := h.recentMoment(); ok {
			m.expectIn(h.client, m.table())
		}
	case n < 77:
		h.albums[name].expectIn(h.client, name+".p")
	case n < 82:
		h.try(h.client, fmt.Sprintf("replace into %s.filler values (%d, repeat('f', 60000)), (-1, repeat('g', 60000))", name, h.r.IntN(8)))
	case n < 99:
		h.idle(time.Duration(h.r.Int64N(int64(anyOf(h.r, []time.Duration{time.Second, time.Minute, time.Minute, 6 * shortRetention})))))
	default:
		h.t.Log("the node is replaced")
		h.replaceNode()
	}
	h.note(name)
}

// Large values are passed between columns, rows, moments and copies, also by transactions that outlast the retention.
// Meanwhile columns are dropped and stripped, the collector runs, and nodes die.
func TestSlowLargeValuesOutliveRandomHistories(t *testing.T) {
	for seed := *firstLargeSeed; seed < *firstLargeSeed+*largeSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed%4 < 2 {
				defer storage.SortEveryJob()()
			}
			synctest.Test(t, func(t *testing.T) { makeHistory(t, seed) })
		})
	}
}

func makeHistory(t *testing.T, seed uint64) {
	store := simstore.New(simstore.NewMemory(), seed)
	t.Cleanup(store.Close)
	h := &history{fixture: &fixture{client: &client{t: t}}, r: rand.New(rand.NewPCG(seed, 0)), store: store, small: seed%2 == 0}
	h.replaceNode()
	defer func() { h.stop() }()
	h.exec("create database d", "create table d.p (id int primary key, n int default 0, a longblob, b longblob, key (n))",
		"create table d.filler (id int primary key, b blob)")
	h.albums = map[string]*album{"d": {[]string{"a", "b"}, map[int]map[string]picture{}}}
	faults := simstore.Typical()
	if seed%3 == 0 {
		faults.Slow, faults.Failed, faults.LostReplies, faults.Late, faults.Truncated = 0.01, 0.01, 0.01, 0.01, 0.01
	}
	store.SetFaults(faults)
	for range 400 {
		h.step()
	}
	h.idle(6 * shortRetention)
	for len(h.open) > 0 {
		h.finish(0)
	}
	time.Sleep(3 * shortRetention)
	h.replaceNode()
	for name, a := range h.albums {
		a.expectIn(h.client, name+".p")
	}
	h.stop()
	h.stop = func() {}
	store.SetFaults(simstore.Faults{})
	env := dbtest.NewEnv(t, store.Bucket("check"))
	for name := range h.albums {
		id, err := check.Find(t.Context(), env, name)
		h.must(err)
		report, err := check.Run(t.Context(), env, id, true)
		if err != nil || len(report.Problems) > 0 {
			t.Errorf("%s: %v (%v)", name, report.Problems, err)
		}
	}
}
