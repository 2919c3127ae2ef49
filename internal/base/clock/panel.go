package clock

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// witnessPatience is how long a question waits for one witness before it is put to the next, and before a later question sets out.
	witnessPatience = 50 * time.Millisecond
	// rollCallEvery is how often every peer is read, so that each can time what began before it was needed.
	rollCallEvery = 250 * time.Millisecond
	// maxStoreQuestions bounds those that are under way.
	maxStoreQuestions = 16
)

// Panel is a node's witnesses: some peers, and the store for when none of them answers. All who wait together share one question.
// Until Convene, and if it is nil, this machine's clock is trusted, and nobody waits. It is safe for concurrent use.
type Panel struct {
	next      atomic.Pointer[Question]
	latest    atomic.Pointer[finding] // of the last question that was answered
	peers     atomic.Pointer[[]*Witness]
	spares    atomic.Pointer[[]*Witness]
	logStores atomic.Pointer[[]*Witness]
	alone     atomic.Bool  // see Alone
	thawed    atomic.Int64 // an Instant
	wake      chan struct{}
}

// Question stands for the arrival of a request: it had not been asked by then.
type Question struct {
	wanted   atomic.Bool
	answered chan struct{}
	answer   *finding // set before answered is closed

	number  uint64
	atStore bool // belongs to the sitting
}

// finding is the answer to a question. It is immutable.
type finding struct {
	account
	// disproved is when any peer last showed a plainFreeze. The witness that answered may have been frozen too, and so have missed it.
	disproved Instant
}

func (f *finding) horizon(age time.Duration) Instant {
	if age <= courierGrace {
		return math.MaxInt64 / 2
	}
	return max(f.account.horizon(age-courierGrace), min(f.disproved, f.last.asked)+1)
}

func (f *finding) isOfPeer() bool { return f.last.resolution == 0 && f.last.told != 0 }

func newQuestion(number uint64) *Question {
	return &Question{number: number, answered: make(chan struct{})}
}

// PanelOf returns the witnesses of a clock, or nil for one that nothing checks.
func PanelOf(c Clock) *Panel {
	if checked, ok := c.(*Checked); ok {
		return &checked.panel
	}
	return nil
}

// Convene has witnesses vouch for the clock from now on. After adjourn, they answer nothing more.
func (c *Checked) Convene(store *Witness) (adjourn func()) {
	p := &c.panel
	p.wake = make(chan struct{}, 1)
	p.peers.CompareAndSwap(nil, new([]*Witness))
	p.spares.CompareAndSwap(nil, new([]*Witness))
	p.logStores.CompareAndSwap(nil, new([]*Witness))
	p.next.Store(newQuestion(1))
	ctx, cancel := context.WithCancel(context.Background())
	s := &sitting{Panel: p, own: c, store: store, answers: make(chan answer)}
	s.workers.Go(func() { s.run(ctx) })
	return func() {
		cancel()
		s.workers.Wait()
	}
}

// SetPeers names the witnesses to ask before the store, in order. Each is asked one question at a time.
// Spares are only read at roll calls, so that they have a past if they are named later.
func (p *Panel) SetPeers(peers []*Witness, spares ...*Witness) {
	if p != nil {
		p.peers.Store(&peers)
		p.spares.Store(&spares)
	}
}

// SetLogStores names stores to ask before the main one while there is no peer. They answer twenty times as soon.
func (p *Panel) SetLogStores(stores []*Witness) {
	if p != nil {
		p.logStores.Store(&stores)
	}
}

// Peers returns how many peers may be asked before the store.
func (p *Panel) Peers() int {
	if p == nil || p.peers.Load() == nil {
		return 0
	}
	return len(*p.peers.Load())
}

// Arrival returns the question that will be asked next, or nil if the clock is trusted.
func (p *Panel) Arrival() *Question {
	if p == nil {
		return nil
	}
	return p.next.Load()
}

