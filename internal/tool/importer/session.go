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

	"github.com/go-sql-driver/mysql"
)

// These are codes of docs/errors.md.
const (
	databaseExists  = 1007
	unknownDatabase = 1049
	duplicateKey    = 1062
	lockTimeout     = 1205
	unknownOutcome  = 50002
)

func codeOf(err error) uint16 {
	if answer, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return answer.Number
	}
	return 0
}

// isTransient reports whether an error tells of the moment, and not of the input.
func isTransient(err error) bool {
	if answer, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return string(answer.SQLState[:2]) == "40" || answer.Number == unknownOutcome || answer.Number == lockTimeout
	}
	_, network := errors.AsType[net.Error](err)
	return network || errors.Is(err, driver.ErrBadConn) || errors.Is(err, mysql.ErrInvalidConn) || errors.Is(err, io.EOF)
}

// blame puts the server's refusal of a statement down to a place in the input, if it can be the input's fault.
func blame(at Place, err error) error {
	const readOnly, outOfMemory, outOfResources, interrupted, internal = 1836, 1037, 1041, 1317, 1815
	switch code := codeOf(err); {
	case code == 0, isTransient(err), code == readOnly, code == outOfMemory, code == outOfResources, code == interrupted, code == internal:
		return err
	}
	answer, _ := errors.AsType[*mysql.MySQLError](err)
	return badInput(at, "%s (error %d)", rowNumber.ReplaceAllString(answer.Message, ""), answer.Number)
}

// rowNumber counts within a chunk, which means nothing to the user.
var rowNumber = regexp.MustCompile(` at row \d+`)

// session is a connection, with as many of one file's settings as it has been given.
type session struct {
	*sql.Conn
	file     string
	settings int
}

func (im *Import) connect(ctx context.Context, pool *sql.DB) (*session, error) {
	conn, err := pool.Conn(ctx)
	if err != nil {
		return nil, err
	}
	s := &session{Conn: conn}
	err = s.exec(ctx, "USE "+quoteName(im.into))
	if err == nil && im.CSV == nil {
		err = s.exec(ctx, "SET foreign_key_checks = 0") // a dump's tables come in any order
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) exec(ctx context.Context, query string) error {
	_, err := s.ExecContext(ctx, query)
	return err
}

// adopt runs those of a file's settings that it has not yet.
func (s *session) adopt(ctx context.Context, file string, settings []statement) error {
	if s.file != file || s.settings > len(settings) {
		s.file, s.settings = file, 0
	}
	for ; s.settings < len(settings); s.settings++ {
		set := settings[s.settings]
		if err := s.exec(ctx, set.text); err != nil {
			return blame(set.Place, err)
		}
	}
	return nil
}

// insert sends the first few rows of a chunk. Unless warnings are allowed, it returns the first as an error.
func (s *session) insert(ctx context.Context, c *chunk, rows int, allowWarnings bool) error {
	if err := s.exec(ctx, c.insert(rows)); err != nil || allowWarnings {
		return err
	}
	warnings, err := s.QueryContext(ctx, "SHOW WARNINGS")
	if err != nil {
		return err
	}
	defer warnings.Close()
	for warnings.Next() {
		var level string
		var warning mysql.MySQLError
		if err := warnings.Scan(&level, &warning.Number, &warning.Message); err != nil {
			return err
		}
		if level != "Note" {
			warning.Message += "; --allow-warnings would store the nearest value that fits"
			return &warning
		}
	}
	return warnings.Err()
}

// savepoint is where a transaction stood before the chunk that it is inserting.
const savepoint = "SAVEPOINT before_chunk"

// locate finds the row for which a chunk was refused. Few errors name theirs, so it bisects: it
// tries the chunk's first rows again and again, in a transaction that has the savepoint and is never committed.
func (s *session) locate(ctx context.Context, c *chunk, refusal error, allowWarnings bool) error {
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
		err := s.insert(ctx, c, i+1, allowWarnings)
		if codeOf(err) == 0 || isTransient(err) {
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
