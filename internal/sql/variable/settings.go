package variable

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/optimize"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/process"
	"github.com/varvedb/varve/internal/sql/sequence"
	"github.com/varvedb/varve/internal/sql/zone"
)

// Settings are the system variables that every statement consults, decoded once whenever one changes.
// The varve_ variables that are off by default are explained in define.go.
type Settings struct {
	dialect
	SkippedPasses []string
	Pipeline      string
	DurableReads  string
	ReadFrom      string
	Roles         string
	Staging       Staging

	Autocommit, ReadOnly      bool
	ReadCommitted             bool // the isolation level that it has asked for is that, or less
	ImportChunk               int64
	SafeUpdates, ShedHotRows  bool
	KeepLocks                 bool
	LockTimeout, StoreTimeout time.Duration
	SlowAfter                 time.Duration
	SchemaLockTimeout         time.Duration
	Encoding                  Encoding
	FileCharset               string // @@character_set_database, if it has been set
	SelectLimit               int64
	sqlMode                   any
	collation                 sql.CollationID // of the connection, outside a routine
	Location                  *time.Location  // nil for UTC
	AutoIncrement             sequence.Series
	Timeouts                  process.Timeouts
	dialects                  dialects
}

// Staging describes a session that loads a dump. It is zero for any other.
type Staging struct {
	Database string // the only one that the session can use
	Original string // the name by which the dump's definitions may refer to it
	Step     int64  // the number under which the next definition is recorded, or zero
}

func (s *Set) load() {
	get := func(name string) any {
		value, _ := s.base.GetSessionVariable(s.ctx, name)
		return value
	}
	on := func(name string) bool { return get(name) == int8(1) }
	duration := func(name string, unit time.Duration) time.Duration {
		return time.Duration(min(max(get(name).(int64), 0), 1<<32)) * unit
	}
	seconds := func(name string) time.Duration { return duration(name, time.Second) }
	s.Settings = Settings{
		Autocommit:   on(sql.AutoCommitSessionVar),
		ReadOnly:     on("transaction_read_only") || on("tx_read_only"),
		DurableReads: get(durableReadsVariable).(string),
		ReadFrom:     get(ReadFromVariable).(string),
		Roles:        get(parse.RolesVariable).(string),
		Pipeline:     get(pipelineVariable).(string),
		// Gain: sql_safe_updates refuses an UPDATE or DELETE that may change a whole table by mistake. Not measured.
		// Off because it is off in MySQL, and applications send such statements on purpose.
		// Turn it on in sessions where people type statements.
		// Journal: none on the default; see docs/security.md. journal/bugs/hints-were-dropped.md has it as a hint.
		SafeUpdates:  on("sql_safe_updates"),
		ShedHotRows:  on(shedVariable),
		KeepLocks:    on(keepLocksVariable),
		LockTimeout:  seconds(lockTimeoutVariable),
		StoreTimeout: seconds(storeTimeoutVariable),
		SelectLimit:  get("sql_select_limit").(int64),
		sqlMode:      get(sql.SqlModeSessionVar),
	}
	s.AutoIncrement = sequence.Series{Step: uint64(get("auto_increment_increment").(int64)), Offset: uint64(get("auto_increment_offset").(int64))}
	weak := func(name string) bool { return strings.HasPrefix(fmt.Sprint(get(name)), "READ-") }
	s.ReadCommitted = weak("transaction_isolation") || weak("tx_isolation")
	s.ImportChunk = get(importChunkVariable).(int64)
	s.Staging = Staging{get(ImportInto).(string), get(importFromVariable).(string), get(importStepVariable).(int64)}
	s.SchemaLockTimeout = min(s.LockTimeout, seconds("lock_wait_timeout"))
	s.SlowAfter = time.Duration(get(slowAfterVariable).(float64) * float64(time.Second))
	s.Encoding = encodingOf(get("character_set_client"))
	// The stock collation is not the default one of its character set, so setting any character set changes one of the two.
	if charset := get("character_set_database"); charset != defaultVariables["character_set_database"] || get("collation_database") != defaultVariables["collation_database"] {
		s.FileCharset, _ = charset.(string)
	}
	s.Location, _ = zone.Parse(get(timeZoneVariable).(string))
	s.SkippedPasses = strings.FieldsFunc(get(skipPassesVariable).(string), func(r rune) bool { return r == ',' || r == ' ' })
	if slices.Contains(s.SkippedPasses, "all") {
		s.SkippedPasses = nil
		for _, pass := range optimize.Passes {
			s.SkippedPasses = append(s.SkippedPasses, pass.Name)
		}
	}
	planning := make([]byte, 0, 256)
	for _, name := range planningVariables {
		planning = append(fmt.Append(planning, get(name)), 0)
	}
	s.collation = s.base.GetCollation()
	sqlMode, _ := s.sqlMode.(string)
	s.dialects.own = RoutineSettings{sqlMode, s.collation}.dialect(string(planning))
	s.loadDialect()
	// Gain: max_execution_time ends a SELECT that runs too long, with error 3024. Not measured.
	// Off because it is 0 in MySQL, and no one limit suits both lookups and reports.
	// Turn it on in sessions whose queries are of no use after a deadline.
	// Journal: none on the default; see docs/security.md. journal/bugs/hints-were-dropped.md has it as a hint.
	s.Timeouts = process.Timeouts{Idle: seconds("wait_timeout"), Write: seconds("net_write_timeout"), Query: duration("max_execution_time", time.Millisecond)}
	s.onChange()
}
