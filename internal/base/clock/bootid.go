package clock

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// BootID returns the random name that the kernel gave this boot of the machine, or nothing if it tells none.
var BootID = sync.OnceValue(func() []byte {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return id
})

// Machine is what a peer's answers have shown of the machine that it runs on. Containers on one machine have addresses
// of their own, but are frozen together, so they cannot be each other's witnesses. It is safe for concurrent use.
type Machine struct{ another, this atomic.Bool }

// sharpTrip is the longest round trip in which two clocks that agree are taken for one.
const sharpTrip = 20 * time.Millisecond

// IsAnother takes in an answer, and reports whether the peer is known to run on another machine.
//
// A different boot ID proves that. The same one does not prove the opposite, since machines that were cloned while running
// share theirs, and an older peer tells none. Then the clocks decide: one reading that this machine's clock could not
// have given between the question and the answer is proof for good. A slow answer proves nothing either way.
func (m *Machine) IsAnother(bootID []byte, asked, told, heard Instant) bool {
	ownID := BootID()
	switch {
	case len(bootID) > 0 && len(ownID) > 0 && !bytes.Equal(bootID, ownID), told < asked, told > heard:
		m.another.Store(true)
	case heard.Sub(asked) <= sharpTrip:
		m.this.Store(true)
	}
	return m.another.Load()
}

// IsThis reports whether the peer is taken to run on this machine, so that it is no use to ask again. It is false for nil.
func (m *Machine) IsThis() bool { return m != nil && m.this.Load() && !m.another.Load() }
