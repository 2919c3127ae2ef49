package run

import (
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/runahead"
)

// RunningStatement implements runahead.Host. Until the statement has used rows, its database is not known.
func (tx *txnManager) RunningStatement() *runahead.Statement {
	req := tx.run.request
	if tx.main == nil || req == nil || req.Describe || !runahead.Shadows(req.Statement) || tx.vars.Staging.Database != "" || tx.vars.ImportChunk >= 0 {
		return nil
	}
	d, catalog := tx.main.database, tx.engine.catalog
	return &runahead.Statement{
		Input: req.Input, Time: req.time, Database: d, Session: tx.state, Vars: tx.vars,
		Access:    privilege.NewChecker(tx.engine.grants, tx.process.Principal, tx.state.Client()),
		Plans:     tx.engine.plans.Private(),
		WasCalled: func(name string) bool { return catalog.WasCalled(d, name) },
	}
}

// RehearseShadows is for tests: see runahead.Pool.Rehearse.
func (e *Engine) RehearseShadows() { e.shadows.Rehearse() }
