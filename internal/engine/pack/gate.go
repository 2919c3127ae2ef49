package pack

// Gate bounds how many goroutines do something at once. Those inside must not
// wait for any that are outside. A nil Gate lets all in.
type Gate chan struct{}

// NewGate returns a Gate with room for n.
func NewGate(n int) Gate { return make(Gate, n) }

// Enter waits for room.
func (g Gate) Enter() {
	if g != nil {
		g <- struct{}{}
	}
}

// Leave undoes Enter.
func (g Gate) Leave() {
	if g != nil {
		<-g
	}
}
