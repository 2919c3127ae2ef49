package parse

import "github.com/dolthub/vitess/go/vt/sqlparser"

// Begin is the AST of BEGIN and START TRANSACTION. Unlike sqlparser's nodes, it and End keep the options.
type Begin struct {
	sqlparser.Begin
	ReadOnly, ReadWrite, Snapshot bool
}

// End is the AST of COMMIT and ROLLBACK.
type End struct {
	sqlparser.Commit
	Keep           bool // it is a COMMIT
	Chain, Release bool
}

const startTransaction = "start transaction"

// atBoundary reports whether START TRANSACTION, COMMIT or ROLLBACK of a whole transaction comes next.
func (g *grammar) atBoundary() bool {
	return g.sees(startTransaction) || g.sees("commit") || g.sees("rollback") && !g.sees("rollback to") && !g.sees("rollback work to")
}

// boundary parses one of those, or BEGIN.
func (g *grammar) boundary() sqlparser.Statement {
	verb := g.expect("begin", startTransaction, "commit", "rollback")
	if verb == startTransaction {
		return g.startOptions()
	}
	g.take("work")
	if verb == "begin" {
		return &Begin{}
	}
	return &End{Keep: verb == "commit", Chain: g.takeOne("and chain", "and no chain") == "and chain", Release: g.takeOne("release", "no release") == "release"}
}

func (g *grammar) startOptions() *Begin {
	begin := &Begin{}
	for more := !g.atEnd(); more; more = g.take(",") {
		switch g.expect("read only", "read write", "with consistent snapshot") {
		case "read only":
			begin.ReadOnly = true
		case "read write":
			begin.ReadWrite = true
		default:
			begin.Snapshot = true
		}
	}
	g.require(!begin.ReadOnly || !begin.ReadWrite)
	return begin
}

// withOptions makes a Begin or an End of the node that bareBoundary returns.
func withOptions(ast sqlparser.Statement) sqlparser.Statement {
	switch ast.(type) {
	case *sqlparser.Begin:
		return &Begin{}
	case *sqlparser.Commit:
		return &End{Keep: true}
	case *sqlparser.Rollback:
		return &End{}
	}
	return ast
}

var bareBoundaries = []phrase[sqlparser.Statement]{
	{startTransaction, &sqlparser.Begin{}}, {"commit", &sqlparser.Commit{}}, {"commit work", &sqlparser.Commit{}},
	{"rollback", &sqlparser.Rollback{}}, {"rollback work", &sqlparser.Rollback{}},
}

// bareBoundary parses a boundary in a routine, or returns nil if it has options.
func (g *grammar) bareBoundary() sqlparser.Statement {
	for _, bare := range bareBoundaries {
		if n, all := g.match(bare.words); all && g.endsAt(g.next+n) {
			g.next += n
			return bare.meaning
		}
	}
	return nil
}
