package test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/varvedb/varve/internal/lab/localcluster/clustertest"
)

// deploy/varve.service does not restart a node that exits with 2, as Go does by default.
func TestACrashDoesNotLookLikeAWrongCommandLine(t *testing.T) {
	t.Parallel()
	node := clustertest.StartNode(t, clustertest.Start(t), "node")
	must(t, syscall.Kill(node.PID(), syscall.SIGABRT))
	<-node.Exited()
	if ending, _, _ := strings.Cut(node.Failure().Error(), "\n"); !strings.Contains(ending, "(signal: ") {
		t.Error(ending)
	}
}
