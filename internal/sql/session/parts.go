package session

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/readonly"
	"github.com/varvedb/varve/internal/sql/variable"
)

// newSession takes the node that the client is connected to, if that is another.
func (e *Engine) newSession(client sql.Client, conn Conn, origin rpc.ID) *Session {
	if conn.ID == 0 {
		conn.ID = e.NewConnectionID()
	}
	s := &Session{
		BaseSession: sql.NewBaseSessionWithClientServer("", client, conn.ID),
		engine:      e,
		conn:        conn,
		origin:      origin,
		admission:   e.shares.NewSeat(),
		reads:       &readObserver{},
		run:         &execution{},
	}
	s.router.local = s
	e.addClientParts(s, client)
	e.addTransactionParts(s)
	e.addStatementParts(s)
	e.processes.Add(s.process)
	return s
}

func (e *Engine) addClientParts(s *Session, client sql.Client) {
	forwarded := s.origin != ""
	principal := account.NewPrincipal(e, s.conn.Account, client, forwarded)
	s.process = process.New(process.Connection{ID: s.conn.ID, Address: s.conn.Address, Client: client, Principal: principal, Forwarded: forwarded}, s.conn.Close)
	s.access = privilege.NewChecker(e.grants, principal, client)
	s.modes = readonly.NewGuard(e.system, e.log, func() bool { return s.access.HasGlobal(s.template, sql.PrivilegeType_Super) })
	evict := func(again bool) { s.process.Evict(e.log, again) }
	s.memory = &memoryAccount{Account: e.workMemory.NewAccount(evict), reply: e.replyMemory.NewAccount(evict)}
	s.template = sql.NewContext(s.process.Context(),
		sql.WithSession(s),
		sql.WithMemoryManager(e.memory),
		sql.WithProcessList(processList{viewer: s}),
		sql.WithServices(sql.Services{LoadInfile: s.conn.ReadFile}))
	s.vars = variable.NewSet(variable.Config{
		Base: s.BaseSession, Context: s.template, Memory: s.memory.Account, Exported: e.cluster.Peers != nil, OnChange: s.settingsChanged,
	})
	s.vars.Start(s.conn.Collation)
	onSuspension := func(hold *suspension.Hold) { s.process.Interrupt(suspended(hold)) }
	s.tracker = &workTracker{e.cluster.Suspension.NewTracker(client.User+"@"+client.Address, onSuspension)}
	s.tracker.CountMemory(s.memory.Charged)
	s.waits = &storeWaits{idleWaits: idleWaits{admission: s.admission, tracker: s.tracker}}
}

func (e *Engine) addTransactionParts(s *Session) {
	s.auditor = &auditor{state: s.BaseSession, process: s.process, access: s.access, logger: e.log}
	s.meter = &statementMeter{process: s.process, vars: s.vars, run: s.run, waits: s.waits, auditor: s.auditor, recorder: e.recorder}
	s.hotRows = &hotRowPolicy{
		vars: s.vars, admission: s.admission, run: s.run,
		system: e.system, queueHotRows: e.queueHotRows, pipelineHotRows: e.pipelineHotRows,
	}
	s.tx = &txnManager{state: s.BaseSession,
		process: s.process, vars: s.vars, modes: s.modes, memory: s.memory, run: s.run, reads: s.reads, waits: s.waits,
		tracker: s.tracker, meter: s.meter, hotRows: s.hotRows,
		catalog: e.catalog, counts: &e.counts, replayBudget: e.replayBudget, clustered: e.cluster.Peers != nil,
		implicitLockBytes: e.workMemory.Bytes() / implicitLocksInWorkBytes, rehearsing: &e.rehearsing,
	}
	s.tx.onGrowth = s.tx.afford
	if s.tx.clustered {
		s.tx.permit = s.pinLocks
	}
	s.replayer = &replayer{
		state: s.BaseSession, vars: s.vars, memory: s.memory, run: s.run, meter: s.meter, tx: s.tx, runAgain: s.runAgain,
		counts: &e.counts, replayBudget: e.replayBudget,
	}
	s.sender = &rowSender{admission: s.admission, process: s.process, run: s.run, meter: s.meter, tx: s.tx}
	s.parser = &parser{process: s.process, vars: s.vars, memory: s.memory, statements: e.statements}
	s.databases = &locator{
		state: s.BaseSession, access: s.access, vars: s.vars, memory: s.memory, run: s.run, reads: s.reads, waits: s.waits,
		process: s.process, tracker: s.tracker, tx: s.tx,
		catalog: e.catalog, system: e.system, snapshots: &e.snapshots, retention: e.retention, reach: e.reach,
	}
	s.locks = &lockSet{
		state: s.BaseSession, process: s.process, access: s.access, vars: s.vars, run: s.run, waits: s.waits, tx: s.tx,
		replayer: s.replayer, parser: s.parser, databases: s.databases,
		catalog: e.catalog, table: &e.namedLocks, clustered: e.cluster.Peers != nil,
		named: e.namedLocks.NewHolder(s.process.Label, s.memory.Account, &s.waits.idleWaits),
	}
	s.boundaries = &boundaries{
		state: s.BaseSession, vars: s.vars, run: s.run, reads: s.reads, tx: s.tx, replayer: s.replayer, locks: s.locks,
		catalog: e.catalog,
	}
}

func (e *Engine) addStatementParts(s *Session) {
	s.prepared = &preparedStatements{state: s.BaseSession, access: s.access, vars: s.vars, tracker: s.tracker, tx: s.tx, parser: s.parser, replayBudget: e.replayBudget}
	s.planner = &planner{
		parser: s.parser, databases: s.databases,
		state: s.BaseSession, access: s.access, vars: s.vars, catalog: e.catalog, plans: &e.plans, counts: &e.counts,
	}
	s.queries = &queryRunner{
		state: s.BaseSession, access: s.access, vars: s.vars, run: s.run, meter: s.meter, tx: s.tx, databases: s.databases,
		planner: s.planner,
	}
	s.setter = &setter{state: s.BaseSession, access: s.access, vars: s.vars, run: s.run, tx: s.tx, boundaries: s.boundaries, queries: s.queries}
	s.routines = &routineHost{
		vars: s.vars, state: s.BaseSession, process: s.process, access: s.access, memory: s.memory, run: s.run, reads: s.reads, tx: s.tx,
		parser: s.parser, prepared: s.prepared, databases: s.databases, queries: s.queries, setter: s.setter, boundaries: s.boundaries,
		runStatement: s.runStatement, now: e.now,
	}
	s.definitions = &definitionHost{
		state: s.BaseSession, process: s.process, access: s.access, run: s.run, tx: s.tx, databases: s.databases, planner: s.planner,
		queries: s.queries, vars: s.vars,
		catalog: e.catalog, workMemory: e.workMemory,
	}
	s.descriptions = &descriptionHost{
		state: s.BaseSession, process: s.process, access: s.access, memory: s.memory, run: s.run, waits: s.waits, tx: s.tx,
		databases: s.databases, tls: s.conn.TLS,
		catalog: e.catalog, system: e.system, grants: e.grants, parser: s.parser, activity: e.activity, nodeStatus: e.Status,
	}
	s.admin = &administrator{
		state: s.BaseSession, process: s.process, access: s.access, modes: s.modes, run: s.run, auditor: s.auditor, tx: s.tx,
		replayer: s.replayer, planner: s.planner, databases: s.databases,
		system: e.system, grants: e.grants, commands: e.commands, processes: e.processes,
	}
}
