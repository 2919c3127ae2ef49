package variable

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
)

// The client's SET has run on an owner of release 0.2.0, whose reply does not say whether the client spelt the mode out.
func TestKnownBugASessionKeepsItsSQLModeInARoll(t *testing.T) {
	// Shows as: the mode became
	Define()
	const chosen = "NO_ENGINE_SUBSTITUTION"
	base := sql.NewBaseSession()
	s := NewSet(Config{Base: base, Context: sql.NewContext(t.Context(), sql.WithSession(base)), Exported: true, OnChange: func() {}})
	s.Start(sql.Collation_Unspecified)
	if err := s.importOne(t.Context(), portable{Name: "sql_mode", System: true, Value: chosen}); err != nil {
		t.Fatal(err)
	}
	if got := s.Get(sqlModeName).v; got != chosen {
		t.Errorf("the mode became %v", got)
	}
}
