package directory

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
)

const replicasKey = "/replicas/"

// SetReplicas records the nodes that should answer a database's reads, if etcd answers.
func (d *Directory) SetReplicas(ctx context.Context, id base.DatabaseID, nodes []rpc.ID) {
	d.putOrDelete(ctx, replicasKey+id.String(), nodes, len(nodes) > 0)
}

// setReplicasLocked reports whether a key is that of a list of replicas.
func (d *Directory) setReplicasLocked(key string, value []byte) bool {
	text, ok := strings.CutPrefix(key, replicasKey)
	var id base.DatabaseID
	if ok && id.UnmarshalText([]byte(text)) == nil {
		var nodes []rpc.ID
		if json.Unmarshal(value, &nodes) != nil {
			nodes = nil
		}
		d.view.SetReplicas(id, nodes)
	}
	return ok
}
