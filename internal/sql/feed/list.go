package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/subject"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/txn"
)

// Listing chooses commits for varve log.
type Listing struct {
	Database     string
	Since, Until base.Timestamp
	Table        string // if it is not empty, only changes to its rows, and definitions
	LeastRows    int    // that a commit changed in a table
	Limit        int    // of lines. A commit's lines are never parted.
}

// ListColumns names what List returns.
var ListColumns = []string{"commit", "time", "account", "table", "inserted", "updated", "deleted", "statement"}

// List returns a line for each table that a commit changed, and for each definition, oldest first.
func (s *Service) List(ctx context.Context, l Listing) (lines [][]string, _ error) {
	ctx, evict := context.WithCancelCause(ctx)
	defer evict(nil)
	d, err := s.open(ctx, l.Database)
	if err != nil {
		return nil, err
	}
	c, err := s.newCursor(ctx, d, func(bool) { evict(workmem.ErrExhausted) })
	if err != nil {
		return nil, err
	}
	defer c.memory.Close()
	if len(c.feed.Periods) == 0 {
		return nil, sqlerr.NoBinaryLog.New("The feed of '%s' has never been on, so its log does not say what commits did; turn it on with varve feed", d.Name())
	}
	c.after, err = c.db.SeqAt(ctx, max(l.Since, c.oldest)-1)
	c.after = max(c.after, c.feed.Periods[0].First)
	names := map[string]string{}
	for err == nil && c.after < c.last {
		err = c.read(ctx, func(commit base.Commit, notes []txn.Note) (err error) {
			if commit.Time > l.Until || len(lines) >= l.Limit {
				return errAllSent
			}
			lines, err = l.appendLines(lines, commit, notes, names)
			return err
		}, ctx.Err)
	}
	if errors.Is(err, errAllSent) {
		err = nil
	}
	return lines, err
}

// tally is one line of a listing.
type tally struct {
	table, statement           string
	inserted, updated, deleted int
}

// appendLines keeps the names of tables in names, by their subjects.
func (l Listing) appendLines(lines [][]string, commit base.Commit, notes []txn.Note, names map[string]string) (_ [][]string, err error) {
	var who string
	var tallies []tally
	if endsFeed(notes) {
		tallies = []tally{{statement: "-- the feed was turned off, and later commits are not listed until it is on again"}}
	} else if len(notes) > 0 {
		origin, malformed := subject.DecodeOrigin(notes[0].Subject)
		tallies, err = talliesOf(notes[1:], names)
		who, err = origin.User+"@"+origin.Host, errors.Join(malformed, err)
	}
	for _, t := range tallies {
		if t.table == "" || t.inserted+t.updated+t.deleted >= l.LeastRows && (l.Table == "" || catalog.SameName(l.Table, t.table)) {
			lines = append(lines, []string{
				fmt.Sprint(commit.Seq), commit.Time.String(), who, t.table,
				strconv.Itoa(t.inserted), strconv.Itoa(t.updated), strconv.Itoa(t.deleted), fmt.Sprintf("%.200s", t.statement),
			})
		}
	}
	return lines, err
}

func talliesOf(notes []txn.Note, names map[string]string) (tallies []tally, _ error) {
	const maxNames = 1000
	for _, n := range notes {
		if subject.KindOf(n.Subject) == subject.OfDefinition {
			d, err := subject.DecodeDefinition(n.Subject)
			if err != nil {
				return nil, err
			}
			tallies = append(tallies, tally{statement: d.Text})
			continue
		}
		name, known := names[string(n.Subject)]
		if !known {
			def, _, err := subject.DecodeTable(n.Subject)
			if err != nil {
				return nil, err
			} else if len(names) == maxNames {
				clear(names)
			}
			name, names[string(n.Subject)] = def.Name, def.Name
		}
		i := slices.IndexFunc(tallies, func(t tally) bool { return t.table == name })
		if i < 0 {
			i, tallies = len(tallies), append(tallies, tally{table: name})
		}
		switch {
		case !n.Before.Exists():
			tallies[i].inserted++
		case !n.After.Exists():
			tallies[i].deleted++
		default:
			tallies[i].updated++
		}
	}
	return tallies, nil
}
