// Package fuzz holds a test, and nothing else: a differential fuzzer for the binder, the optimiser and the executor.
//
// A seed makes a schema, its rows, and then statements, each of which is drawn as a typed tree and run with
// three sets of constants. The answer of the unoptimised plan is the reference. It must also be the answer of:
//
//   - the optimised plan, as text and prepared, which after the first set of constants comes from the plan cache;
//   - the plan made without a random subset of the optimiser's passes;
//   - the optimised plan with so little memory that its operators spill;
//   - MySQL, if -controls is set. When that differs, MySQL without its optimisations has a vote, and then MariaDB and SQLite.
//
// Invariant: SQL leaves a generated statement only one answer. So a LIMIT follows an order in which only
// equal rows tie, floats are multiples of a power of two, and text that is known only up to its collation
// is never looked at more closely than that.
//
// A failure is shrunk, and printed as a script. To search further:
//
//	go test -tags gms_pure_go ./internal/lab/differential/fuzz -run TestRandomStatements -v -controls -first 1000 -seeds 500
package fuzz
