package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

// historyCommands are the procedures behind varve restore and its kin: see docs/history.md.
func historyCommands(s *lifecycle.Manager) map[string]session.Command {
	h := historian{s}
	copied := []string{"name", "id", "last_commit", "last_commit_time"}
	return map[string]session.Command{
		"restore":               {Args: 3, Columns: copied, Run: coded(h.restore)},
		"restore_progress":      {Args: 3, Columns: []string{"done", "total"}, Run: coded(h.progress)},
		"branch":                {Args: 2, Columns: copied, Run: coded(h.branch)},
		"undrop":                {Args: 2, Columns: []string{"name", "id"}, Run: coded(h.undrop)},
		"rename_database":       {Args: 2, Optional: 1, Run: coded(h.rename(false))},
		"replace_database":      {Args: 2, Optional: 1, Run: coded(h.rename(true))},
		"database_id":           {Args: 1, Optional: 1, Columns: []string{"id"}, Run: coded(h.databaseID)},
		"set_retention":         {Args: 2, Run: coded(h.setRetention)},
		"set_default_retention": {Args: 1, Run: coded(h.setDefaultRetention)},
		"history":               {Args: 1, Columns: []string{"name", "id", "state", "retention", "earliest", "latest"}, Run: coded(h.windows)},
	}
}

type procedure = func(ctx context.Context, args []string) ([][]string, error)

// coded gives the lifecycle manager's errors their MySQL codes.
func coded(run procedure) procedure {
	return func(ctx context.Context, args []string) ([][]string, error) {
		rows, err := run(ctx, args)
		switch {
		case errors.Is(err, lifecycle.ErrNotFound):
			err = sqlerr.UnknownDatabase.New("%v", err)
		case errors.Is(err, lifecycle.ErrExists):
			err = sqlerr.DatabaseExists.New("%v", err)
		case errors.Is(err, lifecycle.ErrInvalid):
			err = sqlerr.WrongArguments.New("%v", err)
		}
		return rows, err
	}
}

type historian struct{ *lifecycle.Manager }

// timeLayouts are RFC 3339 and SQL's forms. Parse accepts a fraction of a second after any, and takes UTC where there is no offset.
var timeLayouts = []string{time.RFC3339, time.DateTime, "2006-01-02 15:04:05Z07:00", "2006-01-02T15:04:05"}

// parseTime reads a time, or how long before now it is.
func parseTime(text string, now time.Time) (base.Timestamp, error) {
	for _, layout := range timeLayouts {
		if at, err := time.Parse(layout, text); err == nil {
			return base.TimestampOf(at), nil
		}
	}
	ago, err := lifecycle.ParseDuration(text)
	if err != nil || ago <= 0 {
		return 0, fmt.Errorf("%w: %q is not a time such as 2027-01-04T09:30:00.123456Z or '2027-01-04 09:30:00', nor how long ago, such as 10m", lifecycle.ErrInvalid, text)
	}
	return base.TimestampOf(now.Add(-ago)), nil
}

func copyRow(c lifecycle.Copy, err error) ([][]string, error) {
	return [][]string{{c.Name, c.ID.String(), fmt.Sprint(c.Last.Seq), c.Last.Time.String()}}, err
}

func (h historian) restore(ctx context.Context, args []string) ([][]string, error) {
	at, err := parseTime(args[1], h.Env.Clock.Wall())
	if err == nil {
		err = tenant.CheckName(args[2])
	}
	if err != nil {
		return nil, err
	}
	return copyRow(h.Restore(ctx, args[0], at, args[2]))
}

func (h historian) progress(ctx context.Context, args []string) ([][]string, error) {
	at, err := parseTime(args[1], h.Env.Clock.Wall())
	if err != nil {
		return nil, err
	}
	p, running, err := h.Progress(ctx, args[0], at, args[2])
	if !running {
		return nil, err
	}
	return [][]string{{fmt.Sprint(p.Done), fmt.Sprint(p.Total)}}, err
}

func (h historian) branch(ctx context.Context, args []string) ([][]string, error) {
	if err := tenant.CheckName(args[1]); err != nil {
		return nil, err
	}
	return copyRow(h.Branch(ctx, args[0], args[1]))
}

func (h historian) undrop(ctx context.Context, args []string) ([][]string, error) {
	if err := tenant.CheckName(args[1]); err != nil && args[1] != "" {
		return nil, err
	}
	d, err := h.Undrop(ctx, args[0], args[1])
	return [][]string{{d.Name, d.ID.String()}}, err
}

func (h historian) rename(replace bool) procedure {
	return func(ctx context.Context, args []string) ([][]string, error) {
		if err := tenant.CheckName(args[1]); err != nil {
			return nil, err
		}
		return nil, h.Rename(ctx, args[0], args[2], args[1], replace)
	}
}

// databaseID has no row if no database has the name, or if that one has not had the second name, where one is given.
// Unlike windows, it reads no database's objects.
func (h historian) databaseID(ctx context.Context, args []string) ([][]string, error) {
	state, err := h.System.Refresh(ctx)
	if err != nil {
		return nil, err
	} else if d, ok := state.Lookup(args[0]); ok && (args[1] == "" || state.WasCalled(d.ID, args[1])) {
		return [][]string{{d.ID.String()}}, nil
	}
	return nil, nil
}

func (h historian) setRetention(ctx context.Context, args []string) ([][]string, error) {
	if args[1] == "default" {
		return nil, h.SetRetention(ctx, args[0], 0)
	}
	retention, err := lifecycle.ParseRetention(args[1])
	if err != nil {
		return nil, err
	}
	return nil, h.SetRetention(ctx, args[0], retention)
}

func (h historian) setDefaultRetention(ctx context.Context, args []string) ([][]string, error) {
	retention, err := lifecycle.ParseRetention(args[0])
	if err != nil {
		return nil, err
	}
	return nil, h.SetClusterRetention(ctx, retention)
}

func (h historian) windows(ctx context.Context, args []string) (rows [][]string, _ error) {
	windows, err := h.Windows(ctx, args[0])
	for _, w := range windows {
		state := "live"
		if w.Dropped {
			state = "dropped"
		}
		if w.Corrupt {
			state += ",corrupt"
		}
		rows = append(rows, []string{w.Name, w.ID.String(), state, w.Retention.String(), w.Earliest.String(), w.Latest.String()})
	}
	return rows, err
}
