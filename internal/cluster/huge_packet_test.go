package cluster_test

import (
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/server"
)

func TestAPacketThatTheNodeCannotHoldIsRefusedAsItArrives(t *testing.T) {
	r := newRig(t, func(cfg *server.Config) { cfg.MemoryBytes = server.MinMemoryBytes })
	huge := "do length('" + strings.Repeat("a", server.MinMemoryBytes/4) + "')"
	r.dial("c", "root@/d?maxAllowedPacket=0").expect("error 1153", huge)
	r.dial("c", "root@/d").expect("(10)", "select v from t")
}
