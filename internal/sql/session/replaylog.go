package session

import (
	"encoding/binary"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
)

// request is a statement with all that running it depends on, other than the
// database and the session's variables.
type request struct {
	statement *parse.Statement
	args      []sqltypes.Value
	using     []string            // the variables of an EXECUTE, in place of args
	locals    procedure.Variables // of the routine that it is part of, or nil
	describe  bool
	counts    forward.Counts // of the statement before, as the client's node has them

	forward.Progress
	followed int  // how often Follows has changed
	allHeard bool // see router.mayBeMistaken
	answered bool // by another node

	time time.Time // for NOW()
	surroundings
	seed  *[32]byte // for RAND() and UUID(), once either is called
	draws []draw
	times []int64 // for NOW() in each step of a procedure, in Unix nanoseconds

	digest    digest // of its reply
	rehearsed rehearsal
}

type draw struct{ counter, value uint64 }

// bytes estimates the memory that keeping r takes. A syntax tree is several times its text.
func (r *request) bytes() int64 {
	n := 512 + 4*len(r.statement.Text) + 16*len(r.draws) + 8*len(r.times)
	for _, arg := range r.args {
		n += 32 + arg.Len()
	}
	return int64(n)
}

// replayLog is what it takes to run a transaction again.
type replayLog struct {
	requests  []*request
	variables firstValues // those that it has set
	locked    bool        // the client has been told that it holds a row's lock
	lost      bool        // it cannot be run again
	restarts  int
	bytes     int64
	reserved  int64 // from the engine's budget

	variableBytes int64 // of the values in variables, which the session pays for
}

func (log *replayLog) forget(budget *semaphore.Weighted) {
	if log.reserved > 0 {
		budget.Release(log.reserved)
	}
	*log = replayLog{lost: true}
}

// digest is a running hash.
type digest uint64

func (d *digest) addString(s string) { *d = digest(xxh3.HashStringSeed(s, uint64(*d))) }

func (d *digest) addNumber(n uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], n)
	*d = digest(xxh3.HashSeed(b[:], uint64(*d)))
}

func (d *digest) addValue(v sqltypes.Value) {
	if v.IsNull() {
		*d++
	}
	*d = digest(xxh3.HashSeed(v.Raw(), uint64(*d)))
}

// Draw implements storage.Session.
func (s *Session) Draw(counter uint64, next func() (uint64, error)) (uint64, error) {
	req, i := s.run.request, s.run.draws
	if s.run.replaying && i < len(req.draws) && req.draws[i].counter == counter {
		s.run.draws++
		return req.draws[i].value, nil
	}
	value, err := next()
	s.run.Add(rerun.Drew)
	if err == nil && !s.run.replaying && s.tx.mode.Open() {
		req.draws = append(req.draws, draw{counter, value})
	}
	return value, err
}
