package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/cluster/quicklog"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
	"github.com/varvedb/varve/internal/objstore/stores"
	"github.com/varvedb/varve/internal/server/metrics"
	"github.com/varvedb/varve/internal/server/status"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// openLogStores gives every node a pool, since any may have to end a log in stores that the cluster has since given up.
// It refuses a flag that no cluster could take on.
func (p *Process) openLogStores(ctx context.Context) error {
	open := p.cfg.OpenLogStore
	if open == nil {
		open = stores.Open
	}
	p.logStores = logstore.NewPool(logstore.Config{
		Open: open, Client: objstore.Config{Clock: p.cfg.Clock, Logger: p.cfg.Logger}, Adoption: p.forks.Adoption,
	})
	p.onClose(p.logStores.Close)
	p.inBackground(p.seatLogStores)
	if len(p.cfg.LogStores) == 0 {
		return nil
	}
	err := stores.CheckAllShareable(p.cfg.LogStores)
	if err == nil {
		err = p.logStores.CheckLayout(ctx, p.cfg.Bucket, p.cfg.LogStores)
	}
	if err != nil && !errors.Is(err, logstore.ErrUnreachable) { // the cluster may be doing without that store
		return fmt.Errorf("--log-stores: %w", err)
	}
	return nil
}

func (p *Process) newLogKeeper() {
	p.logKeeper = quicklog.New(quicklog.Config{
		Pool: p.logStores, System: p.system, Main: p.cfg.Bucket, MainClient: p.store, Flag: p.cfg.LogStores, Logger: p.cfg.Logger,
	})
	p.onClose(p.logKeeper.Close)
}

// setLogStores takes a list as --log-stores does, or "none".
func (p *Process) setLogStores(ctx context.Context, args []string) ([][]string, error) {
	var urls []string
	if args[0] != "none" {
		urls = SplitLogStores(args[0])
	}
	if err := stores.CheckAllShareable(urls); err != nil {
		args[0] = "(refused)" // it may hold a secret
		return nil, sqlerr.WrongArguments.New("%v", err)
	}
	for _, url := range urls { // commits go there, so they are confined as backups are
		if allowed := p.cfg.BackupStores; len(allowed) > 0 && stores.CheckWithin(url, slices.Concat(allowed, p.cfg.LogStores)) != nil {
			return nil, sqlerr.WrongArguments.New("this node has --backup-stores, and %s is within neither those nor its --log-stores", url)
		}
	}
	err := p.logKeeper.Choose(ctx, urls)
	if errors.Is(err, logstore.ErrUnfit) {
		err = sqlerr.WrongArguments.New("%v", err)
	} else if errors.Is(err, logstore.ErrUnreachable) {
		err = sqlerr.Failed.New("%v", err)
	}
	return nil, err
}

// SplitLogStores returns the URLs in a list that has commas between them.
func SplitLogStores(list string) []string {
	urls := strings.Split(list, ",")
	for i, url := range urls {
		urls[i] = strings.TrimSpace(url)
	}
	return urls
}

// describeLogStores is the procedure behind "varve log-stores".
func (p *Process) describeLogStores(ctx context.Context, _ []string) ([][]string, error) {
	report, err := p.logKeeper.FreshReport(ctx)
	if err != nil {
		return nil, err
	}
	needed, err := p.logKeeper.StillNeeded(ctx)
	if err != nil {
		return nil, err
	}
	described := status.LogStores{Stores: []status.LogStore{}, StillNeeded: append([]string{}, needed...)}
	for _, store := range report.Stores {
		described.Stores = append(described.Stores, status.LogStore(store))
	}
	text, err := json.Marshal(described)
	return [][]string{{string(text)}}, err
}

func (p *Process) collectLogStores(s metrics.Series) {
	report := p.logKeeper.Report()
	s.Flag("log_stores_ignored", "Whether the node's --log-stores is not what the cluster uses, or the cluster's were inherited and are unused.", report.Remark != "")
	for _, store := range report.Stores {
		s.LogStore(store.URL, store.Failure != "", p.logStores.Client(store.URL).Stats())
	}
}