// Ask has a question asked, and does not wait.
func (p *Panel) Ask(q *Question) {
	if q != nil && !q.wanted.Load() && !q.wanted.Swap(true) {
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
}

// Answered reports whether Await would return at once.
func (q *Question) Answered() bool {
	if q == nil {
		return true
	}
	select {
	case <-q.answered:
		return true
	default:
		return false
	}
}

// Horizon is Panel.Horizon by the answer to this question, which must have come.
func (q *Question) Horizon(age time.Duration) Instant { return q.answer.horizon(age) }

// ShowsThawSince reports whether the peer that has answered has shown a freeze of seconds, at or after an instant.
// The store's dates show none, as they may jump.
func (q *Question) ShowsThawSince(at Instant) bool {
	return q.answer.isOfPeer() && q.answer.thawed >= at
}

// Await returns once Horizon allows for every freeze before an Arrival, or else why ctx has ended.
func (p *Panel) Await(ctx context.Context, q *Question) error {
	if q.Answered() {
		return nil
	}
	p.Ask(q)
	select {
	case <-q.answered:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

type witnessedKey struct{}

// Witnessed returns a context for work on a request whose arrival has been awaited.
func Witnessed(ctx context.Context) context.Context {
	return context.WithValue(ctx, witnessedKey{}, true)
}

// Check is Await for a request that arrives now, unless ctx is Witnessed.
func (p *Panel) Check(ctx context.Context) error {
	if q := p.Arrival(); q != nil && ctx.Value(witnessedKey{}) == nil {
		return p.Await(ctx, q)
	}
	return nil
}

// Alone reports whether there is no peer, nor was at the last answer, so that each question costs a trip to the store. Silence does not make it so.
func (p *Panel) Alone() bool { return p != nil && p.alone.Load() && p.Peers() == 0 }

// Horizon returns the earliest instant that was less than age old, by the witness's clock, at the last answer and for courierGrace after it.
func (p *Panel) Horizon(age time.Duration) Instant {
	if p == nil || p.latest.Load() == nil {
		return math.MinInt64 / 2
	}
	return p.latest.Load().horizon(age)
}

// WasRead reports whether the witness that answered last had been read between two instants, and so can time what began at the second.
func (p *Panel) WasRead(start, end Instant) bool {
	if p == nil || p.latest.Load() == nil {
		return false
	}
	kept := p.latest.Load().kept
	before := sort.Search(len(kept), func(i int) bool { return kept[i].heard >= end })
	return before > 0 && kept[before-1].asked > start
}

// LastThaw returns when this machine was last shown to have been frozen for seconds, by a witness that has since answered a question.
func (p *Panel) LastThaw() Instant {
	if p == nil {
		return 0
	}
	return Instant(p.thawed.Load())
}

// sitting is the goroutine that puts a Panel's questions.
type sitting struct {
	*Panel
	own     *Checked
	store   *Witness
	answers chan answer
	workers sync.WaitGroup

	open  []*Question // those that have been asked and not answered, oldest first
	asked time.Time   // when one of them was last put

	disproved Instant // see finding
}

type answer struct {
	to   *Question // nil at a roll call
	from *Witness
	account
	err error
}

func (s *sitting) run(ctx context.Context) {
	rollCall, again := time.NewTicker(rollCallEvery), time.NewTimer(witnessPatience)
	defer rollCall.Stop()
	defer again.Stop()
	for {
		select {
		case <-s.wake:
		case <-again.C:
		case a := <-s.answers:
			s.takeIn(a)
		case <-rollCall.C:
			s.callRoll(ctx)
		case <-ctx.Done():
			return
		}
		if len(s.open) > 0 || s.next.Load().wanted.Load() {
			again.Reset(s.proceed(ctx))
		}
	}
}

// firstAsked returns the witnesses that come before the main store.
func (s *sitting) firstAsked() []*Witness {
	if peers := *s.peers.Load(); len(peers) > 0 {
		return peers
	}
	return *s.logStores.Load()
}

func (s *sitting) callRoll(ctx context.Context) {
	for _, peer := range slices.Concat(s.firstAsked(), *s.spares.Load()) {
		if peer.asking == 0 {
			s.put(ctx, nil, peer)
		}
	}
}

// proceed puts the newest question that is wanted, if it is time to, and returns when to call it again.
func (s *sitting) proceed(ctx context.Context) time.Duration {
	if left := witnessPatience - time.Since(s.asked); len(s.open) > 0 && left > 0 {
		return left
	}
	w, peers := s.store, s.firstAsked()
	for _, peer := range peers {
		left := witnessPatience - time.Since(peer.askedAt)
		if peer.failed || slices.ContainsFunc(peers, peer.isFarSlowerThan) {
			continue
		} else if peer.asking == 0 {
			w = peer
			break
		} else if left > 0 {
			return left
		}
	}
	if q := s.next.Load(); q.wanted.Load() && (w != s.store || w.asking < maxStoreQuestions) {
		s.open = append(s.open, s.next.Swap(newQuestion(q.number+1)))
	}
	if len(s.open) == 0 {
		return witnessPatience
	}
	if q := s.open[len(s.open)-1]; w != s.store || !q.atStore {
		q.atStore, s.asked = q.atStore || w == s.store, time.Now()
		s.put(ctx, q, w)
	}
	return witnessPatience
}

func (s *sitting) put(ctx context.Context, q *Question, w *Witness) {
	w.asking, w.askedAt = w.asking+1, time.Now()
	isLogStore := slices.Contains(*s.logStores.Load(), w)
	s.workers.Go(func() {
		asked := s.own.Now()
		told, err := w.Read(ctx)
		if err == nil && isLogStore && told.At == 0 {
			err = errors.New("the reply has no date") // it could time nothing, and the main store may do better
		}
		a := answer{to: q, from: w, err: err}
		if err == nil {
			a.account = w.hear(testimony{asked, told.At, s.own.Now(), told.Resolution})
			s.own.heedWitness(a.account)
		}
		select {
		case s.answers <- a:
		case <-ctx.Done():
		}
	})
}

// takeIn lets an answer stand for those to all earlier questions.
func (s *sitting) takeIn(a answer) {
	a.from.asking, a.from.failed = a.from.asking-1, a.err != nil
	if a.err == nil {
		a.from.trip = max(a.last.heard.Sub(a.last.asked), a.from.trip*7/8)
	}
	if a.from != s.store && a.last.resolution == 0 { // a store's dates may jump: Checked.Leaps sees to those
		s.disproved = max(s.disproved, a.thawed)
	}
	switch {
	case a.to == nil || a.to.Answered():
	case a.err != nil:
		a.to.atStore = a.to.atStore && a.from != s.store
	default:
		s.alone.Store(len(*s.peers.Load()) == 0)
		found := &finding{a.account, s.disproved}
		if before := s.latest.Swap(found); before == nil || a.thawed >= before.last.asked { // or else another witness saw nothing
			s.thawed.Store(int64(a.thawed))
		}
		for len(s.open) > 0 && s.open[0].number <= a.to.number {
			s.open[0].answer = found
			close(s.open[0].answered)
			s.open = s.open[1:]
		}
	}
}
