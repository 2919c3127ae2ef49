package variable

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/go-mysql-server/sql/variables"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/setting"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqlmode"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/write"
)

// MaxPacketBytes is @@max_allowed_packet. It leaves room for a value of 256 MiB
// to be escaped in the text of a statement.
const MaxPacketBytes = 320 << 20

// DefaultSlowAfter is the default of @@long_query_time. It is several times what a commit should take.
const DefaultSlowAfter = time.Second

// importChunkVariable, unless it is -1, sends the rows of an INSERT to the table's import, as the chunk of that number.
const importChunkVariable = "varve_import_chunk"

// These are for a session that loads a dump: see Staging.
const (
	ImportInto         = "varve_import_into"
	importFromVariable = "varve_import_from"
	importStepVariable = "varve_import_step"
)

// pipelineVariable lets a session's transactions hand hot rows on before they commit, and take
// them from others that do. Such a transaction may see a write that never commits, and its
// FOR UPDATE is no longer a mutex for work outside the database. See docs/hot-rows.md.
//
// Gain: the mix of docs/performance.md, offered 5,000 commits/s on a simulated store of 50-200 ms with clients on the
// node's machine, holds that rate with a p99 of 155-163 ms. On the defaults it makes 2,745-3,011 commits/s, with a p99
// of 11-12 s (three runs each, at 784a5cf). varve_durable_reads = 0 gains as much there, but not from 1 ms away: on
// earlier builds, whose reads were all provisional, that p99 was 13-15 s without pipelining and 167-171 ms with it.
// Later pipelined runs, some on a starved machine, had 171-438 ms.
// Off because it would silently break applications that act on what they read, or under a lock, before COMMIT. INHERIT
// leaves the choice to the database and then the node, and both are off by default.
// Turn it on when many transactions lock and update the same row, and the application retries error 1213 and does
// nothing outside the database until COMMIT has succeeded.
// Journal: journal/pipelined-hot-rows.md, and journal/predicted-writes.md for counters.
const pipelineVariable = "varve_pipeline_hot_rows"

// shedVariable is off in a session that would rather wait in a hot row's queue than be turned away.
//
// The opt-in is queueing: 0 here, or --queue-hot-rows for a whole node.
// Gain: no error 1213 from load shedding. On virtual time, a row that was offered 470 sales a second made about 235
// either way, and queueing spared 236 errors a second.
// Off because the queue can take the application's whole pool. With a flooded row, the other transactions' p99 was 18 s
// with queueing and 163-169 ms with shedding (real processes, three runs each, on an earlier build).
// Turn it on for clients that cannot retry, or a fixed set of workers that is meant to wait for one row.
// Journal: journal/load-shedding.md.
const shedVariable = "varve_shed_hot_rows"

// ReadFromVariable says where a session's autocommit queries and read-only transactions run. By default its account decides.
//
// Gain: reads no longer take the owner's processors or link. Each costs a round trip to the owner, shared with others.
// Off because only a database that an operator has given replicas has any, and a lone read is quicker on the owner.
// Turn it on for reports, downloads, and more lookups than one node can serve.
// Journal: journal/replicas.md.
const ReadFromVariable = "varve_read_from"

// The values of ReadFromVariable.
const ReadFromOwner, ReadFromReplica, ReadFromAccount = "owner", "replica", "account"

// The values of pipelineVariable. The first two are in the order that makes 0 and 1 mean them.
const PipelineOff, PipelineOn, PipelineInherit = "OFF", "ON", "INHERIT"

// The values of durableReadsVariable, which says whether a reply waits until the rows that it shows are durable.
// AUTO means that it does unless the transaction is pipelined, and ON keeps the session out of pipelining.
//
// The opt-in is provisional reads: varve_durable_reads = 0.
// Gain: a row that each transaction reads and then changes is no longer held to about ten commits a second. The mix of
// docs/performance.md, offered 5,000 commits/s on a simulated store of 50-200 ms with clients on the node's machine,
// holds that rate with a p99 of 159-164 ms. On the defaults it makes 2,745-3,011 commits/s, with a p99 of 11-12 s (three
// runs each, at 784a5cf).
// Off because a transaction may then be shown a commit that a crash undoes. Its own COMMIT fails, but its client has
// seen the value.
// Turn it on for such rows, if the application acts on nothing that it has read until COMMIT or ROLLBACK has succeeded.
// A plain SET n = n + 1 does not need it.
// Journal: journal/bugs/a-transaction-read-writes-that-never-committed.md.
const DurableReadsOff, DurableReadsOn, DurableReadsAuto = "OFF", "ON", "AUTO"

