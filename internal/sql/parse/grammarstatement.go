package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// clientStatement parses a statement that is not part of a routine.
func (g *grammar) clientStatement() sqlparser.Statement {
	switch {
	case g.peek().Is(queriesAndWrites...), g.sees("values"):
		return g.queryOrWrite()
	case g.isShow():
		return g.show()
	case g.peek().Is("analyze", "optimize", "checksum"):
		return g.maintain()
	case g.sees("set"):
		return g.clientSet()
	case g.atBoundary(), g.sees("begin"):
		return g.boundary()
	case g.atDefinition():
		return g.anyDefinition()
	case g.take("load"):
		return g.load()
	case g.take("use"):
		return g.use()
	case g.take("lock"):
		g.expect("tables", "table")
		return &sqlparser.LockTables{Tables: separated(g, g.lockedTable)}
	case g.take("unlock"):
		g.expect("tables", "table")
		return &sqlparser.UnlockTables{}
	case g.take("kill"):
		return &sqlparser.Kill{Connection: g.takeOne("query", "connection") != "query", ConnID: g.wholeNumber()}
	case g.takeOne("change replication", "start replica", "stop replica", "reset replica", "binlog") != "":
		return g.unsupported()
	}
	return g.simpleStatement()
}

func (g *grammar) clientSet() sqlparser.Statement {
	if roles := g.setRoles(); roles != nil {
		return roles
	}
	g.expect("set")
	set := g.set()
	if readOnly := must(setReadOnlyFrom(set)); readOnly != nil {
		return readOnly
	}
	return set
}

func (g *grammar) atDefinition() bool {
	return g.peek().Is("create", "alter", "drop", "rename") && !g.sees("drop prepare")
}

// anyDefinition parses a statement that makes, changes or drops something.
func (g *grammar) anyDefinition() sqlparser.Statement {
	if ast := g.accountDefinition(); ast != nil {
		return ast
	} else if ast := g.alterReadOnly(); ast != nil {
		return ast
	} else if g.takeOne("create spatial reference", "create or replace spatial reference", "alter ignore table") != "" {
		return g.unsupported()
	} else if g.sees("alter procedure") || g.sees("alter function") {
		return g.alterRoutine()
	} else if g.take("drop event") {
		g.skipTo()
		return &sqlparser.DDL{Action: sqlparser.DropStr, EventSpec: &sqlparser.EventSpec{}}
	} else if ast := g.definition(); ast != nil {
		return ast
	}
	return g.storedCode()
}

// simpleStatement parses those that are the same in a routine as outside one.
func (g *grammar) simpleStatement() sqlparser.Statement {
	switch g.takeOne("set", "call", "explain", "describe", "desc", "savepoint", "rollback", "release", "prepare", "execute", "deallocate", "drop",
		"signal", "resignal", "truncate", "grant", "revoke", "do", "get", "flush", "purge binary logs") {
	case "set":
		return g.set()
	case "call":
		return g.callProcedure()
	case "explain", "describe", "desc":
		return g.explain()
	case "savepoint":
		return &sqlparser.Savepoint{Identifier: g.identifier()}
	case "rollback":
		return g.rollbackToSavepoint()
	case "release":
		g.expect("savepoint")
		return &sqlparser.ReleaseSavepoint{Identifier: g.identifier()}
	case "prepare":
		name := g.identifier()
		g.expect("from")
		return &sqlparser.Prepare{Name: name, Expr: g.identifierOrText()}
	case "execute":
		return g.execute()
	case "deallocate", "drop":
		g.expect("prepare")
		return &sqlparser.Deallocate{Name: g.identifier()}
	case "signal":
		g.require(!g.atEnd() && !g.sees("set"))
		return new(g.signal())
	case "resignal":
		return &sqlparser.Resignal{Signal: g.signal()}
	case "truncate":
		g.take("table")
		return &sqlparser.DDL{Action: sqlparser.TruncateStr, Table: g.tableName()}
	case "grant":
		return g.grant()
	case "revoke":
		return g.revoke()
	case "do":
		return g.do()
	case "get":
		return g.diagnostics()
	case "flush":
		return g.flush()
	case "purge binary logs":
		return g.unsupported()
	}
	return g.queryOrWrite()
}

// unsupported passes over a statement that is refused only when it is run, since a stored routine may have one that never is.
func (g *grammar) unsupported() sqlparser.Statement {
	g.skipTo()
	return &sqlparser.OtherAdmin{}
}

func (g *grammar) use() sqlparser.Statement {
	name := g.identifier()
	if g.take("/") {
		name += "/" + g.identifier()
	}
	return &sqlparser.Use{DBName: sqlparser.NewTableIdent(name)}
}

func (g *grammar) lockedTable() *sqlparser.TableAndLockType {
	table := &sqlparser.AliasedTableExpr{Expr: g.tableName(), As: g.tableAlias()}
	return &sqlparser.TableAndLockType{Table: table, Lock: sqlparser.LockType(g.expect("read local", "read", "write", "low_priority write"))}
}

func (g *grammar) callProcedure() sqlparser.Statement {
	call := &sqlparser.Call{ProcName: g.routineName()}
	if !g.take("( )") && g.sees("(") {
		call.Params = enclosed(g, g.expr)
	}
	call.AsOf = g.asOf()
	return call
}

// do parses what follows DO.
func (g *grammar) do() sqlparser.Statement {
	return &Do{Query: &sqlparser.Select{SelectExprs: separated(g, g.selectItem), Lock: &sqlparser.Lock{}}}
}

func (g *grammar) explain() sqlparser.Statement {
	explain := &sqlparser.Explain{Analyze: g.takeOne("analyze", "extended") == "analyze"}
	if explain.Analyze {
		g.take("format = tree")
		explain.ExplainFormat = sqlparser.TreeStr
	} else if g.take("format =") {
		explain.ExplainFormat = g.identifierOrText()
	}
	explain.Plan, explain.Statement = g.take("plan"), g.queryOrWrite()
	if q, ok := explain.Statement.(sqlparser.SelectStatement); ok && explain.Analyze {
		g.refuseInto(q)
	}
	return explain
}

func (g *grammar) rollbackToSavepoint() sqlparser.Statement {
	g.expect("to", "work to")
	if !g.endsAt(g.next + 1) {
		g.take("savepoint")
	}
	return &sqlparser.RollbackSavepoint{Identifier: g.identifier()}
}

func (g *grammar) execute() sqlparser.Statement {
	execute := &sqlparser.Execute{Name: g.identifier()}
	if g.take("using") {
		execute.VarList = separated(g, g.identifier)
	}
	return execute
}

func (g *grammar) flush() sqlparser.Statement {
	flush := &sqlparser.Flush{Type: g.takeOne("no_write_to_binlog", "local")}
	flush.Option = &sqlparser.FlushOption{Name: g.expect("tables", "table", "privileges", "status", "hosts", "optimizer_costs", "user_resources",
		"logs", "binary logs", "engine logs", "error logs", "general logs", "relay logs", "slow logs")}
	switch option := flush.Option; option.Name {
	case "tables", "table":
		if !g.atEnd() && !g.sees("with") {
			option.Tables = separated(g, g.tableName)
		}
		option.ReadLock = g.take("with read lock")
	case "relay logs":
		if g.take("for channel") {
			option.Channel = g.quoted()
		}
	}
	return flush
}
