//go:build !linux

package load

import "time"

// alarm is only as precise as Go's timers here. Distance.Mean shows the error.
type alarm struct{}

func newAlarm() (*alarm, error)      { return &alarm{}, nil }
func (*alarm) sleep(d time.Duration) { time.Sleep(d) }
func (*alarm) close()                {}
