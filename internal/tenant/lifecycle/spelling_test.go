package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

func (r *rig) misspelled(err error) {
	r.t.Helper()
	if _, ok := errors.AsType[*system.SpellingError](err); !ok {
		r.t.Errorf("got %v, want a wrong spelling", err)
	}
}

func TestNoDatabaseIsCopiedOrReplacedUnderAnotherSpelling(t *testing.T) {
	run(t, func(r *rig) {
		r.create("Acme")
		r.create("other")
		then := r.say("Acme", "first tenant")
		r.misspelled(r.Rename(r.ctx, "other", "", "acme", true))
		r.misspelled(r.Rename(r.ctx, "acme", "", "other", true))
		r.misspelled(second(r.Branch(r.ctx, "acme", "copy")))
		r.misspelled(second(r.Branch(r.ctx, "other", "acme")))
		r.misspelled(r.SetRetention(r.ctx, "acme", time.Minute))
		r.says("Acme", "first tenant")

		r.drop("Acme")
		r.refused(second(r.Undrop(r.ctx, "acme", "")), lifecycle.ErrNotFound)
		r.create("acme")
		r.misspelled(second(r.Restore(r.ctx, "acme", then, "copy")))
		r.must(second(r.Restore(r.ctx, "Acme", then, "copy")))
		r.says("copy", "first tenant")
		r.must(r.Rename(r.ctx, "copy", "", "Copy", false))
	})
}

func otherSpelling(name, granted string) string {
	if system.CheckSpelling(name, granted) == nil {
		return ""
	}
	return granted
}

func TestNoDatabaseGetsANameThatIsGrantedInAnotherSpelling(t *testing.T) {
	run(t, func(r *rig) {
		r.System.ReadGrantsWith(func(_ system.Accounts, name string) string { return otherSpelling(name, "Acme") })
		r.create("shop")
		r.create("gone")
		r.drop("gone")
		r.misspelled(second(r.Branch(r.ctx, "shop", "acme")))
		r.misspelled(second(r.Undrop(r.ctx, "gone", "acme")))
		r.misspelled(r.Rename(r.ctx, "shop", "", "acme", false))
		r.must(r.Rename(r.ctx, "shop", "", "Acme", false))
	})
}

// Each change has been checked against a state that the other then changes.
func TestAGrantAndADatabaseThatRaceDoNotGetTwoSpellings(t *testing.T) {
	run(t, func(r *rig) {
		r.must(r.System.Apply(r.ctx, system.Change{Accounts: &system.Accounts{Version: 1, Data: []byte("other")}}))
		r.create("Acme")
		r.refused(r.System.Apply(r.ctx, system.Change{Accounts: &system.Accounts{Version: 2}, Granted: "acme"}), system.ErrStale)

		granted := false
		r.System.ReadGrantsWith(func(accounts system.Accounts, name string) string {
			if !granted {
				granted = true
				r.must(r.System.Apply(r.ctx, system.Change{Accounts: &system.Accounts{Version: 2, Data: []byte("Shop")}, Granted: "Shop"}))
			}
			return otherSpelling(name, string(accounts.Data))
		})
		r.misspelled(r.Rename(r.ctx, "Acme", "", "shop", false))
	})
}

func TestAReplacementInheritsTheRetention(t *testing.T) {
	run(t, func(r *rig) {
		expect := func(want time.Duration) {
			t.Helper()
			d, _ := r.state().Lookup("shop")
			if got := r.state().Retention(d.ID, retention); got != want {
				t.Errorf("the retention is %v, not %v", got, want)
			}
		}
		r.create("shop")
		r.must(r.SetRetention(r.ctx, "shop", 3*retention))
		r.create("next")
		r.must(r.Rename(r.ctx, "next", "", "shop", true))
		expect(3 * retention)

		r.must(r.SetRetention(r.ctx, "shop", retention/2))
		imported := system.StagingName("shop", "0123456789ab")
		r.create(imported)
		r.must(r.Rename(r.ctx, imported, "", "shop", true))
		expect(retention / 2)

		r.create("old") // its history would be lost
		old, _ := r.state().Lookup("old")
		r.must(r.Rename(r.ctx, "old", old.ID.String(), "shop", true))
		expect(retention)

		for _, raised := range []time.Duration{3 * retention, 0} { // after a copy has inherited a shorter one
			r.must(r.SetRetention(r.ctx, "shop", retention/2))
			r.must(second(r.Branch(r.ctx, "shop", "copy")))
			r.must(r.SetRetention(r.ctx, "shop", raised))
			r.must(r.Rename(r.ctx, "copy", "", "shop", true))
			expect(max(raised, retention))
		}
	})
}
