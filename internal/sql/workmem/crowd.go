package workmem

import (
	"cmp"
	"slices"
)

// What a session has without asking is little, but thousands of them can fill a node. They may while the node has room.

const (
	// connectionBytes is about what a session costs that keeps nothing: its state, its buffers and its stack.
	connectionBytes = 32 << 10
	// An ordinary pool is large and idle. So connections themselves count only beyond connectionBudgets times the budget, which is much of the node.
	connectionBudgets = 3
)

// NoteUnasked says that the statement has at least so many bytes. It never waits.
func (a *Account) NoteUnasked(bytes int64) {
	if bytes = min(bytes, freeBytes); bytes > a.unasked.Load()+connectionBytes { // in steps, as a store is dear
		a.unasked.Store(bytes)
	}
}

// member is an account at one moment.
type member struct {
	*Account
	bytes, rank int64
}

// Thin is for a node that has so many bytes too much. While sessions together have more than mostBytes without having asked, it
// evicts the largest of the user that has most. It reports whether it evicted any.
func (p *Pool) Thin(excessBytes, mostBytes int64) bool {
	victims := p.chooseVictims(excessBytes, mostBytes)
	for a, again := range victims {
		a.evict(again)
	}
	return len(victims) > 0
}

// chooseVictims also says of each whether it has been chosen before.
func (p *Pool) chooseVictims(excessBytes, mostBytes int64) map[*Account]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	var crowd []member
	all := max(0, connectionBytes*int64(len(p.members))-connectionBudgets*p.bytes)
	for a := range p.members {
		bytes := a.unasked.Load()
		crowd, all = append(crowd, member{Account: a, bytes: connectionBytes + bytes}), all+bytes
	}
	if all <= mostBytes {
		return nil
	}
	// A session ranks by what its user would still have if all its larger ones were gone. So the largest users are cut down to one level.
	slices.SortFunc(crowd, func(a, b member) int { return cmp.Compare(a.bytes, b.bytes) })
	byUser := map[string]int64{}
	for i, m := range crowd {
		byUser[m.tenant.User] += m.bytes
		crowd[i].rank = byUser[m.tenant.User]
	}
	slices.SortFunc(crowd, func(a, b member) int { return cmp.Compare(b.rank, a.rank) })
	victims, wanted := map[*Account]bool{}, min(excessBytes, all-mostBytes)
	for _, m := range crowd {
		if wanted > 0 {
			victims[m.Account], p.members[m.Account] = p.members[m.Account], true
			wanted -= m.bytes
		}
	}
	return victims
}
