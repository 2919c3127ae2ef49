package importer

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"sort"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/base/clock"
)

// These are codes of docs/errors.md.
const (
	unknownTable    = 1146
	unknownDatabase = 1049
	duplicateKey    = 1062
	lockTimeout     = 1205
	outOfWorkMemory = 3170
	notCommitted    = 50001
	unknownOutcome  = 50002
	unconfirmed     = 50004
)

// CodeOf returns the number of a server's error, and zero for any other error.
func CodeOf(err error) uint16 {
	if answer, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return answer.Number
	}
	return 0
}

// IsTransient reports whether an error tells of the moment, and not of the input.
func IsTransient(err error) bool {
	if answer, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return string(answer.SQLState[:2]) == "40" || answer.Number == unknownOutcome || answer.Number == lockTimeout
	}
	_, network := errors.AsType[net.Error](err)
	return network || errors.Is(err, driver.ErrBadConn) || errors.Is(err, mysql.ErrInvalidConn) || errors.Is(err, io.EOF)
}

// isOutage reports whether the server has given up waiting for its store, and committed nothing.
func isOutage(err error) bool {
	code := CodeOf(err)
	return code == unconfirmed || code == notCommitted && strings.Contains(err.Error(), context.DeadlineExceeded.Error())
}

// patiently repeats a step of a large table through an outage, or a shortage of memory. Those
// would otherwise count as setbacks, after each of which the input is read again from its start.
func (im *Import) patiently(ctx context.Context, step func() error) error {
	const longestOutage, mostShortages = time.Hour, 20
	var firstFailure time.Time
	for tries, shortages := 1, 0; ; tries++ {
		err := step()
		if tries == 1 {
			firstFailure = time.Now()
		}
		switch {
		case CodeOf(err) == outOfWorkMemory && shortages < mostShortages:
			shortages++
		case !isOutage(err) || time.Since(firstFailure) > longestOutage:
			return err
		}
		if err := clock.Sleep(ctx, time.Duration(min(tries, 25))*200*time.Millisecond); err != nil {
			return err
		}
	}
}

// blame puts the server's refusal of a statement down to a place in the input, if it can be the input's fault.
func blame(at Place, err error) error {
	const readOnly, outOfMemory, outOfResources, interrupted, internal = 1836, 1037, 1041, 1317, 1815
	switch code := CodeOf(err); {
	case code == 0, IsTransient(err), code == readOnly, code == outOfMemory, code == outOfWorkMemory, code == outOfResources, code == interrupted, code == internal:
		return err
	}
	answer, _ := errors.AsType[*mysql.MySQLError](err)
	return badInput(at, "%s (error %d)", rowNumber.ReplaceAllString(answer.Message, ""), answer.Number)
}

// rowNumber counts within a chunk, which means nothing to the user.
var rowNumber = regexp.MustCompile(` at row \d+`)

// refuseWarnings is the variable that has the server refuse a chunk in which it would change a value. The client
// cannot be left to judge that: if its reply were lost, a resumed import would pass over the chunk.
const refuseWarnings = "varve_refuse_warnings"

// settings are the SETs that are in force. They last to the end of the input, as they would in one client,
// except that each of mydumper's files starts a new list.
type settings struct {
	list int // which one this is
	sets []statement
}

// session is a connection, which has run the first few SETs of one list.
type session struct {
	*sql.Conn
	list, adopted int
}

func (im *Import) connect(ctx context.Context, pool *sql.DB) (*session, error) {
	conn, err := pool.Conn(ctx)
	if err != nil {
		return nil, err
	}
	s := &session{Conn: conn}
	err = s.exec(ctx, "USE "+QuoteName(im.into))
	if err == nil && !im.AllowWarnings {
		err = s.exec(ctx, "SET "+refuseWarnings+" = ON")
	}
	switch {
	case err != nil:
	case im.CSV == nil: // a dump's tables come in any order
		err = s.exec(ctx, "SET foreign_key_checks = 0, varve_import_into = "+quoteText(im.into))
	default: // an id of 0 is an id, and a file asks for a new one by NULL
		err = s.exec(ctx, "SET sql_mode = CONCAT_WS(',', NULLIF(@@sql_mode, ''), 'NO_AUTO_VALUE_ON_ZERO')")
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

// quoteText gives a string in a form that is read the same under any settings.
func quoteText(text string) string { return fmt.Sprintf("CONVERT(x'%x' USING utf8mb4)", text) }

func (s *session) exec(ctx context.Context, query string) error {
	_, err := s.ExecContext(ctx, query)
	return err
}

// finds reports whether a query of one number returns a row.
func (s *session) finds(ctx context.Context, query string, args ...any) (bool, error) {
	err := s.QueryRowContext(ctx, query, args...).Scan(new(int))
	if errors.Is(err, sql.ErrNoRows) {
		return false, nil
	}
	return err == nil, err
}

// adopt runs those of the settings that it has not yet.
func (s *session) adopt(ctx context.Context, wanted settings) error {
	if s.list != wanted.list || s.adopted > len(wanted.sets) {
		s.list, s.adopted = wanted.list, 0
	}
	for ; s.adopted < len(wanted.sets); s.adopted++ {
		set := wanted.sets[s.adopted]
		if err := s.exec(ctx, set.text); err != nil {
			return blame(set.Place, err)
		}
	}
	return nil
}

// adoptForRows leaves foreign keys unchecked whatever the settings say, since a parent's rows may still be on their way.
func (s *session) adoptForRows(ctx context.Context, wanted settings) error {
	if err := s.adopt(ctx, wanted); err != nil || len(wanted.sets) == 0 {
		return err
	}
	return s.exec(ctx, "SET foreign_key_checks = 0")
}

// insert sends the first few rows of a chunk.
func (s *session) insert(ctx context.Context, c *chunk, rows int) error {
	err := s.exec(ctx, c.insert(rows))
	if answer, ok := errors.AsType[*mysql.MySQLError](err); ok {
		answer.Message = strings.Replace(answer.Message, " ("+refuseWarnings+" is on)", "; --allow-warnings would store the nearest value that fits", 1)
	}
	return err
}

// savepoint is where a transaction stood before the chunk that it is inserting.
const savepoint = "SAVEPOINT before_chunk"

// locate finds the row for which a chunk was refused. Few errors name theirs, so it bisects: it
// tries the chunk's first rows again and again, in a transaction that has the savepoint and is never committed.
func (s *session) locate(ctx context.Context, c *chunk, refusal error) error {
	if _, bad := errors.AsType[*BadInput](blame(Place{}, refusal)); !bad {
		return refusal
	}
	var trouble error
	row := 1 + sort.Search(len(c.ends), func(i int) bool {
		if trouble == nil {
			trouble = s.exec(ctx, "ROLLBACK TO "+savepoint)
		}
		if trouble != nil {
			return true
		}
		err := s.insert(ctx, c, i+1)
		if CodeOf(err) == 0 || IsTransient(err) {
			trouble = err
		} else {
			refusal = err
		}
		return err != nil
	})
	switch {
	case trouble != nil:
		return fmt.Errorf("looking for the row of which the server said %q: %w", refusal, trouble)
	case row > len(c.ends): // no row is at fault
		return refusal
	}
	return blame(c.place(row), refusal)
}
