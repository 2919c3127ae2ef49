package wire_test

import "testing"

// TestForwarded runs again the tests that reach a database,
// through a node that owns no database.
// The rig knows by the test's name.
func TestForwarded(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"CommitInAnOutageIsInDoubt":        TestCommitInAnOutageIsInDoubt,
		"ReplacedNodeAnswersNothingStale":  TestReplacedNodeAnswersNothingStale,
		"DurableReads":                     TestDurableReads,
		"ShutdownAnswersRunningCommits":    TestShutdownAnswersRunningCommits,
		"ContendedTransfers":               TestContendedTransfers,
		"ReplayUploadsNoImageTwice":        TestReplayUploadsNoImageTwice,
		"HistoryIsBounded":                 TestHistoryIsBounded,
		"RowsOfOneInsertGetConsecutiveIDs": TestRowsOfOneInsertGetConsecutiveIDs,
		"Scripts":                          TestScripts,
		"StatusFlags":                      TestStatusFlags,
		"LossIsReportedToAStatement":       TestALostTransactionIsReportedToAStatement,
		"HangingUpRollsBack":               TestHangingUpRollsBack,
		"AResetReleasesLocks":              TestAResetReleasesLocksBeforeItReturns,
		"MultiStatements":                  TestMultiStatements,
		"ErrorInTheMiddleOfAResult":        TestErrorInTheMiddleOfAResult,
		"PreparedStatements":               TestPreparedStatements,
		"BinaryStatementKeepsItsDatabase":  TestABinaryStatementKeepsItsDatabase,
		"BinaryStatementKeepsItsCollation": TestABinaryStatementKeepsItsCollation,
		"PlaceholdersAreDescribed":         TestPlaceholdersAreDescribedByTheirContexts,
		"BytesGoByTheirContext":            TestBytesSentAsAStringGoByTheirContext,
		"CallWithRowsCountsAffectedRows":   TestACallThatReturnsRowsCountsThoseAffected,
		"LoadDataLocal":                    TestLoadDataLocal,
		"ClientThatOffersNoFiles":          TestAClientThatOffersNoFilesIsAskedForNone,
		"HalfAFileIsNotLoaded":             TestHalfAFileIsNotLoaded,
		"RunawayStatementsStop":            TestRunawayStatementsStop,
		"Timeouts":                         TestTimeouts,
		"SeveralResultSets":                TestSeveralResultSets,
		"IdleConnectionsKeepNothing":       TestIdleConnectionsKeepNothingUncounted,
		"CallEndsWithItsOwnResult":         TestACallEndsWithItsOwnResult,
		"ClientThatReadsOneResult":         TestAClientThatReadsOneResultIsSentNoMore,
		"Cursors":                          TestCursors,
		"ParametersKeepTheirTypes":         TestParametersKeepTheirTypes,
		"Overload":                         TestOverloadRefusesOnlyWhatCanBeSentAgain,
		"FewFrames":                        TestFewFramesLieBetweenTheProtocolAndTheExecutor,
		"Images":                           TestImages,
	} {
		t.Run(name, test)
	}
}
