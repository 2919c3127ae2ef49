package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/tenant"
	"github.com/varvedb/varve/internal/tenant/lifecycle"
)

// backupCommands are the procedures behind varve backup and varve recover: see docs/backups.md.
func (p *Process) backupCommands() map[string]session.Command {
	progress := []string{"done_bytes", "total_bytes"}
	return map[string]session.Command{
		"backup": {Args: 2, Optional: 2, Run: p.withMark(1, p.backup),
			Columns: []string{"name", "id", "last_commit", "last_commit_time", "until", "periods", "copied_bytes", "mark"}},
		"recover": {Args: 3, Optional: 3, Run: p.withURL(1, p.recoverDatabase),
			Columns: []string{"name", "id", "last_commit", "last_commit_time", "source_id", "lost", "grants"}},
		"backup_accounts":   {Args: 1, Optional: 2, Columns: []string{"name", "id", "mark"}, Run: p.withMark(0, p.backupAccounts)},
		"backup_departures": {Args: 2, Columns: []string{"name", "id", "until", "mark"}, Run: p.withMark(1, p.departures)},
		"backup_last_round": {Args: 4, Columns: []string{"obstacle", "mark"}, Run: p.withMark(1, p.lastRound)},
		"recover_accounts":  {Args: 1, Optional: 3, Columns: []string{"json"}, Run: p.withURL(0, p.recoverAccounts)},
		"set_backup_policy": {Args: 1, Optional: 1, Columns: []string{"url", "databases"}, Run: p.withURL(0, p.backups.set)},
		"end_backup_policy": {Args: 1, Run: coded(p.backups.end)},
		"backup_progress": {Args: 2, Columns: progress, Run: p.withURL(1, func(ctx context.Context, args []string) ([][]string, error) {
			return progressRow(p.lifecycleManager.BackupProgress(ctx, args[0], args[1]))
		})},
		"recovery_progress": {Args: 1, Columns: progress, Run: coded(func(ctx context.Context, args []string) ([][]string, error) {
			return progressRow(p.lifecycleManager.RecoveryProgress(ctx, args[0]))
		})},
	}
}

// openOtherStore is the only way in which a node comes to use a store that is not its own.
func (p *Process) openOtherStore(ctx context.Context, url string) (objstore.Bucket, error) {
	if err := stores.CheckShareable(url); err != nil {
		return nil, err
	}
	if err := stores.CheckWithin(url, p.cfg.BackupStores); err != nil && len(p.cfg.BackupStores) > 0 {
		return nil, fmt.Errorf("--backup-stores refuses the %w", err)
	}
	bucket, err := stores.Open(context.WithoutCancel(ctx), url)
	if err == nil && objstore.Contains(p.cfg.Bucket, bucket) {
		return nil, errors.New("store URL: it is within this cluster's own store, and would be lost with that")
	} else if err == nil {
		caller := session.CallerOf(ctx)
		p.cfg.Logger.Info("using another store, for backups or recoveries", "url", url, "account", caller.Account, "client", caller.Client)
	}
	return bucket, err
}

// withURL first opens the store that an argument names. A URL that is refused may hold a secret, and so is kept out of the log.
func (p *Process) withURL(argument int, run procedure) procedure {
	return coded(func(ctx context.Context, args []string) ([][]string, error) {
		if err := p.checkMayUse(ctx, args[argument]); err != nil {
			args[argument] = "(refused)"
			return nil, err
		}
		if _, err := p.lifecycleManager.Env.Stores.At(ctx, args[argument]); err != nil {
			args[argument] = "(refused)"
			return nil, sqlerr.WrongArguments.New("%v", err)
		}
		rows, err := run(ctx, args)
		if errors.Is(err, backup.ErrRefused) || errors.Is(err, objstore.ErrRejected) {
			err = sqlerr.WrongArguments.New("%v", err)
		}
		return rows, err
	})
}

