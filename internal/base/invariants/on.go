//go:build invariants

package invariants

// Enabled says whether this build has the expensive checks.
const Enabled = true
