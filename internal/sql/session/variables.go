package session

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/go-mysql-server/sql/variables"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/optimize"
	"github.com/varvedb/varve/internal/sql/sequence"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/write"
	"github.com/varvedb/varve/internal/sql/zone"
)

// MaxPacketBytes is @@max_allowed_packet. It leaves room for a value of 256 MiB
// to be escaped in the text of a statement.
const MaxPacketBytes = 320 << 20

const maxSettingBytes = 4 << 10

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

// defineVariables adjusts go-mysql-server's variables, which belong to the process.
var defineVariables = sync.OnceFunc(func() {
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
	seconds(lockTimeoutVariable, 50)
	seconds(storeTimeoutVariable, 30)
	define(slowAfterVariable, true, types.NewSystemDoubleType(slowAfterVariable, 0, 1<<25), DefaultSlowAfter.Seconds())
	define(skipPassesVariable, true, types.NewSystemStringType(skipPassesVariable), "")
	define(durableReadsVariable, true, types.NewSystemBoolType(durableReadsVariable), int8(0))
	define(keepLocksVariable, true, types.NewSystemBoolType(keepLocksVariable), int8(0))
	define(pipelineVariable, true, types.NewSystemEnumType(pipelineVariable, pipelineOff, pipelineOn, pipelineInherit), pipelineInherit)
	define(shedVariable, true, types.NewSystemBoolType(shedVariable), int8(1))
	define(write.RefuseWarningsVariable, true, types.NewSystemBoolType(write.RefuseWarningsVariable), int8(0))
	define(importChunkVariable, true, types.NewSystemIntType(importChunkVariable, -1, storage.MaxImportChunk, false), int64(-1))
	define("max_allowed_packet", false, types.NewSystemIntType("max_allowed_packet", 0, MaxPacketBytes, false), int64(MaxPacketBytes))
	if err := sql.SystemVariables.AssignValues(map[string]any{
		"collation_connection":  catalog.DefaultCollation.Name(),
		"collation_server":      catalog.DefaultCollation.Name(),
		"local_infile":          1,
		"system_time_zone":      "UTC",
		"transaction_isolation": "SERIALIZABLE",
		"tx_isolation":          "SERIALIZABLE",
		"version":               Version,
		"version_comment":       "Varve",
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

// defaultVariables are those that a session can set, as they are on every node before any SET GLOBAL.
var defaultVariables map[string]any

// DefaultSlowAfter is the stock value of @@long_query_time. It is several times what a commit should take.
const DefaultSlowAfter = time.Second

// SetSlowAfter changes the global @@long_query_time, which belongs to the process.
func SetSlowAfter(limit time.Duration) error {
	defineVariables()
	return sql.SystemVariables.AssignValues(map[string]any{slowAfterVariable: limit.Seconds()})
}

// Version is the MySQL version that Varve claims to be.
const Version = "8.0.33-Varve"

// settings holds the variables that every statement consults.
type settings struct {
	planning      string // the values of all those that a plan depends on
	skippedPasses []string
	pipeline      string

	autocommit, readOnly, durableReads bool
	importChunk                        int64
	safeUpdates, shedHotRows           bool
	keepLocks                          bool
	lockTimeout, storeTimeout          time.Duration
	slowAfter                          time.Duration
	schemaLockTimeout                  time.Duration
	asciiOnly                          bool // the client has said that it sends some encoding other than UTF-8
	selectLimit                        int64
	sqlMode                            any
	parser                             sqlparser.ParserOptions
	textType                           sql.Type       // of a string constant
	location                           *time.Location // nil for UTC
	autoIncrement                      sequence.Series
}

func (s *Session) loadSettings() {
	get := func(name string) any {
		value, _ := s.BaseSession.GetSessionVariable(s.template, name)
		return value
	}
	on := func(name string) bool { return get(name) == int8(1) }
	duration := func(name string, unit time.Duration) time.Duration {
		return time.Duration(min(max(get(name).(int64), 0), 1<<32)) * unit
	}
	seconds := func(name string) time.Duration { return duration(name, time.Second) }
	s.process.setTimeouts(Timeouts{
		Idle: seconds("wait_timeout"), Write: seconds("net_write_timeout"), query: duration("max_execution_time", time.Millisecond),
	})
	s.settings = settings{
		autocommit:   on(sql.AutoCommitSessionVar),
		readOnly:     on("transaction_read_only") || on("tx_read_only"),
		durableReads: on(durableReadsVariable),
		pipeline:     get(pipelineVariable).(string),
		safeUpdates:  on("sql_safe_updates"),
		shedHotRows:  on(shedVariable),
		keepLocks:    on(keepLocksVariable),
		lockTimeout:  seconds(lockTimeoutVariable),
		storeTimeout: seconds(storeTimeoutVariable),
		selectLimit:  get("sql_select_limit").(int64),
		sqlMode:      get(sql.SqlModeSessionVar),
	}
	s.settings.autoIncrement = sequence.Series{Step: uint64(get("auto_increment_increment").(int64)), Offset: uint64(get("auto_increment_offset").(int64))}
	s.settings.importChunk = get(importChunkVariable).(int64)
	s.settings.schemaLockTimeout = min(s.settings.lockTimeout, seconds("lock_wait_timeout"))
	s.settings.slowAfter = time.Duration(get(slowAfterVariable).(float64) * float64(time.Second))
	s.settings.asciiOnly = !isReadAsUTF8(get("character_set_client"))
	s.settings.location, _ = zone.Parse(get(timeZoneVariable).(string))
	s.run.zone = nil
	s.settings.textType = types.CreateLongText(s.GetCollation())
	s.settings.skippedPasses = strings.FieldsFunc(get(skipPassesVariable).(string), func(r rune) bool { return r == ',' || r == ' ' })
	if slices.Contains(s.settings.skippedPasses, "all") {
		s.settings.skippedPasses = nil
		for _, pass := range optimize.Passes {
			s.settings.skippedPasses = append(s.settings.skippedPasses, pass.Name)
		}
	}
	for _, name := range planningVariables {
		s.settings.planning += fmt.Sprint(get(name), "\x00")
	}
	s.settings.parser = sql.LoadSqlMode(s.template).ParserOptions()
}

// Zone returns the time zone of the running statement.
func (s *Session) Zone() *zone.Zone {
	if s.run.zone == nil && s.settings.location != nil && s.run.request != nil {
		s.run.zone = zone.New(s.settings.location, s.run.request.time)
	}
	return s.run.zone
}

// AutoIncrement implements storage.Session.
func (s *Session) AutoIncrement() sequence.Series { return s.settings.autoIncrement }

// GetSessionVariable implements sql.Session. The planner asks for sql_mode many
// times a statement, and the base session spells it out from its bits each time.
func (s *Session) GetSessionVariable(ctx *sql.Context, name string) (any, error) {
	if strings.EqualFold(name, sql.SqlModeSessionVar) {
		return s.settings.sqlMode, nil
	}
	if (name == "collation_database" || name == "character_set_database") && ctx != s.template && s.run.request != nil {
		collation, err := s.databaseCollation(ctx)
		if name == "collation_database" {
			return collation.Name(), err
		}
		return collation.CharacterSet().Name(), err
	}
	if isReadOnlyVariable(name) {
		_, value, _ := sql.SystemVariables.GetGlobal(name)
		return value, nil
	}
	return s.BaseSession.GetSessionVariable(ctx, name)
}

// databaseCollation returns that of the current database, without making it the transaction's main database.
func (s *Session) databaseCollation(ctx *sql.Context) (sql.CollationID, error) {
	name := s.GetCurrentDatabase()
	if name == "" || !storedDatabase(name) {
		return catalog.DefaultCollation, nil
	}
	defer func(was bool) { s.run.executing = was }(s.run.executing)
	s.run.executing = false
	d, err := s.open(ctx, name)
	if sql.ErrDatabaseNotFound.Is(err) {
		return catalog.DefaultCollation, nil
	} else if err != nil {
		return 0, err
	}
	return d.GetCollation(ctx), nil
}

// SetSessionVariable implements sql.Session.
func (s *Session) SetSessionVariable(ctx *sql.Context, name string, v any) error {
	if text, ok := v.(string); ok && len(text) > maxSettingBytes {
		return sql.ErrInvalidSystemVariableValue.New(name, text)
	} else if ok && strings.EqualFold(name, timeZoneVariable) {
		if _, err := zone.Parse(text); err != nil {
			return err
		}
	}
	return s.assign(variable{name: strings.ToLower(name), system: true}, value{v: v})
}

// GetUserVariable implements sql.Session. Copies of a large one can fill memory
// within a single row, so this is a chance to stop.
func (s *Session) GetUserVariable(ctx *sql.Context, name string) (sql.Type, any, error) {
	if ctx != s.template && ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	return s.BaseSession.GetUserVariable(ctx, name)
}

// SetUserVariable implements sql.Session.
func (s *Session) SetUserVariable(ctx *sql.Context, name string, v any, t sql.Type) error {
	if err := s.afford(ctx, expr.ValueBytes(v)); err != nil {
		return err
	}
	return s.assign(variable{name: strings.ToLower(name)}, value{v, t})
}

type variable struct {
	name     string
	system   bool
	prepared bool // it is the name of a statement
}

type value struct {
	v any
	t sql.Type // of a user variable
}

// assign sets a variable, and keeps its first value in case of a restart.
func (s *Session) assign(x variable, to value) error {
	h, old := &s.tx.log, s.get(x)
	if err := s.set(x, to); err != nil {
		return err
	}
	s.run.assigned = true
	if _, kept := h.variables[x]; !kept {
		if h.variables == nil {
			h.variables = map[variable]value{}
		}
		h.variables[x] = old
	}
	return nil
}

// swapVariables gives variables values that they have had, and returns those that they had now.
func (s *Session) swapVariables(values map[variable]value) map[variable]value {
	if len(values) == 0 {
		return nil
	}
	current := make(map[variable]value, len(values))
	for x, to := range values {
		current[x] = s.get(x)
		s.set(x, to)
	}
	return current
}

func (s *Session) get(x variable) (current value) {
	if x.system {
		current.v, _ = s.GetSessionVariable(s.template, x.name)
	} else {
		current.t, current.v, _ = s.GetUserVariable(s.template, x.name)
	}
	return current
}

func (s *Session) set(x variable, to value) (err error) {
	defer func() {
		if err == nil {
			s.noteChange(x)
		}
	}()
	if !x.system {
		s.keepVariable(x, expr.ValueBytes(to.v))
		return s.BaseSession.SetUserVariable(s.template, x.name, to.v, to.t)
	}
	defer s.loadSettings()
	return s.BaseSession.SetSessionVariable(s.template, x.name, to.v)
}
