package movein

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/tool/importer"
	"github.com/varvedb/varve/internal/txn/job"
)

const (
	rangeBytes, rangeRows = 16 << 20, 100_000
	// A table of one range goes by ordinary commits, since a bulk import takes seconds and a node runs few at once.
	chunkBytes, commitBytes = 1 << 20, 256 << 10
	tablesAtOnce            = 16
)

// copyAll makes the first copy, and returns its position. A snapshot ends with its connections, so
// after any failure but Varve's the copy begins anew. After one of Varve's, only the unfinished tables do.
func (m *Move) copyAll(ctx context.Context) (_ inbound.Position, err error) {
	s := newSnapshot(ctx, m.Follow)
	ctx = s.ctx
	m.report(func(p *Progress) { p.CopiedRows = 0 })
	defer func() {
		err = s.close(err)
		if isOfSchemaChange(err) {
			err = fmt.Errorf("%w: %w", errTryAgain, err)
		}
	}()
	objects, problems, err := m.defineAndCheck(ctx)
	if err != nil || len(problems) > 0 {
		return s.position, cmp.Or[error](err, &problems)
	}
	if err := m.takeSnapshot(ctx, s, objects, objects, false); err != nil {
		return s.position, ofSource(err)
	}
	left, err := m.source.tables(ctx)
	if err != nil {
		return s.position, ofSource(err)
	}
	if c, err := m.compareDefinitions(ctx, objects, left); err != nil || len(c.differences) > 0 {
		return s.position, cmp.Or[error](err, &c.differences)
	}
	ofVarve := func(err error) bool {
		_, lost := errors.AsType[SourceError](err)
		return !lost && isTransient(err)
	}
	begun := false
	return s.position, m.persistently(ctx, ofVarve, func() error {
		if begun {
			if done, err := m.emptyTables(ctx, objects, left); done || err != nil {
				return err
			}
		}
		begun = true
		if err := m.copyTables(ctx, s, left); err != nil {
			return err
		}
		return m.target.run(ctx, &inbound.Step{Verb: inbound.Apply, To: s.position}, forRows)
	})
}

// emptyTables makes some tables anew, so that no chunk that is still on its way can reach them. It is done if the copy was complete after all.
func (m *Move) emptyTables(ctx context.Context, objects []object, tables map[string]*table) (done bool, _ error) {
	if status, err := m.target.claim(ctx, m.source.identity(m.Follow)); err != nil || status.Position.File != "" {
		return err == nil, err
	}
	unfinished := slices.DeleteFunc(slices.Clone(objects), func(o object) bool { return tables[catalog.Fold(o.table)] == nil })
	if err := m.dropAll(ctx, unfinished); err != nil {
		return false, err
	}
	problems, err := m.createAll(ctx, slices.Concat(objects[:1], unfinished)) // the database may still have the collation that it was lent for a trigger
	if len(problems) > 0 {
		err = &problems
	}
	return false, err
}

// copyTables removes from left those that it finishes. It reads one table after another, each on all connections, while Varve finishes the earlier ones.
func (m *Move) copyTables(ctx context.Context, s *snapshot, left map[string]*table) error {
	var copies []*tableCopy
	var estimate int64
	senders := semaphore.NewWeighted(int64(m.Connections * chunkBytes))
	for _, t := range slices.SortedFunc(maps.Values(left), func(a, b *table) int { return cmp.Compare(b.rows*b.rowBytes, a.rows*a.rowBytes) }) {
		copies, estimate = append(copies, &tableCopy{Move: m, table: t, senders: senders}), estimate+t.rows
	}
	m.report(func(p *Progress) { p.EstimatedRows = p.CopiedRows + estimate })
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(tablesAtOnce)
	for _, c := range copies {
		c.group, c.ctx = errgroup.WithContext(ctx)
		err := c.readRanges(s)
		all.Go(func() error {
			c.group.Go(func() error { return err })
			err := c.group.Wait()
			if err == nil && c.inBulk {
				err = c.named(c.alter(ctx, fmt.Sprintf("FINISH IMPORT 'copy' AFTER %d CHUNKS", c.chunks.Load())))
			}
			c.finished = err == nil
			return err
		})
	}
	err := all.Wait()
	for _, c := range copies {
		if c.finished {
			delete(left, catalog.Fold(c.name))
		} else {
			m.report(func(p *Progress) { p.CopiedRows -= c.sentRows.Load() })
		}
	}
	return err
}

