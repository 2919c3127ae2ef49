package server

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/cluster/placement"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// startSuspension comes before SQL, so that a node that restarts does not run what has just ended it.
func (p *Process) startSuspension() {
	cfg := suspension.Config{
		Peers: p.cluster.Peers, Members: p.possibleWitnesses, CrashOn: p.cfg.Cluster.CrashOn, Logger: p.cfg.Logger,
		Reporter: p.cfg.Cluster.CrashReporter, Secret: p.cfg.Cluster.Secret, AlsoSecret: p.cfg.Cluster.AlsoSecret,
		ShortOfMemory: shortageDetector(),
		MemoryInUse: func() int64 {
			used, _ := memoryInUse()
			return int64(used)
		},
	}
	if p.cfg.CacheDir != "" {
		cfg.Dir = filepath.Join(p.cfg.CacheDir, "suspensions")
	}
	p.suspensions = suspension.Start(cfg)
	p.onClose(p.suspensions.Close)
}

func (p *Process) possibleWitnesses() (members []rpc.ID) {
	p.cluster.Directory.Read(func(v *placement.View) { members = slices.Collect(maps.Keys(v.Nodes)) })
	return members
}

func (p *Process) addSuspensionCommands(commands map[string]session.Command) map[string]session.Command {
	commands["suspensions"] = session.Command{Columns: []string{"account", "since", "nodes", "statement", "scope", "until"}, Run: p.listSuspensions}
	commands["unsuspend"] = session.Command{Args: 1, Columns: []string{"account"}, Run: p.unsuspend}
	return commands
}

func (p *Process) listSuspensions(context.Context, []string) (rows [][]string, _ error) {
	for _, hold := range p.suspensions.Holds() {
		scope := "statement"
		if hold.WholeAccount {
			scope = "account"
		}
		since, until := hold.Since.UTC().Format(time.RFC3339), hold.Until.UTC().Format(time.RFC3339)
		rows = append(rows, []string{hold.Account, since, strings.Join(hold.Nodes, ", "), hold.Statement, scope, until})
	}
	return rows, nil
}

func (p *Process) unsuspend(_ context.Context, args []string) (rows [][]string, _ error) {
	for _, account := range p.suspensions.Release(args[0]) {
		rows = append(rows, []string{account})
	}
	if rows == nil {
		return nil, sqlerr.WrongArguments.New("nothing is held against %q; varve suspensions lists the accounts that are held off", args[0])
	}
	return rows, nil
}

// suspendedAccounts counts the accounts of which some or all statements are refused.
func (p *Process) suspendedAccounts() int {
	accounts := map[string]bool{}
	for _, hold := range p.suspensions.Holds() {
		accounts[hold.Account] = true
	}
	return len(accounts)
}

func (p *Process) suspensionWarnings() (warnings []string) {
	for _, hold := range p.suspensions.Holds() {
		warnings = append(warnings, fmt.Sprintf("%v (see varve suspensions)", hold))
	}
	return warnings
}
