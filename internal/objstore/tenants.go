package objstore

import (
	"maps"
	"weak"
)

// keptTenants is how many of the newest tenants keep their counts and windows while nothing uses them.
const keptTenants = 1024

// tenantSet forgets the others once no view refers to them, so that a database which was only created or looked at takes no memory.
type tenantSet struct {
	byName map[string]weak.Pointer[tenant]
	newest [keptTenants]*tenant
	made   int
}

func (s *scheduler) tenant(name string) *tenant {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := &s.tenants
	if t := set.byName[name].Value(); t != nil {
		return t
	}
	if set.made == 0 {
		set.byName = map[string]weak.Pointer[tenant]{}
	} else if set.made%keptTenants == 0 {
		maps.DeleteFunc(set.byName, func(_ string, t weak.Pointer[tenant]) bool { return t.Value() == nil })
	}
	t := newTenant()
	set.byName[name], set.newest[set.made%keptTenants] = weak.Make(t), t
	set.made++
	return t
}
