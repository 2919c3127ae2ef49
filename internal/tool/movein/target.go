package movein

import (
	"bytes"
	"context"
	"crypto/rand"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/tool/importer"
)

var (
	// ErrOpen means that the database's import is over.
	ErrOpen = errors.New("the database has been imported already, and is open for writes")
	// ErrReplaced means that another run has claimed the database.
	ErrReplaced = errors.New("another varve import has taken over")
	errNotUTF8  = errors.New("the definition has bytes that are not UTF-8; write them in hexadecimal")
)

// A cutover's name as an importer begins with cuttingOver. One that fails leaves the database to nobody.
const cuttingOver, nobody = "cutover", "nobody"

const statusEvery, beatEvery = 250 * time.Millisecond, time.Second

// target is the database in Varve.
type target struct {
	server
	name     string // of this run
	importer string // the name and the number of its last claim to succeed, or ""
	claims   int
	created  bool // by this run

	// A cutover whose note has not changed for so long is silent: it has been killed, paused or cut off. A claim fences it.
	patience time.Duration
	silent   string
}

func openTarget(connect func(map[string]string) (*sql.DB, error), database, command string) (*target, error) {
	s, err := openServer(database, connect)
	if err != nil {
		return nil, err
	}
	return &target{server: s, name: command + " " + rand.Text(), patience: 30 * beatEvery}, nil
}

func (t *target) status(ctx context.Context) (status inbound.Status, _ error) {
	text, err := t.text(ctx, 0, "CALL varve.import_status(?)", t.database)
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal([]byte(text), &status)
}

func (t *target) drop(ctx context.Context) error {
	_, err := t.pool.ExecContext(ctx, "DROP DATABASE IF EXISTS "+importer.QuoteName(t.database))
	return err
}

// claimable returns the status once there is a database, and no cutover that has taken it from this run is under way.
func (t *target) claimable(ctx context.Context) (inbound.Status, error) {
	const databaseExists, unknownDatabase = 1007, 1049
	status, err := t.status(ctx)
	if importer.CodeOf(err) == unknownDatabase && t.claims == 0 {
		_, err = t.pool.ExecContext(ctx, "CREATE DATABASE "+importer.QuoteName(t.database))
		t.created = err == nil
		if importer.CodeOf(err) == databaseExists {
			return t.status(ctx)
		}
	}
	for heard := time.Now(); err == nil && t.isReplaced(status) && strings.HasPrefix(status.Importer, cuttingOver); {
		last := status
		if err = clock.Sleep(ctx, statusEvery); err == nil {
			status, err = t.status(ctx)
		}
		if status.Importer != last.Importer || !bytes.Equal(status.Note, last.Note) {
			heard = time.Now()
		} else if time.Since(heard) > t.patience {
			t.silent = status.Importer
		}
	}
	return status, err
}

func (t *target) isReplaced(status inbound.Status) bool {
	return t.importer != "" && status.Importer != nobody && status.Importer != t.silent && !strings.HasPrefix(status.Importer, t.name)
}

// claim fences all earlier steps, and returns where they have left the database. A run takes the database from another only once.
func (t *target) claim(ctx context.Context, from inbound.Source) (inbound.Status, error) {
	status, err := t.claimable(ctx)
	step := &inbound.Step{Verb: inbound.Claim, Importer: status.Importer, Successor: fmt.Sprint(t.name, " ", t.claims), Source: from}
	switch was := status.Source; {
	case err != nil:
		return status, err
	case was.URL != "" && status.Importer == "":
		return status, ErrOpen
	case t.isReplaced(status):
		return status, ErrReplaced
	case was.URL == "":
		step.Verb = inbound.Begin
	case status.Position.File != "" && (was.Server != from.Server || !from.Follows):
		return status, fmt.Errorf("%s has been following %s (server %s), and can go on only with --follow, from that server", t.database, was.URL, was.Server)
	}
	t.claims++
	if err := t.send(ctx, step, forRows); err != nil {
		return status, err
	}
	t.importer = step.Successor
	return t.status(ctx)
}

// watch returns an error once the database has another importer, or none.
func (t *target) watch(ctx context.Context) error {
	for clock.Sleep(ctx, statusEvery) == nil {
		if status, err := t.status(ctx); err != nil {
			return err
		} else if status.Importer != t.importer {
			return fmt.Errorf("%w by another command", errTryAgain)
		}
	}
	return ctx.Err()
}

// settings are those of the session that makes a step.
type settings struct {
	sqlMode, timeZone, collation string
	foreignKeyChecks             bool
	chunk                        int64 // of a bulk import, counted from 1
}

var (
	forRows   = settings{timeZone: "+00:00", collation: "utf8mb4_0900_ai_ci", foreignKeyChecks: true}
	forTables = settings{timeZone: "+00:00", collation: "utf8mb4_0900_ai_ci"}
)

// appendImage appends a row, and returns how many bytes it counts for. A value that will be a blob counts
// for less: it costs little work, and a step waits just once for all its blobs to reach the store.
func appendImage[V any](images *[]byte, row []V) (bytes int) {
	const blobBytes, discount = 64 << 10, 8
	for _, v := range row {
		before := len(*images)
		*images = inbound.AppendValue(*images, v)
		size := len(*images) - before
		if size > blobBytes {
			size /= discount
		}
		bytes += size
	}
	return bytes
}

// run makes a step under the last claim.
func (t *target) run(ctx context.Context, step *inbound.Step, with settings) error {
	step.Importer = t.importer
	return t.send(ctx, step, with)
}

func (t *target) send(ctx context.Context, step *inbound.Step, with settings) error {
	if step.Definition != nil && !utf8.ValidString(step.Definition.Text) { // which the step's JSON would replace
		return errNotUTF8
	}
	conn, err := t.pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	name := importer.QuoteName(t.database)
	statements := []string{
		fmt.Sprintf("SET sql_mode = %q, time_zone = %q, collation_connection = %q, foreign_key_checks = %t, varve_import_chunk = %d",
			with.sqlMode, with.timeZone, with.collation, with.foreignKeyChecks, with.chunk-1),
	}
	statements[0] = strings.NewReplacer(`"`, "'", "'", "''").Replace(statements[0]) // the session may have ANSI_QUOTES
	if step.Definition != nil {
		statements = append(statements, "USE "+name)
	}
	for _, statement := range append(statements, string(append(step.Encode([]byte("ALTER DATABASE "+name+" APPLY IMPORT '")), '\''))) {
		if _, err := conn.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}
