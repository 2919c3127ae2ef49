// Package jobs simulates a long job among writers, crashes, takeovers, garbage collection,
// branches and restores. It has only tests. docs/testing.md says what they check.
package jobs
