package catalog

import (
	"encoding/json"
	"testing"
)

func TestARoutineKeepsTheMeaningOfItsMode(t *testing.T) {
	const chosen = "NO_ENGINE_SUBSTITUTION,STRICT_TRANS_TABLES"
	var earlier, now Routine
	if err := json.Unmarshal([]byte(`{"name":"p","sqlMode":"`+chosen+`"}`), &earlier); err != nil || earlier.SQLMode != "ERROR_FOR_DIVISION_BY_ZERO,"+chosen {
		t.Errorf("a routine of release 0.2.0 has mode %q: %v", earlier.SQLMode, err)
	}
	made := Routine{Name: "p", SQLMode: chosen, Collations: Collations{Connection: "utf8mb4_bin"}}
	if err := Decode(Encode(made), &now); err != nil || now != made {
		t.Errorf("stored %+v, read %+v: %v", made, now, err)
	}
}
