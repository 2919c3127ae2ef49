package status

import (
	"cmp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/server/metrics"
)

// Viewer says how much of the tenants' affairs somebody may see.
type Viewer int

const (
	// Unconfirmed is a login that may have been revoked since the node last read the accounts. It sees no names.
	Unconfirmed Viewer = iota
	// Staff see the names of databases and tables, and the shapes of statements, but nothing that is stored in a row.
	Staff
	// Super sees the keys of contended rows too.
	Super
)

// hiddenKey takes the place of a row's key, which is a tenant's data.
const hiddenKey = "key hidden"

const unconfirmedLogin = "This node cannot reach the system database, so it has checked your login against the accounts that it last read. " +
	"The names of databases, and all about their statements and rows, are hidden until it can."

// For returns as much as a viewer may see.
func (s Status) For(viewer Viewer) Status {
	switch viewer {
	case Super:
		return s
	case Staff:
		return s.withoutKeys()
	}
	s = s.withoutTenants()
	s.Warnings = append(s.Warnings, unconfirmedLogin)
	return s
}

// For returns as much as a viewer may see, which may be nil.
func (t Top) For(viewer Viewer) *Top {
	switch viewer {
	case Unconfirmed:
		return nil
	case Staff:
		t.LockWaits = each(t.LockWaits, func(w LockWait) LockWait {
			w.Row = hiddenKey
			return w
		})
		t.HotRows = each(t.HotRows, func(r HotRow) HotRow {
			r.Row = hiddenKey
			return r
		})
	}
	return &t
}

func withoutKey(row metrics.HotRow) metrics.HotRow {
	row.Row = hiddenKey
	return row
}

func (s Status) withoutKeys() Status {
	s.Warnings = each(s.Warnings, func(warning string) string { return cmp.Or(s.keyless[warning], warning) })
	s.Databases = each(s.Databases, func(d Database) Database {
		d.HotRows = each(d.HotRows, withoutKey)
		return d
	})
	return s
}

// withoutTenants keeps the nodes, and of the databases only their IDs and figures, which /metrics gives to anybody.
func (s Status) withoutTenants() Status {
	s.Warnings = slices.DeleteFunc(slices.Clone(s.Warnings), func(warning string) bool {
		subject, _, _ := strings.Cut(warning, " ")
		return !slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Name == strings.TrimSuffix(subject, ":") }) ||
			slices.ContainsFunc(s.Databases, func(d Database) bool { return strings.HasPrefix(warning, d.Name+": ") })
	})
	s.Databases, s.Windows, s.Policy = slices.Clone(s.Databases), []Window{}, nil
	for i, d := range s.Databases {
		s.Databases[i].Name, s.Databases[i].HotRows, s.Databases[i].Backup.Failure = d.ID, nil, ""
	}
	return s
}
