package prefetch

// lines prefetches each cache line from start up to end.
func lines(start, end uintptr)

// stack prefetches from 4 KiB below the stack pointer to 1 KiB above it.
func stack()
