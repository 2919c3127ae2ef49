package job

import (
	"runtime"
	"time"
)

// processors is a job's share of the node's cores. Mapping, sorting, compressing and building
// pages overlap, so all take turns from one share. Nothing that has a turn may wait for a step that needs one.
type processors chan struct{}

// use runs work when a core of the share is free.
func (p processors) use(work func()) {
	p <- struct{}{}
	defer func() { <-p }()
	giveWay()
	work()
}

// giveWay lets queries have the processor. The scheduler would otherwise leave one that is queued
// behind a long loop waiting for up to 10 ms. If it takes long to get a processor back, they are all
// busy, and the job rests for several times as long. So it slows down under load, but never stops.
func giveWay() {
	const busyAfter, restPerWait, maxRest = 200 * time.Microsecond, 4, 20 * time.Millisecond
	began := time.Now()
	runtime.Gosched()
	if waited := time.Since(began); waited > busyAfter {
		time.Sleep(min(restPerWait*waited, maxRest))
	}
}

// yield is giveWay for a loop, which it interrupts after every so many steps.
func yield(step int) {
	if step%512 == 511 {
		giveWay()
	}
}
