package forward

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/cluster/rpc/rpctest"
	"github.com/varvedb/varve/internal/sql/parse"
)

// echo answers with its arguments, in columns that have the statement's database and collation.
type echo struct {
	fragileSession
	result *sqltypes.Result
}

func (echo) Close() {}

func (e echo) Handle(request *Request, _ func(*sqltypes.Result) error) Reply {
	e.result.Fields[1].Database, e.result.Fields[1].Charset = request.Statement.Database(""), uint32(request.Statement.Collation())
	e.result.Rows[0] = request.Args
	return Reply{Result: *e.result}
}

func dialEcho(t *testing.T) (st *parse.Statement, run func(*parse.Statement) *querypb.Field) {
	near, far := rpctest.Listen(t), rpctest.Listen(t)
	t.Cleanup(Serve(far, Limits{Sessions: 10, RequestBytes: 1 << 20}, func(*Inbound) Session {
		return echo{result: &sqltypes.Result{Fields: []*querypb.Field{{Name: "first"}, {Name: "second"}}, Rows: [][]sqltypes.Value{nil}}}
	}).Close)
	link, err := Dial(t.Context(), near, far.Self(), Identity{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	if st, err = parse.Prepare("select ?, ?", sqlparser.ParserOptions{}); err != nil {
		t.Fatal(err)
	}
	args := []sqltypes.Value{sqltypes.NewInt64(1), sqltypes.NewInt64(2)}
	return st, func(st *parse.Statement) *querypb.Field {
		reply, err := link.Run(t.Context(), &Request{Statement: st, Args: args}, Client{})
		if err != nil {
			t.Fatal(err)
		}
		return reply.Result.Fields[1]
	}
}

func TestOneTextInTwoDatabasesOrCollationsIsTwoStatements(t *testing.T) {
	st, run := dialEcho(t)
	for _, database := range []string{"one", "two", "one", ""} {
		for _, collation := range []sql.CollationID{sql.Collation_utf8mb4_bin, sql.Collation_utf8mb4_general_ci} {
			if got := run(st.InDatabase(database).InCollation(collation)); got.Database != database || got.Charset != uint32(collation) {
				t.Errorf("in %q and %v: got %v", database, collation, got)
			}
		}
	}
}

func TestARepeatedStatementAllocatesLittleAtEitherEnd(t *testing.T) {
	st, run := dialEcho(t)
	st = st.InDatabase("one")
	const most = 12 // two reads by TLS, two frames, the arguments, a row, and some that the race detector adds
	if got := testing.AllocsPerRun(1000, func() { run(st) }); got > most {
		t.Errorf("%v allocations", got)
	}
}