// tableCopy is one attempt to copy a table.
type tableCopy struct {
	*Move
	*table
	ctx     context.Context
	group   *errgroup.Group
	senders *semaphore.Weighted
	inBulk  bool

	chunks, sentRows atomic.Int64
	finished         bool
}

func (c *tableCopy) alter(ctx context.Context, how string) error {
	return c.define(ctx, "ALTER TABLE "+importer.QuoteName(c.name)+" "+how, forTables)
}

func (c *tableCopy) named(err error) error {
	if err == nil || isTransient(err) || importer.CodeOf(err) == 0 {
		return err
	}
	return &Problems{fmt.Sprintf("table %s: %v", c.name, err)}
}

// readRanges returns once the last range has a connection.
func (c *tableCopy) readRanges(s *snapshot) error {
	for after := bound(nil); ; {
		var conn *sql.Conn
		select {
		case conn = <-s.idle:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
		last, err := c.nextBound(s.ctx, conn, after, rangeBytes, rangeRows)
		if err != nil {
			return err
		}
		if after == nil && (last != nil || c.rows*c.rowBytes > rangeBytes) {
			const unsupported = 1235 // while the feed is on
			err := c.alter(c.ctx, "START IMPORT 'copy'")
			if c.inBulk = err == nil; !c.inBulk && importer.CodeOf(err) != unsupported {
				s.idle <- conn
				return c.named(err)
			}
		}
		condition := c.between(after, last)
		c.group.Go(func() error {
			defer func() { s.idle <- conn }()
			return c.readRange(s.ctx, conn, condition)
		})
		after = last
		if last == nil {
			return nil
		}
	}
}

func (c *tableCopy) readRange(ctx context.Context, conn *sql.Conn, condition string) error {
	var images []byte
	var rows int64
	var bytes int
	err := c.eachTypedRow(ctx, conn, condition, func(row []driver.Value) (err error) {
		rows, bytes = rows+1, bytes+appendImage(&images, row)
		if bytes >= c.stepBytes() {
			err = c.send(images, rows)
			images, rows, bytes = make([]byte, 0, min(len(images), chunkBytes)*9/8), 0, 0
		}
		return err
	})
	if err != nil || rows == 0 {
		return cmp.Or(c.ctx.Err(), ofSource(err))
	}
	return c.send(images, rows)
}

func (c *tableCopy) stepBytes() int {
	if c.inBulk {
		return chunkBytes
	}
	return commitBytes
}

// send has rows sent in the background.
func (c *tableCopy) send(images []byte, rows int64) error {
	with := forRows
	if err := c.senders.Acquire(c.ctx, int64(c.stepBytes())); err != nil {
		return err
	} else if c.inBulk {
		with.chunk = c.chunks.Add(1)
	}
	c.sentRows.Add(rows)
	c.report(func(p *Progress) { p.CopiedRows, p.CopiedBytes = p.CopiedRows+rows, p.CopiedBytes+int64(len(images)) })
	at := c.Progress().Position
	step := &inbound.Step{Verb: inbound.Apply, From: at, To: at, Changes: []inbound.Change{{Table: c.name, Flags: inbound.HasNew | inbound.NoCascades, Columns: len(c.columns), Images: images}}}
	c.group.Go(func() error {
		const mostTries, pause = 100, 20 * time.Millisecond
		defer c.senders.Release(int64(c.stepBytes()))
		for tries := 1; ; tries++ {
			err := c.target.run(c.ctx, step, with)
			noRoom := importer.CodeOf(err) == outOfWorkMemory || err != nil && strings.Contains(err.Error(), job.ErrChunksMissing.Error())
			if !noRoom || tries == mostTries || clock.Sleep(c.ctx, time.Duration(tries)*pause) != nil {
				return c.named(err)
			}
		}
	})
	return nil
}
