package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/memo"
	"github.com/varvedb/varve/internal/sql/session"
)

// queries are the commands that change nothing, and are polled. Every other command is logged.
var queries = []string{
	"status", "top", "nodes", "owners", "suspensions", "history", "database_id", "restore_progress", "upgrade_plan", "list_commits", "import_status",
	"backup_departures", "backup_progress", "recovery_progress", "log_stores",
}

// rounds are the commands that "varve backup --follow" repeats every few seconds, for each database.
// One that is just like the last for its database is logged only once in roundsLoggedEvery.
var rounds = []string{"backup", "backup_accounts"}

const (
	roundsLoggedEvery = time.Hour
	// lastRoundsBytes is enough for tens of thousands of databases. A round that has been forgotten is merely logged again.
	lastRoundsBytes = 8 << 20
)

// commands returns every administrative procedure.
func (p *Process) commands() map[string]session.Command {
	commands := p.addOperatorCommands(p.addSuspensionCommands(p.addClusterCommands(historyCommands(p.lifecycleManager))))
	p.addUpgradeCommands(commands)
	p.addFeedCommands(commands)
	maps.Copy(commands, p.backupCommands())
	for name, command := range commands {
		command.Run, command.Staff = p.logged(name, command.Run), commandPrivileges[name]
		commands[name] = command
	}
	return commands
}

// logged makes a command leave a line in the log. The line has the arguments as the command left them, so a command can blank out a secret.
func (p *Process) logged(name string, run procedure) procedure {
	if slices.Contains(queries, name) {
		return run
	}
	isRepeat := func([]string, string) bool { return false }
	if slices.Contains(rounds, name) {
		isRepeat = repeatDetector()
	}
	return func(ctx context.Context, args []string) ([][]string, error) {
		began := time.Now()
		rows, err := run(ctx, args)
		caller := session.CallerOf(ctx)
		if isElsewhere(err) || isRepeat(args, fmt.Sprint(caller.Account, err == nil)) {
			return rows, err
		}
		log := p.cfg.Logger.With("account", caller.Account, "client", caller.Client, "command", name, "args", args, "took", time.Since(began).Round(time.Millisecond))
		if err == nil {
			log.Info("an administrator's command is done")
		} else {
			log.Warn("an administrator's command failed", "err", err)
		}
		return rows, err
	}
}

// repeatDetector returns a function that reports whether a call is a round of following, and is just like
// the last call that had the same first argument. The outcome says who called, and whether the call succeeded.
func repeatDetector() func(args []string, outcome string) bool {
	type call struct {
		text string
		at   time.Time
	}
	last := memo.New[string, call](lastRoundsBytes)
	return func(args []string, outcome string) bool {
		const entryBytes = 128
		now := call{fmt.Sprintf("%q %s", args, outcome), time.Now()}
		if before, _ := last.Get(args[0]); before.text == now.text && now.at.Sub(before.at) < roundsLoggedEvery && slices.Contains(args[1:], "follow") {
			return true
		}
		last.Put(args[0], now, entryBytes+int64(len(now.text)))
		return false
	}
}

func isElsewhere(err error) bool {
	_, elsewhere := errors.AsType[*base.Elsewhere](err)
	return elsewhere
}
