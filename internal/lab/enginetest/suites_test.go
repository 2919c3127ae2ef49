package enginetest

import (
	"slices"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/queries"
)

// forgetPlansAndWording takes out of some scripts the plan that the library would make, and its words for a
// warning. Their answers are still checked, and so are the number and the codes of their warnings.
func forgetPlansAndWording() {
	for _, script := range slices.Concat(queries.ScriptTests, queries.GeneratedColumnTests, queries.IndexedExpressionsScriptTests,
		queries.CharsetCollationEngineTests, queries.IndexPrefixQueries, queries.ForeignKeyTests) {
		for i := range script.Assertions {
			a := &script.Assertions[i]
			a.ExpectedIndexes, a.JoinTypes, a.ExpectedPlan, a.CheckIndexedAccess = nil, nil, "", false
			a.ExpectedWarningMessageSubstring = ""
		}
	}
}

// countTextInCharacters corrects three answers. The library takes the n of TEXT(n) for bytes, but MySQL's
// manual has it count characters, which here take four bytes each.
func countTextInCharacters() {
	types := map[string]string{"DESCRIBE tiny": "text", "DESCRIBE smallt": "mediumtext", "DESCRIBE mediumt": "longtext"}
	for _, script := range queries.ScriptTests {
		for _, a := range script.Assertions {
			if name, wrong := types[a.Query]; wrong {
				a.Expected[0][1] = name
			}
		}
	}
}

