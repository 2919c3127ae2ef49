package cache

// bytesPerGhost makes a tier remember about as many keys as it holds.
const bytesPerGhost = 8 << 10

// ghosts remembers, roughly, which keys were lately evicted without having been
// used. One that is wanted again skips the queue for new entries. Otherwise a
// working set that is larger than that queue might never displace a stale one.
//
// Each key has one slot, and a later key overwrites it.
type ghosts []uint16

func newGhosts(tierBytes int64) ghosts { return make(ghosts, tierBytes/bytesPerGhost+1) }

func (g ghosts) add(hash uint64) { g[scale(hash, len(g))] = fingerprint(hash) }

func (g ghosts) has(hash uint64) bool {
	return len(g) > 0 && g[scale(hash, len(g))] == fingerprint(hash)
}

func (g ghosts) bytes() int64 { return 2 * int64(len(g)) }

func fingerprint(hash uint64) uint16 { return max(uint16(hash>>16), 1) }
