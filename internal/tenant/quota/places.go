package quota

import "sync"

// Places counts sessions against a limit.
type Places struct {
	limit int

	mu     sync.Mutex
	taken  int
	byUser map[string]int
}

// NewPlaces returns that many, all free.
func NewPlaces(limit int) *Places { return &Places{limit: limit, byUser: map[string]int{}} }

// Take keeps the last tenth for users that have few, so that no tenant can take them all.
func (p *Places) Take(user string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.taken >= p.limit || p.taken >= p.limit-p.limit/10 && p.byUser[user] > p.limit/100 {
		return false
	}
	p.taken++
	p.byUser[user]++
	return true
}

// Give returns a place that a user took.
func (p *Places) Give(user string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken--
	p.byUser[user]--
	if p.byUser[user] == 0 {
		delete(p.byUser, user)
	}
}

// Count returns how many are taken.
func (p *Places) Count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.taken
}
