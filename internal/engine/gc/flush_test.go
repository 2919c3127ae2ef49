package gc

import (
	"testing"
	"time"
)

func TestAPassOverEveryLeafEndsInTime(t *testing.T) {
	const day, leafBytes = 24 * time.Hour, 16 << 10
	for bytes, limit := range map[int64]time.Duration{20e9: day, 2e12: 3 * day, 20e12: 7 * day} {
		if took := time.Duration(bytes/leafBytes/int64(flushPages(bytes))) * time.Minute; took > limit {
			t.Errorf("at a checkpoint a minute, %d bytes take %v", bytes, took)
		}
	}
}
