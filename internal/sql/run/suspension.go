package run

import (
	"context"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"unsafe"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/suspension"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/quota"
)

// workTracker tells package suspension when the session parses or runs a statement, and when that
// statement is only waiting. A suspended account can do neither, but it can still log in, end its
// transaction and call commands, so a root that is suspended can release itself.
type workTracker struct {
	*suspension.Tracker // nil if the node has no suspension.Monitor
}

// parsing calls parse, which parses text, unless the account is suspended.
func (t *workTracker) parsing(text string, parse func() error) (err error) {
	if len(text) <= planner.HarmlessTextBytes || t.Tracker == nil {
		return parse()
	}
	if hold := t.Begin(unparsedShape(text)); hold != nil {
		return suspended(hold)
	}
	defer func() { t.End(err == nil) }()
	return parse()
}

// unparsedShape stands in for the shape of a text that has yet to be parsed. Only the same text has the same one.
func unparsedShape(text string) string {
	sum := crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(text), len(text))) // a copy could take 64 MiB
	return fmt.Sprintf("(the parsing of a text of %d bytes, with the checksum %08x)", len(text), sum)
}

// beginWork must be followed by endWork, unless it fails.
func (t *workTracker) beginWork(st *parse.Statement) error {
	if t.Tracker == nil {
		return nil
	}
	if st.Is(parse.ChangesSystem) { // it does little but wait for other nodes, longest when one has died
		t.StallBegan()
	}
	if hold := t.Begin(st.Fingerprint()); hold != nil {
		t.endWait(st)
		return suspended(hold)
	}
	return nil
}

func (t *workTracker) endWork(st *parse.Statement, err error) {
	t.End(err == nil)
	t.endWait(st)
}

func (t *workTracker) endWait(st *parse.Statement) {
	if st.Is(parse.ChangesSystem) {
		t.StallEnded()
	}
}

func suspended(hold *suspension.Hold) error {
	return sqlerr.Suspended.New("Not run: %v. An administrator can release it sooner with varve suspensions --release", hold)
}

// BeginRoutineWork implements storage.Session. To the tracker, such work is as harmless as waiting.
func (s *host) BeginRoutineWork() (end func()) {
	s.tracker.StallBegan()
	return s.tracker.StallEnded
}

// idleWaits is told when the session waits without using a processor, as for a lock. That time is not
// the statement's own work, and its database does not pay for it.
type idleWaits struct {
	admission *quota.Seat
	tracker   *workTracker
}

func (w *idleWaits) StallBegan() {
	w.admission.StallBegan()
	w.tracker.StallBegan()
}

func (w *idleWaits) StallEnded() {
	w.admission.StallEnded()
	w.tracker.StallEnded()
}

// storeWaits is idleWaits for the store or another node, and also counts those waits.
type storeWaits struct {
	idleWaits
	trips atomic.Int64
}

// observe returns a context whose waits are reported to w.
func (w *storeWaits) observe(ctx context.Context) context.Context {
	return base.WithStallObserver(ctx, w)
}

func (w *storeWaits) StallBegan() {
	w.trips.Add(1)
	w.idleWaits.StallBegan()
}

func (w *storeWaits) StallEnded() {
	w.admission.Rejoin()
	w.tracker.StallEnded()
}
