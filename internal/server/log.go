package server

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/session"
)

// naming adds a database's name to each record that has its ID. The layers that
// log know only IDs, and operators know only names.
type naming struct {
	slog.Handler
	names func() map[base.DatabaseID]string
	db    *base.DatabaseID // from WithAttrs; looked up late, since it may be renamed
}

func (n naming) WithGroup(name string) slog.Handler {
	n.Handler = n.Handler.WithGroup(name)
	return n
}

func (n naming) WithAttrs(attrs []slog.Attr) slog.Handler {
	n.Handler = n.Handler.WithAttrs(attrs)
	for _, attr := range attrs {
		n.note(attr)
	}
	return n
}

func (n *naming) note(attr slog.Attr) bool {
	if id, ok := attr.Value.Any().(base.DatabaseID); ok && attr.Key == "db" {
		n.db = &id
	}
	return true
}

func (n naming) Handle(ctx context.Context, r slog.Record) error {
	r.Attrs(n.note)
	if n.db != nil {
		if name := n.names()[*n.db]; name != "" {
			r = r.Clone()
			r.AddAttrs(slog.String("database", name))
		}
	}
	return n.Handler.Handle(ctx, r)
}

// queries are the commands that change nothing, and are polled.
var queries = []string{"status", "top", "nodes", "owners", "suspensions", "history", "database_id", "restore_progress", "upgrade_plan", "list_commits", "import_status"}

// commands returns every administrative procedure. Those that change anything leave a line in the log.
func (p *Process) commands() map[string]session.Command {
	commands := p.addOperatorCommands(p.addSuspensionCommands(p.addClusterCommands(historyCommands(p.lifecycleManager))))
	p.addUpgradeCommands(commands)
	p.addFeedCommands(commands)
	for name, command := range commands {
		if !slices.Contains(queries, name) {
			command.Run = p.logged(name, command.Run)
			commands[name] = command
		}
	}
	maps.Copy(commands, p.backupCommands()) // which check their arguments before they log them
	return commands
}

func (p *Process) logged(name string, run procedure) procedure {
	return func(ctx context.Context, args []string) ([][]string, error) {
		began := time.Now()
		rows, err := run(ctx, args)
		caller := session.CallerOf(ctx)
		log := p.cfg.Logger.With("account", caller.Account, "client", caller.Client, "command", name, "args", args, "took", time.Since(began).Round(time.Millisecond))
		if err == nil {
			log.Info("an administrator's command is done")
		} else if !isElsewhere(err) {
			log.Warn("an administrator's command failed", "err", err)
		}
		return rows, err
	}
}

func isElsewhere(err error) bool {
	_, elsewhere := errors.AsType[*base.Elsewhere](err)
	return elsewhere
}
