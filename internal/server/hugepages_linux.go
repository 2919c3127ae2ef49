package server

import (
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// askForHugePages has the first bytes of the heap backed by huge pages, which
// many kernels give only on request. A statement touches a little each of many
// pages, and misses the TLB on most.
//
// The runtime has no setting for it. So this grows the heap once without touching
// it, marks that memory, and frees it. The mark stays, and the runtime uses its
// lowest addresses first.
func askForHugePages(bytes int) {
	probe, err := unix.Mmap(-1, 0, 2*bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return // the runtime would die of such a refusal
	}
	unix.Munmap(probe)

	heap := make([]byte, bytes)
	toPage := -uintptr(unsafe.Pointer(&heap[0])) % uintptr(os.Getpagesize())
	unix.Madvise(heap[toPage:], unix.MADV_HUGEPAGE) // it is only advice
	debug.FreeOSMemory()
}
