package session

import (
	cryptorand "crypto/rand"
	"math/rand/v2"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// execution is the state of one run of a request.
type execution struct {
	request   *request
	statement *parse.Statement // the request's, or one in a procedure that it called
	replaying bool
	draws     int
	random    *rand.ChaCha8
	zone      *zone.Zone // made on first use

	executing    bool // planning is over
	readsCatalog bool // it names information_schema
	touched      bool // it has used a database
	assigned     bool // it has set a variable
	irreversible bool // it has had an effect that no rollback can reach
	tookEffect   bool // it has changed a database's name or an account, so it is too late to interrupt it
	streamed     bool // the client has some of its rows

	procedures procedureState
	standIns   map[string]*storage.Database // by folded name
	activity   map[activity.Topic]activity.Report
}

// facts returns what the execution knows of whether it may run again.
func (e *execution) facts(failure rerun.Failure) rerun.Facts {
	return rerun.Facts{Failure: failure, Streamed: e.streamed, Irreversible: e.irreversible, Assigned: e.assigned}
}

// randomSource gives the same values each time that the request runs.
func (e *execution) randomSource() *rand.ChaCha8 {
	if req := e.request; e.random == nil {
		if req.seed == nil {
			req.seed = new([32]byte)
			cryptorand.Read(req.seed[:])
		}
		e.random = rand.NewChaCha8(*req.seed)
	}
	return e.random
}
