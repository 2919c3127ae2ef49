package directory

import (
	"context"
	"encoding/json"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/placement"
)

const demandsKey = "/demands/"

// SetDemand records what a database uses, if etcd answers. The zero Amounts deletes the record, so an idle database has none.
func (d *Directory) SetDemand(ctx context.Context, id base.DatabaseID, demand placement.Amounts) {
	d.putOrDelete(ctx, demandsKey+id.String(), demand, demand != placement.Amounts{})
}

func (d *Directory) putOrDelete(ctx context.Context, key string, value any, put bool) {
	change := clientv3.OpDelete(d.cfg.Prefix + key)
	if put {
		change = clientv3.OpPut(d.cfg.Prefix+key, encode(value))
	}
	if client := d.client.Load(); client != nil {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		client.Do(ctx, change)
	}
}

// setDemandLocked reports whether a key is that of a demand.
func (d *Directory) setDemandLocked(key string, value []byte) bool {
	text, ok := strings.CutPrefix(key, demandsKey)
	var id base.DatabaseID
	if ok && id.UnmarshalText([]byte(text)) == nil {
		var demand placement.Amounts
		if json.Unmarshal(value, &demand) != nil {
			demand = placement.Amounts{}
		}
		d.view.SetDemand(id, demand)
	}
	return ok
}

// Demand returns what a database last used.
func (d *Directory) Demand(id base.DatabaseID) (demand placement.Amounts) {
	d.Read(func(v *placement.View) { demand = v.Demands[id] })
	return demand
}
