package objstore

import (
	"fmt"
	"runtime"
	"testing"
)

func TestATenantIsForgottenOnlyOnceNothingUsesIt(t *testing.T) {
	s := newScheduler(1, 0)
	used := s.tenant("used")
	for i := range 10 * keptTenants {
		s.tenant(fmt.Sprint(i))
		if i%keptTenants == 0 {
			runtime.GC()
		}
	}
	if known := len(s.tenants.byName); known > 4*keptTenants || s.tenant("used") != used {
		t.Errorf("%d are known, and the one in use is among them: %v", known, s.tenant("used") == used)
	}
}
