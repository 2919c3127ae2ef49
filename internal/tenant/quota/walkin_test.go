package quota

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
)

// crowdedNode has a queue, and no dispatcher.
type crowdedNode struct {
	*testing.T
	*Shares
}

// runsAtOnce begins a statement of a tenant. It stays in the queue if it joins that.
func (n crowdedNode) runsAtOnce(tenant string, c cost, standing Standing) bool {
	seat, before := seatsOf(n.T, n.Shares, tenant, 1)[0], n.Stats().Waiting
	go seat.Begin(n.Context(), c, standing)
	synctest.Wait()
	return n.Stats().Waiting == before
}

// use charges a tenant for short statements.
func (n crowdedNode) use(tenant string, d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.queue.charge(n.tenants[tenant], d, false)
}

func TestWhichStatementsRunWithoutQueueing(t *testing.T) {
	const report = cost(time.Second)
	for name, c := range map[string]struct {
		before    func(crowdedNode)
		standing  Standing
		statement cost
		runs      bool
	}{
		"a new transaction, when nobody waits": {func(crowdedNode) {}, Refusable, 0, true},
		"a new transaction, behind another":    {func(n crowdedNode) { n.runsAtOnce("other", report, Refusable) }, Refusable, 0, false},
		"a new transaction that will be long":  {func(crowdedNode) {}, Refusable, report, false},
		"an open transaction, ahead of new ones": {func(n crowdedNode) {
			n.runsAtOnce("d", report, Refusable)
			n.runsAtOnce("other", report, Refusable)
		}, Admitted, 0, true},
		"an open transaction, when no processor has been idle lately": {func(crowdedNode) { time.Sleep(openFor) }, Admitted, 0, false},
		"an open transaction, behind another": {func(n crowdedNode) {
			time.Sleep(openFor)
			n.runsAtOnce("d", 0, Admitted)
			n.runsAtOnce("d", 0, Admitted)
			n.beginRound(0)
		}, Admitted, 0, false},
		"an open transaction of a tenant that has had its share": {func(n crowdedNode) {
			n.runsAtOnce("other", report, Refusable)
			n.use("d", credit)
		}, Admitted, 0, false},
		"an open transaction, when its tenant's long statements are due": {func(n crowdedNode) {
			n.runsAtOnce("d", report, Refusable)
			n.use("d", slice)
		}, Admitted, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := crowdedNode{t, New(Limits{})}
			for _, tenant := range []string{"d", "other"} {
				seatsOf(t, n.Shares, tenant, 1)[0].tenant.noteLong(shapeOf(report))
			}
			n.beginQueue()
			defer n.giveUpQueue()
			n.beginRound(0)
			c.before(n)
			if runs := n.runsAtOnce("d", c.statement, c.standing); runs != c.runs {
				t.Errorf("%s: it runs at once: %v", name, runs)
			}
		})
	}
}

func TestTenantsShareAlikeWhateverTheLengthOfTheirTransactions(t *testing.T) {
	simulate(t, func(n *node) {
		const statements = 20
		long := n.traffic("long", 0, slices.Repeat([]time.Duration{ms / 10}, statements)...).loop(50, 6*time.Second)
		short := n.traffic("short", 0, ms/10).loop(50, 6*time.Second)
		long.after(time.Second)
		short.after(0)
		if l, s := statements*len(long.after(5*time.Second).waits), len(short.after(0).waits); l > 2*s || s > 2*l {
			n.Errorf("%d statements were of long transactions, and %d of short", l, s)
		}
	})
}

func TestAnOpenTransactionGoesFirstByItsAgeUntilItProvesLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := New(Limits{})
		callNext, relieve := Saturate(shares)
		defer relieve()
		called, elder := make(chan *Seat, 2), new(ticket.Bearer)
		seats := seatsOf(t, shares, "d", 2)
		elder.Begin(ticket.Aged(time.Second), time.Hour)
		seats[1].Bear(elder)
		for turn := range seniorTurns + 1 {
			for _, seat := range seats {
				go func() {
					seat.Begin(t.Context(), cost(0), Admitted)
					called <- seat
				}()
				synctest.Wait()
			}
			callNext()
			if first := <-called; (first == seats[1]) != (turn < seniorTurns) {
				t.Errorf("the order is wrong in turn %d", turn)
			}
			callNext()
			<-called
		}
	})
}
