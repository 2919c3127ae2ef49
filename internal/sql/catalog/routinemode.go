package catalog

import (
	"encoding/json"

	"github.com/varvedb/varve/internal/sql/sqlmode"
)

// storedRoutine is a Routine as it is encoded.
type storedRoutine struct {
	routineFields
	// ExactMode says that SQLMode means what it does in MySQL. Release 0.2.0 neither writes nor keeps it.
	ExactMode bool `json:"exactMode"`
}

// routineFields has none of Routine's methods.
type routineFields Routine

// MarshalJSON implements json.Marshaler.
func (r Routine) MarshalJSON() ([]byte, error) {
	return json.Marshal(storedRoutine{routineFields(r), true})
}

// UnmarshalJSON gives an earlier release's routine the sql_mode that keeps its meaning.
func (r *Routine) UnmarshalJSON(data []byte) error {
	var stored storedRoutine
	err := json.Unmarshal(data, &stored)
	if !stored.ExactMode {
		stored.SQLMode = sqlmode.FromEarlier(stored.SQLMode)
	}
	*r = Routine(stored.routineFields)
	return err
}
