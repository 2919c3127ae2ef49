package placement

// Resource is something of which a node has only so much.
type Resource int

// A move that evens out one resource may disturb those after it, but never those before it. So moves come to an end.
// The directory holds Amounts by position: add only at the end.
const (
	CPU    Resource = iota // thousandths of a core
	Memory                 // bytes of memtables
	Link                   // bytes a second, to and from the store
	Cache                  // bytes
	Slots                  // open databases, each of which takes some memory however idle it is
	resources
)

func (r Resource) String() string {
	return [...]string{"cpu", "memory", "link", "cache", "slots"}[r]
}

// fullShare is the share of a resource above which a node counts as full.
const fullShare = 0.9

// Amounts is so much of each Resource: a node's capacity, or a database's demand.
type Amounts [resources]int64

func (a Amounts) plus(other Amounts, sign int64) Amounts {
	for r := range a {
		a[r] += sign * other[r]
	}
	return a
}

// share returns how much of a capacity is taken, or zero if the capacity is unknown.
func (a Amounts) share(capacity Amounts, r Resource) float64 {
	if capacity[r] <= 0 {
		return 0
	}
	return float64(a[r]) / float64(capacity[r])
}

// Pressure is the share that is in use of the scarcest resource.
type Pressure struct {
	Scarcest Resource
	Share    float64
}

// pressure leaves the cache out, since any cache fills in time, and a full one still serves.
func (a Amounts) pressure(capacity Amounts) (p Pressure) {
	for r := range resources {
		if share := a.share(capacity, r); r != Cache && share > p.Share {
			p = Pressure{r, share}
		}
	}
	return p
}

// Revise returns the demand to state in place of this one. Every node hears of each change, so
// it keeps this one unless the measured demand is far from it. Next to nothing is stated as nothing.
func (a Amounts) Revise(measured Amounts) Amounts {
	parts, slack := Amounts{CPU: 10, Memory: 2, Link: 4}, Amounts{CPU: 2, Memory: 8 << 20, Link: 1 << 20}
	negligible, near := true, true
	for r := range Cache {
		negligible = negligible && measured[r] <= slack[r]/2
		near = near && max(a[r]-measured[r], measured[r]-a[r]) <= max(a[r]/parts[r], slack[r])
	}
	switch {
	case negligible:
		return Amounts{}
	case near:
		return a
	}
	return measured
}
