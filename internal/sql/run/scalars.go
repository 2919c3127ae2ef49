package run

import (
	"context"
	"math/rand/v2"
	"net"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/variable"
)

// This file has what scalar expressions ask of their session.
var _ interface {
	expr.Provider
	expr.Budget
	expr.Randomizer
	expr.SpatialGuard
} = (*host)(nil)

// Afford implements expr.Budget.
func (s *host) Afford(ctx context.Context, bytes int64) error { return s.memory.Afford(ctx, bytes) }

// Random implements expr.Randomizer.
func (s *host) Random() *rand.ChaCha8 { return s.run.randomSource() }

// PermitSpatial implements expr.SpatialGuard.
func (s *host) PermitSpatial(ctx *sql.Context) error {
	if !s.access.HasGlobal(ctx, sql.PrivilegeType_Super) {
		return errSpatial
	}
	return nil
}

// Function implements expr.Provider.
func (*host) Function(name string) *expr.Function { return ownFunctions[name] }

// ownFunctions find their session when they are evaluated, since sessions share plans.
var ownFunctions = map[string]*expr.Function{}

func init() {
	all := []*expr.Function{
		{Name: "version", Result: expr.ReturnsText(32), Traits: expr.ReadsSession, Eval: func(*expr.Arguments) value.Value { return value.Text(variable.Version) }},
		{Name: "current_role", Result: expr.ReturnsText(4096), Traits: expr.ReadsSession, Eval: currentRole},
		{Name: "last_commit_time", Result: expr.ReturnsText(32), Traits: expr.ReadsSession | expr.MayBeNull, Eval: lastCommitTime},
	}
	for _, f := range append(all, lockset.Functions()...) {
		ownFunctions[f.Name] = f
	}
}

// Definer implements expr.Accounts.
func (s *host) Definer() (user, host string, ok bool) {
	actor := s.access.Actor()
	return actor.User, actor.Host, s.access.ActsAsDefiner()
}

// Origin implements expr.Accounts. No name is looked up, but a loopback address is called localhost, as in accounts.
func (s *host) Origin() (user, host string, ok bool) {
	host, _, err := net.SplitHostPort(s.conn.Address)
	if host == "127.0.0.1" || host == "::1" {
		host = "localhost"
	}
	return s.state.Client().User, host, err == nil
}

func currentRole(a *expr.Arguments) value.Value {
	return value.Text(sessionOf(a.Env.Ctx).access.CurrentRoles())
}

func lastCommitTime(a *expr.Arguments) value.Value {
	s := sessionOf(a.Env.Ctx)
	if err := s.CheckKept(); err != nil {
		return a.Fail(err)
	} else if s.tx.lastCommit.Seq != 0 {
		return value.Text(s.tx.lastCommit.Time.String())
	}
	return value.Null
}

// IsUpgraded implements expr.Upgraded.
func (s *host) IsUpgraded() bool { return s.engine.system.Last().Active(version.Release030) }
