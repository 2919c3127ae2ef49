package clock_test

import (
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// Wall is read once for each statement, and under the commit mutex for each commit.
func BenchmarkWall(b *testing.B) {
	c := clock.NewChecked(clock.System{})
	c.Observe(time.Now().Truncate(time.Second), c.Now())
	for b.Loop() {
		c.Wall()
	}
}
