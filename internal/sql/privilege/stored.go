package privilege

import "github.com/varvedb/varve/internal/tenant/system"

// IsStored reports whether a name is that of a tenant's database, and not of one that the node makes up.
func IsStored(database string) bool {
	return !system.SameName(database, system.Name) && !IsInformationSchema(database)
}