const (
	lockTimeoutVariable  = "innodb_lock_wait_timeout"
	storeTimeoutVariable = "varve_store_timeout"
	durableReadsVariable = "varve_durable_reads"
	keepLocksVariable    = "varve_keep_locks_during_uploads"
	skipPassesVariable   = "varve_skip_optimizer_passes"
	timeZoneVariable     = "time_zone"
	slowAfterVariable    = "long_query_time"
)

// planningVariables are those that the binder, the optimiser or a result's description looks at.
var planningVariables = []string{
	sql.SqlModeSessionVar, "collation_connection", "character_set_results", "group_concat_max_len", timeZoneVariable, skipPassesVariable,
}

// Define adjusts go-mysql-server's variables, which belong to the process. Call it before any session starts.
var Define = sync.OnceFunc(func() {
	variables.InitStatusVariables()
	sql.StatusVariables = lazyStatus{sql.StatusVariables}
	define := func(name string, dynamic bool, t sql.Type, value any) {
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Both), Dynamic: dynamic, Type: t, Default: value,
		}})
	}
	seconds := func(name string, value int64) {
		define(name, true, types.NewSystemIntType(name, 1, 1<<30, false), value)
	}
	// Scripts set the first before they make functions, and pt-online-schema-change reads the second.
	for _, name := range []string{"log_bin_trust_function_creators", "innodb_stats_persistent"} {
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Dynamic: true, Type: types.NewSystemBoolType(name), Default: int8(1),
		}})
	}
	seconds(lockTimeoutVariable, 50)
	seconds(storeTimeoutVariable, 30)
	define(slowAfterVariable, true, types.NewSystemDoubleType(slowAfterVariable, 0, 1<<25), DefaultSlowAfter.Seconds())
	// Gain: a second answer to compare with, from a plan made without some or all of the optimiser's passes. It is not
	// for speed, and its cost was not measured.
	// Off because with no passes a plan is nested loops and full scans.
	// Turn it on in one session, when the optimiser is suspected of a wrong answer (docs/queries.md).
	// Journal: journal/optimiser.md has the passes, and journal/fuzzing-the-planner.md the comparison.
	define(skipPassesVariable, true, types.NewSystemStringType(skipPassesVariable), "")
	define(durableReadsVariable, true, types.NewSystemEnumType(durableReadsVariable, DurableReadsOff, DurableReadsOn, DurableReadsAuto), DurableReadsAuto)
	// Gain: a large packet waits for memory instead of getting 1041, while others queue for its transaction's rows. Not measured.
	// Off because those others may hold the memory, and because it keeps the session out of pipelining.
	// Turn it on in a session that writes large values while its locks guard work outside the database.
	// Journal: journal/full-link.md, under "Rows".
	define(keepLocksVariable, true, types.NewSystemBoolType(keepLocksVariable), int8(0))
	define(pipelineVariable, true, types.NewSystemEnumType(pipelineVariable, PipelineOff, PipelineOn, PipelineInherit), PipelineInherit)
	define(ReadFromVariable, true, types.NewSystemEnumType(ReadFromVariable, ReadFromOwner, ReadFromReplica, ReadFromAccount), ReadFromAccount)
	define(shedVariable, true, types.NewSystemBoolType(shedVariable), int8(1))
	// Off by default: see write.RefuseWarningsVariable.
	define(write.RefuseWarningsVariable, true, types.NewSystemBoolType(write.RefuseWarningsVariable), int8(0))
	// Gain: rows are sorted and written straight into pages. On an earlier build, varve import loaded 20 million rows at
	// 372,000-392,000 a second on an idle 8-core node (docs/performance.md).
	// Off because it is a step of the import's protocol, as are the three variables below: the rows go to a job, not to
	// the table.
	// Turn it on through varve import, which sets them all, or in a loader that follows docs/import.md.
	// Journal: journal/importing.md.
	define(importChunkVariable, true, types.NewSystemIntType(importChunkVariable, -1, storage.MaxImportChunk, false), int64(-1))
	defineForSessions := func(name string, t sql.Type, value any) {
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session), Dynamic: true, Type: t, Default: value,
		}})
	}
	defineForSessions(parse.RolesVariable, types.NewSystemStringType(parse.RolesVariable), "")
	defineForSessions(ImportInto, types.NewSystemStringType(ImportInto), "")
	defineForSessions(importFromVariable, types.NewSystemStringType(importFromVariable), "")
	defineForSessions(importStepVariable, types.NewSystemIntType(importStepVariable, 0, 1<<62, false), int64(0))
	for _, name := range []string{"last_insert_id", "identity", "warning_count", "error_count"} { // those that are read-only are never sent to an earlier build
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session), Dynamic: name == "last_insert_id",
			Type: types.NewSystemUintType(name, 0, math.MaxUint64), Default: uint64(0),
		}})
	}
	define(terminologyVariable, true, types.NewSystemEnumType(terminologyVariable, "NONE"), "NONE")
	define("max_allowed_packet", false, types.NewSystemIntType("max_allowed_packet", 0, MaxPacketBytes, false), int64(MaxPacketBytes))
	if err := sql.SystemVariables.AssignValues(map[string]any{
		"collation_connection":   catalog.DefaultCollation.Name(),
		"collation_server":       catalog.DefaultCollation.Name(),
		"lower_case_file_system": 1,
		"lower_case_table_names": 2, // names are stored as they are spelled, and compared without regard to case
		"local_infile":           1,
		"system_time_zone":       "UTC",
		"transaction_isolation":  "SERIALIZABLE",
		"tx_isolation":           "SERIALIZABLE",
		"version":                Version,
		"version_comment":        "Varve",
	}); err != nil {
		panic(err)
	}
	guardVariables()
	defineReadOnlyVariables()
	defaultVariables = sql.NewBaseSession().GetAllSessionVariables()
	maps.DeleteFunc(defaultVariables, func(name string, _ any) bool {
		v, _, _ := sql.SystemVariables.GetGlobal(name)
		return v.IsReadOnly() || v.IsGlobalOnly()
	})
})

