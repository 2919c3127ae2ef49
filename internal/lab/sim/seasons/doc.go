// Package seasons simulates weeks of a store's life: writes, branches, restores,
// drops and takeovers, with every node's GC scheduler running. Package sim looks
// closely at seconds of the log; this looks at what becomes of history.
//
// It has only tests. docs/testing.md says what they check.
package seasons
