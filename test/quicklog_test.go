package test

import "testing"

// One simulated store has all the buckets.
func TestTheGuideToTheQuickLog(t *testing.T) {
	need(t, "mysql", "bash", "curl")
	t.Parallel()
	followGuide(t, "../docs/quick-log.md", []string{"3306", "8306"}, "8GiB", "1GiB")
}