// withMark is withURL, and ends each row with the store's mark.
func (p *Process) withMark(argument int, run procedure) procedure {
	return p.withURL(argument, func(ctx context.Context, args []string) ([][]string, error) {
		store, err := p.lifecycleManager.Env.Stores.At(ctx, args[argument])
		if err != nil {
			return nil, err
		}
		rows, err := run(ctx, args)
		if err != nil {
			return nil, err
		}
		mark, err := store.Mark(ctx)
		for i := range rows {
			rows[i] = append(rows[i], mark)
		}
		return rows, err
	})
}

// isMode reads an argument that is either one word or empty.
func isMode(argument, word string) (bool, error) {
	if argument != "" && argument != word {
		return false, fmt.Errorf("%w: the last argument must be %q or empty", lifecycle.ErrInvalid, word)
	}
	return argument == word, nil
}

func backupRequest(database, url, retention, mode string) (request lifecycle.BackupRequest, err error) {
	request = lifecycle.BackupRequest{Database: database, URL: url}
	if request.Following, err = isMode(mode, "follow"); err == nil && retention != "" {
		request.Retention, err = lifecycle.ParseRetention(retention)
	}
	return request, err
}

// backup takes a database, a URL, a retention, and "follow".
func (p *Process) backup(ctx context.Context, args []string) ([][]string, error) {
	request, err := backupRequest(args[0], args[1], args[2], args[3])
	if err != nil {
		return nil, err
	}
	r, err := p.lifecycleManager.Backup(ctx, request)
	if err != nil {
		return nil, err
	}
	last := r.Latest.Archived
	return [][]string{{r.Name, r.Latest.DB.String(), fmt.Sprint(last.Seq), last.Time.String(), r.Periods.Until().String(), r.Periods.String(), fmt.Sprint(r.CopiedBytes)}}, nil
}

// departures takes a name, or "" for all, and a URL to which that has been backed up.
func (p *Process) departures(ctx context.Context, args []string) (rows [][]string, _ error) {
	store, err := p.lifecycleManager.Env.Stores.At(ctx, args[1])
	if err != nil {
		return nil, err
	}
	departures, err := p.lifecycleManager.Departures(ctx, store, args[0])
	for _, d := range departures {
		rows = append(rows, []string{d.Name, d.ID.String(), d.Until.String()})
	}
	return rows, err
}

// lastRound takes the ID of one of the departures, a URL, a retention, and the departure's time.
func (p *Process) lastRound(ctx context.Context, args []string) ([][]string, error) {
	request, err := backupRequest(args[0], args[1], args[2], "")
	if err != nil {
		return nil, err
	}
	until, err := parseTime(args[3], p.system.Now())
	if err != nil {
		return nil, err
	}
	obstacle, err := p.lifecycleManager.LastRound(ctx, request, until)
	return [][]string{{obstacle}}, err
}

// recoverDatabase takes a database, a URL, the new name, a time, "read-only", and its settings in a RecoveryPlan.
func (p *Process) recoverDatabase(ctx context.Context, args []string) ([][]string, error) {
	request, err := p.recoveryRequest(args[1], args[3], args[4])
	request.Database, request.As = args[0], args[2]
	if err == nil && args[5] != "" {
		request.Settings, err = lifecycle.ParseSettings(args[5])
	}
	if err := cmp.Or(err, tenant.CheckName(request.As)); err != nil {
		return nil, err
	}
	r, err := p.lifecycleManager.Recover(ctx, request)
	rows, err := copyRow(r.Copy, err)
	return [][]string{append(rows[0], r.Source.String(), strings.Join(r.Lacks, "\n"), strings.Join(r.Grants, ";\n"))}, err
}

func (p *Process) recoveryRequest(url, time, mode string) (request lifecycle.RecoveryRequest, err error) {
	request = lifecycle.RecoveryRequest{URL: url, At: backup.End}
	if request.ReadOnly, err = isMode(mode, "read-only"); err == nil && time != "" {
		request.At, err = parseTime(time, p.system.Now())
	}
	return request, err
}

func progressRow(p *backup.Progress, err error) ([][]string, error) {
	if p == nil {
		return nil, err
	}
	return [][]string{{fmt.Sprint(p.Done.Load()), fmt.Sprint(p.Total.Load())}}, nil
}
