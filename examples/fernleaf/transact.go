package main

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/go-sql-driver/mysql"
)

// The errors that matter here. docs/errors.md has them all.
const (
	duplicateKey = 1062
	conflict     = 1213
)

// patience is far longer than a failover takes.
const patience = time.Minute

var errAlreadyDone = errors.New("an earlier try committed")

// transact runs work in a transaction, as often as it takes to commit.
//
// When a COMMIT is cut off, or fails with error 50002, its outcome is unknown.
// Looking for its rows would not settle that, as the commit may still be on its
// way. Running it again does, so work must be safe to repeat: see insertKey.
func transact(ctx context.Context, db *sql.DB, work func(*sql.Tx) error) error {
	deadline := time.Now().Add(patience)
	for pause := 50 * time.Millisecond; ; {
		err := try(ctx, db, work)
		switch {
		case err == nil, errors.Is(err, errAlreadyDone):
			return nil
		case !retryable(err):
			return err
		case time.Now().After(deadline):
			return fmt.Errorf("gave up, and one of the tries may have committed: %w", err)
		case !errors.Is(err, &mysql.MySQLError{Number: conflict}): // which needs no pause
			time.Sleep(rand.N(pause))
			pause = min(2*pause, 2*time.Second)
		}
	}
}

func try(ctx context.Context, db *sql.DB, work func(*sql.Tx) error) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	err = work(tx)
	if err == nil {
		return tx.Commit()
	}
	// This program keeps the default of varve_durable_reads, so all that it has been told is durable.
	// With varve_durable_reads = 0, or with pipelining, the rows that it has read are known to be
	// durable only once its COMMIT or ROLLBACK has succeeded. So it checks that too.
	if unconfirmed := tx.Rollback(); unconfirmed != nil && !retryable(err) {
		return unconfirmed
	}
	return err
}

// insertKey runs the INSERT that gives a transaction its identity, such as an order
// number. If that key is taken, the transaction has committed before.
func insertKey(ctx context.Context, tx *sql.Tx, insert string, args ...any) error {
	_, err := tx.ExecContext(ctx, insert, args...)
	if errors.Is(err, &mysql.MySQLError{Number: duplicateKey}) {
		return errAlreadyDone
	}
	return err
}

// retryable is true of SQLSTATE class 40, which ends a transaction, and of a lost connection.
func retryable(err error) bool {
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return string(refusal.SQLState[:2]) == "40"
	}
	_, lost := errors.AsType[*net.OpError](err)
	return lost || errors.Is(err, mysql.ErrInvalidConn) || errors.Is(err, driver.ErrBadConn)
}
