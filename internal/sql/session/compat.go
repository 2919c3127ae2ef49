package session

import (
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/parse"
)

// checkHonours refuses a statement that this build would refuse, rather than send it to a node that may answer OK and ignore a part of it.
func checkHonours(node rpc.ID, st *parse.Statement) error {
	if node.Supports(version.Latest) {
		return nil
	}
	return refuseIgnoredClauses(st)
}