// suites leaves out those that compare plans with the in-memory engine's, those
// for its sessions, accounts and transactions, which Varve replaces and tests
// itself, and those for whole features that Varve refuses: events, files, and
// FULLTEXT, SPATIAL and VECTOR indexes.
var suites = map[string]func(*testing.T, enginetest.Harness){
	// Queries, joins and functions
	"Queries":                          enginetest.TestQueries,
	"JoinQueries":                      enginetest.TestJoinQueries,
	"LateralJoinQueries":               enginetest.TestLateralJoinQueries,
	"JSONTableQueries":                 enginetest.TestJSONTableQueries,
	"JSONTableScripts":                 enginetest.TestJSONTableScripts,
	"OrderByGroupBy":                   enginetest.TestOrderByGroupBy,
	"ColumnAliases":                    enginetest.TestColumnAliases,
	"DerivedTableOuterScopeVisibility": enginetest.TestDerivedTableOuterScopeVisibility,
	"AmbiguousColumnResolution":        enginetest.TestAmbiguousColumnResolution,
	"QueryErrors":                      enginetest.TestQueryErrors,
	"Convert":                          enginetest.TestConvert,
	"WindowFunctions":                  enginetest.TestWindowFunctions,
	"WindowRowFrames":                  enginetest.TestWindowRowFrames,
	"WindowRangeFrames":                enginetest.TestWindowRangeFrames,
	"NamedWindows":                     enginetest.TestNamedWindows,
	"NaturalJoin":                      enginetest.TestNaturalJoin,
	"NaturalJoinEqual":                 enginetest.TestNaturalJoinEqual,
	"NaturalJoinDisjoint":              enginetest.TestNaturalJoinDisjoint,
	"InnerNestedInNaturalJoins":        enginetest.TestInnerNestedInNaturalJoins,
	"DateParse":                        enginetest.TestDateParse,
	"NullRanges":                       enginetest.TestNullRanges,
	"TupleQueries":                     enginetest.TestTupleQueries,
	"SQLLogicTests":                    enginetest.TestSQLLogicTests,
	"TimeQueries":                      enginetest.TestTimeQueries,
	"InfoSchema":                       enginetest.TestInfoSchema,
	"ShowTableStatus":                  enginetest.TestShowTableStatus,
	"SpatialQueries":                   enginetest.TestSpatialQueries,
	"JoinOps":                          func(t *testing.T, h enginetest.Harness) { enginetest.TestJoinOps(t, h, enginetest.DefaultJoinOpTests) },
	"JsonScripts":                      func(t *testing.T, h enginetest.Harness) { enginetest.TestJsonScripts(t, h, nil) },

	// Scripts
	"Scripts":                 enginetest.TestScripts,
	"NumericErrorScripts":     enginetest.TestNumericErrorScripts,
	"SpatialScripts":          enginetest.TestSpatialScripts,
	"CharsetCollationEngine":  enginetest.TestCharsetCollationEngine,
	"AnsiQuotesSqlMode":       enginetest.TestAnsiQuotesSqlMode,
	"Blobs":                   enginetest.TestBlobs,
	"VectorType":              enginetest.TestVectorType,
	"Views":                   enginetest.TestViews,
	"RecursiveViewDefinition": enginetest.TestRecursiveViewDefinition,
	"Triggers":                enginetest.TestTriggers,
	"RollbackTriggers":        enginetest.TestRollbackTriggers,
	"ShowTriggers":            enginetest.TestShowTriggers,
	"TriggerErrors":           enginetest.TestTriggerErrors,
	"StoredProcedures":        enginetest.TestStoredProcedures,

	// Writes
	"InsertInto":                              enginetest.TestInsertInto,
	"InsertIgnoreInto":                        enginetest.TestInsertIgnoreInto,
	"InsertIntoErrors":                        enginetest.TestInsertIntoErrors,
	"InsertDuplicateKeyKeyless":               enginetest.TestInsertDuplicateKeyKeyless,
	"IgnoreIntoWithDuplicateUniqueKeyKeyless": enginetest.TestIgnoreIntoWithDuplicateUniqueKeyKeyless,
	"ReplaceInto":                             enginetest.TestReplaceInto,
	"ReplaceIntoErrors":                       enginetest.TestReplaceIntoErrors,
	"Update":                                  enginetest.TestUpdate,
	"UpdateIgnore":                            enginetest.TestUpdateIgnore,
	"UpdateErrors":                            enginetest.TestUpdateErrors,
	"Delete":                                  enginetest.TestDelete,
	"DeleteErrors":                            enginetest.TestDeleteErrors,
	"Truncate":                                enginetest.TestTruncate,
	"SpatialInsertInto":                       enginetest.TestSpatialInsertInto,
	"SpatialUpdate":                           enginetest.TestSpatialUpdate,
	"SpatialDelete":                           enginetest.TestSpatialDelete,
	"PkOrdinalsDML":                           enginetest.TestPkOrdinalsDML,
	"GeneratedColumns":                        enginetest.TestGeneratedColumns,
	"ColumnDefaults":                          enginetest.TestColumnDefaults,
	"OnUpdateExprScripts":                     enginetest.TestOnUpdateExprScripts,
	"RowLimit":                                enginetest.TestRowLimit,

	// DDL
	"CreateTable":             enginetest.TestCreateTable,
	"DropTable":               enginetest.TestDropTable,
	"RenameTable":             enginetest.TestRenameTable,
	"RenameColumn":            enginetest.TestRenameColumn,
	"AddColumn":               enginetest.TestAddColumn,
	"ModifyColumn":            enginetest.TestModifyColumn,
	"DropColumn":              enginetest.TestDropColumn,
	"DropColumnKeylessTables": enginetest.TestDropColumnKeylessTables,
	"AlterTable":              enginetest.TestAlterTable,
	"AddDropPks":              enginetest.TestAddDropPks,
	"PkOrdinalsDDL":           enginetest.TestPkOrdinalsDDL,
	"CreateDatabase":          enginetest.TestCreateDatabase,
	"DropDatabase":            enginetest.TestDropDatabase,

	// Indexes
	"Indexes":             enginetest.TestIndexes,
	"IndexPrefix":         enginetest.TestIndexPrefix,
	"IndexedExpressions":  enginetest.TestIndexedExpressions,
	"ComplexIndexQueries": enginetest.TestComplexIndexQueries,

	// Constraints
	"CreateForeignKeys":          enginetest.TestCreateForeignKeys,
	"DropForeignKeys":            enginetest.TestDropForeignKeys,
	"ForeignKeys":                enginetest.TestForeignKeys,
	"CreateCheckConstraints":     enginetest.TestCreateCheckConstraints,
	"ChecksOnInsert":             enginetest.TestChecksOnInsert,
	"ChecksOnUpdate":             enginetest.TestChecksOnUpdate,
	"DisallowedCheckConstraints": enginetest.TestDisallowedCheckConstraints,
	"DropCheckConstraints":       enginetest.TestDropCheckConstraints,
}
