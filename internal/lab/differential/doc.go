// Package differential holds a test, and nothing else. It sends the same random
// schemas, writes and queries to several databases over the MySQL wire, and
// requires the same answers of all:
//
//   - one with many indexes, which is checkpointed and restarted cold on the way;
//   - the same, through prepared statements that run again with new arguments;
//   - one with no index but its constraints, and whose queries cannot use even those;
//   - MySQL 8.4, if VARVE_TEST_MYSQL names the directory that it is installed in.
//
// A placeholder has the type of its context, so it need not mean what a literal does. The statements
// therefore also go to Varve and MySQL prepared, in each of the ways in which drivers send a value.
//
// If only MySQL differs, it is asked again in other words, and must then give Varve's answer.
// A failure prints its seed and the statements that led to it. To run more seeds:
//
//	go test -tags gms_pure_go ./internal/lab/differential -args -first 1000 -seeds 500
package differential
