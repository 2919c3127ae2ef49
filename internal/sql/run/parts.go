package run

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/prefetch"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/readonly"
	"github.com/varvedb/varve/internal/sql/runahead"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// busyParts are those that every statement touches, in one allocation. A session waits so long between statements
// that they leave the processor's caches, and neighbours are fetched together, through one entry of the TLB.
type busyParts struct {
	Local
	host        host
	state       sql.BaseSession
	template    sql.Context
	process     process.Process
	seat        quota.Seat
	modes       readonly.Guard
	work, reply workmem.Account
	lockSet     lockset.Set
	access      privilege.Checker
	vars        variable.Set
	memory      memoryAccount
	tracker     workTracker
	waits       storeWaits
	reads       readObserver
	run         execution
	meter       statementMeter
	hotRows     hotRowPolicy
	tx          txnManager
	retrier     retrier
	parser      planner.Parser
	databases   locator
	locks       lockHost
	boundaries  boundaries
	prepared    preparedStatements
	planner     planner.Planner
	queries     queryRunner
}

// place is new(part), at a given address.
func place[T any](at *T, part T) *T {
	*at = part
	return at
}

// NewLocal starts a session for a client of this node that has proved who it is.
func (e *Engine) NewLocal(client sql.Client, conn Conn) *Local { return e.newLocal(client, conn, "") }

// newLocal takes the node that the client is connected to, if that is another.
func (e *Engine) newLocal(client sql.Client, conn Conn, origin rpc.ID) *Local {
	if conn.ID == 0 {
		conn.ID = e.NewConnectionID()
	}
	if conn.Busy == nil {
		conn.Busy = new(prefetch.List)
	}
	busy := new(busyParts)
	s := &busy.Local
	state := place(&busy.state, *sql.NewBaseSessionWithClientServer("", client, conn.ID))
	s.conn, busy.host = conn, host{state, s}
	s.core = core{engine: e, busy: conn.Busy, origin: origin, state: state, warnings: output.Warnings{Session: state}, admission: place(&busy.seat, *e.shares.NewSeat()), reads: &busy.reads, run: place(&busy.run, idle), dumpTool: dumpToolOf(conn)}
	e.addCore(s, client, busy)
	s.addParts(busy)
	conn.Busy.Add(busy, state.GetLastQueryInfo(), s.Principal(), s.process.Context(), s.tracker.Tracker)
	e.processes.Add(s.process)
	e.killIfMisnumbered(s.process) // a client gets its ID before it logs in
	return s
}

func (e *Engine) addCore(s *Local, client sql.Client, busy *busyParts) {
	forwarded := s.origin != ""
	principal := account.NewPrincipal(e, s.conn.Account, client, forwarded)
	s.process = place(&busy.process, *process.New(process.Connection{ID: s.conn.ID, Address: s.conn.Address, Client: client, Principal: principal, Forwarded: forwarded}, s.conn.Close))
	s.access = place(&busy.access, *privilege.NewChecker(e.grants, principal, client))
	s.modes = place(&busy.modes, *readonly.NewGuard(e.system, e.log, func() bool { return s.access.HasGlobal(s.template, sql.PrivilegeType_Super) }))
	evict := func(again bool) { s.process.Evict(e.log, again) }
	s.memory = place(&busy.memory, memoryAccount{Account: place(&busy.work, *e.workMemory.NewAccount(evict)), reply: place(&busy.reply, *e.replyMemory.NewAccount(evict))})
	s.memory.workFor(client, "")
	s.memory.Bear(&s.bearer)
	s.admission.Bear(&s.bearer)
	s.template = place(&busy.template, *sql.NewContext(s.process.Context(),
		sql.WithSession(&busy.host),
		sql.WithMemoryManager(e.memory),
		sql.WithProcessList(processList{viewer: &s.Session}),
		sql.WithServices(sql.Services{LoadInfile: s.conn.ReadFile})))
	s.vars = place(&busy.vars, *variable.NewSet(variable.Config{
		Base: s.state, Context: s.template, Memory: s.memory.Account, Exported: e.clustered(), OnChange: s.settingsChanged,
	}))
	s.vars.Start(s.conn.Collation, client.Capabilities&ClientInteractive != 0)
	onSuspension := func(hold *suspension.Hold) { s.process.Interrupt(suspended(hold)) }
	s.tracker = place(&busy.tracker, workTracker{e.cluster.Suspension.NewTracker(client.User+"@"+client.Address, onSuspension)})
	s.tracker.CountMemory(s.memory.Charged)
	s.waits = &busy.waits
	s.waits.idleWaits = idleWaits{admission: s.admission, tracker: s.tracker}
}

func (s *Local) addParts(busy *busyParts) {
	c := &s.core
	s.meter = place(&busy.meter, statementMeter{core: c})
	s.hotRows = place(&busy.hotRows, hotRowPolicy{core: c})
	s.tx = place(&busy.tx, txnManager{core: c, meter: s.meter, hotRows: s.hotRows})
	s.tx.replies, s.tx.onGrowth = confirmer{s.tx}, s.tx.afford
	s.tx.ahead = runahead.Runner{Pool: s.engine.shadows, Host: s.tx}
	s.tx.assign = s.assign
	s.retrier = place(&busy.retrier, retrier{core: c, meter: s.meter, tx: s.tx, locks: &busy.lockSet, runAgain: s.runAgain})
	s.parser = place(&busy.parser, planner.Parser{Cache: s.engine.plans, Process: s.process, Vars: s.vars, Memory: s.memory.Account})
	s.databases = place(&busy.databases, locator{core: c, tx: s.tx})
	s.locks = place(&busy.locks, lockHost{core: c, tx: s.tx, retrier: s.retrier, parser: s.parser, databases: s.databases})
	s.locks.Set = place(&busy.lockSet, *s.engine.locks.NewSet(lockset.Config{
		Host: s.locks, Process: s.process, Vars: s.vars, Memory: s.memory.Account, Origin: s.origin, StoreWaits: s.waits, LockWaits: &s.waits.idleWaits,
	}))
	s.tx.undo.tx, s.tx.guards, s.tx.grants, s.tx.holdsLocks = s.tx, s.locks.Guards, s.locks.Grants, s.holdsLocks
	if s.engine.clustered() {
		s.tx.permit = s.pinLocks
	}
	s.boundaries = place(&busy.boundaries, boundaries{core: c, tx: s.tx, retrier: s.retrier, locks: s.locks})

	s.prepared = place(&busy.prepared, preparedStatements{core: c, tx: s.tx, parser: s.parser})
	s.planner = place(&busy.planner, planner.Planner{Parser: s.parser, Databases: s.databases, Session: s.state, Access: s.access})
	s.queries = place(&busy.queries, queryRunner{core: c, meter: s.meter, tx: s.tx, databases: s.databases, planner: s.planner})
	s.setter = &setter{core: c, tx: s.tx, boundaries: s.boundaries, queries: s.queries}
	s.routines = &routineHost{
		core: c, tx: s.tx, parser: s.parser, prepared: s.prepared, databases: s.databases, queries: s.queries, setter: s.setter,
		boundaries: s.boundaries, runStatement: s.runStatement,
	}
	s.definitions = &definitionHost{core: c, tx: s.tx, databases: s.databases, planner: s.planner, queries: s.queries}
	s.descriptions = &descriptionHost{core: c, tx: s.tx, databases: s.databases, parser: s.parser, tls: s.conn.TLS}
	s.admin = &administrator{core: c, tx: s.tx, retrier: s.retrier, planner: s.planner}
}
