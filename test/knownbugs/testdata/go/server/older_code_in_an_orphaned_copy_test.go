package server_test

import (
	"encoding/json"
	"testing"

	"github.com/varvedb/varve/internal/server/upgrade"
	"github.com/varvedb/varve/internal/sql/catalog"
)

func TestKnownBugOlderCodeWorksInACopyWhoseSourceHasLostItsName(t *testing.T) {
	// Shows as: the copy's procedure gives Error 1044
	for _, loss := range []string{"drop database shop", "call varve.rename_database('shop', 'former')"} {
		t.Run(loss, func(t *testing.T) {
			p, _ := startTenants(t)
			root := logIn(t, p, "root", "rival")
			must(t, p.StoreAsEarlier(t.Context(), "shop", map[string]any{
				string(catalog.ProcedureKey("p")): catalog.Routine{Name: "p", Create: "create procedure p() insert into shop.items values (4, 0)"},
			}))
			root.run("call varve.branch('shop', 'copy')")
			root.run(loss)
			var plan upgrade.Plan
			must(t, json.Unmarshal([]byte(root.table("call varve.upgrade_plan()")), &plan))
			for _, d := range plan.Databases {
				if d.Unqualify != "" {
					root.run(d.Unqualify)
				}
			}
			if err := root.try("call copy.p()"); err != nil {
				t.Errorf("after the upgrade, the copy's procedure gives %v", err)
			}
		})
	}
}
