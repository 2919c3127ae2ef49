// Package corpus is a differential test on other people's SQL: the relational part of MariaDB's
// own test suite, which Debian ships as mariadb-test-data. The suite is read where it is
// installed, and none of it is kept here.
//
// Each file's statements are played to a MariaDB and to Varve, and the replies are compared. The
// suite's recorded results are not used, so both servers can be given MySQL's settings.
//
// Invariants:
//   - A statement counts only if MariaDB runs it, and every table that it names has the same rows in both.
//   - A difference is put down to what SQL leaves open only if MariaDB's own answer changes when
//     the tables' rows are shuffled, and then only in the columns that change.
//   - Any other difference fails the test, unless testdata/dialect.txt gives its reason.
package corpus
