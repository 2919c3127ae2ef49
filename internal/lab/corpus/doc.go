// Package corpus is a differential test on other people's SQL: the relational part of MariaDB's
// own test suite, which Debian ships as mariadb-test-data. The suite is read where it is
// installed, and none of it is kept here.
//
// Each file's statements are played to MySQL 8.4 and to Varve, and the replies are compared. They are played to
// MariaDB too, which judges only what MySQL refuses. The suite's recorded results are not used.
//
// Invariants:
//   - A statement counts only if a control runs it, and every table that it names has the same rows in both.
//   - A difference is put down to what SQL leaves open only if the control's own answer changes when
//     the tables' rows are shuffled, and then only in the columns that change.
//   - Any other difference fails the test, unless testdata/differences.txt gives its reason.
package corpus