// defaultVariables are those that a session can set, with the values that they have on every node before any SET GLOBAL.
var defaultVariables map[string]any

// SetSlowAfter changes the global @@long_query_time, which belongs to the process.
func SetSlowAfter(limit time.Duration) error {
	Define()
	return sql.SystemVariables.AssignValues(map[string]any{slowAfterVariable: limit.Seconds()})
}

// lazyStatus gives a new session none of the library's status variables. There are hundreds, which were most of its memory.
type lazyStatus struct{ sql.StatusVariableRegistry }

func (lazyStatus) NewSessionMap() map[string]sql.StatusVarValue { return nil }

// go-mysql-server accepts every sql_mode that MySQL has, and acts on few. Those that would
// change an answer are honoured here, or refused. Package setting classifies the other variables.

var refusedModes = []string{
	sql.NoBackslashEscapes, sql.HighNotPrecedence, sql.NoUnsignedSubtraction, sql.PadCharToFullLength, sql.TimeTruncateFractional,
}

// reported has what Varve really does, where the library's default says otherwise.
var reported = map[string]any{
	"automatic_sp_privileges": false, "event_scheduler": "OFF", "have_statement_timeout": true, "lc_time_names": "en_US",
	"log_replica_updates": false, "log_slave_updates": false, "log_syslog": false, "protocol_version": 10,
	"admin_tls_version": "", "tls_version": "TLSv1.2,TLSv1.3",
	"validate_password.length": 0, "validate_password.mixed_case_count": 0, "validate_password.number_count": 0, "validate_password.special_char_count": 0,
	"max_sp_recursion_depth": 64, // the limit on all nested calls
}

// guardVariables covers SET GLOBAL too.
func guardVariables() {
	setting.Install()
	for name, value := range reported {
		setting.Report(name, value)
	}
	setting.Report(sql.SqlModeSessionVar, sqlmode.Default)
	found, _, _ := sql.SystemVariables.GetGlobal(sql.SqlModeSessionVar)
	mode := found.(*sql.MysqlSystemVariable)
	mode.NotifyChanged = func(_ *sql.Context, _ sql.SystemVariableScope, to sql.SystemVarValue) error {
		return checkModes(mode, to.Val)
	}
	found, _, _ = sql.SystemVariables.GetGlobal("default_storage_engine")
	found.(*sql.MysqlSystemVariable).NotifyChanged = checkEngine
}

// checkEngine refuses those whose tables do not keep their own rows, as ENGINE does.
func checkEngine(_ *sql.Context, _ sql.SystemVariableScope, to sql.SystemVarValue) error {
	if slices.Contains([]any{"BLACKHOLE", "FEDERATED", "MRG_MYISAM", "PERFORMANCE_SCHEMA"}, to.Val) {
		return sqlerr.Code{Number: 1286, State: "42000"}.New("Unknown storage engine '%s'", to.Val)
	}
	return nil
}

func checkModes(v *sql.MysqlSystemVariable, value any) error {
	modes, err := v.Type.(sql.SetType).BitsToString(value.(uint64))
	for mode := range strings.SplitSeq(modes, ",") {
		if slices.Contains(refusedModes, mode) {
			return sqlerr.Unsupported.New("sql_mode %s is not supported", mode)
		}
	}
	return err
}
