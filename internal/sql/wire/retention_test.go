package wire_test

import (
	"encoding/binary"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/sql/wire"
)

// liveBytes collects twice, as a sync.Pool keeps its buffers through one collection.
func liveBytes() int64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// expectAccounted checks that the heap grows by little more than working memory does, while do runs.
func (r *rig) expectAccounted(t *testing.T, slackBytes int64, do func()) {
	t.Helper()
	unaccounted := func() int64 { return liveBytes() - r.engine.Stats().WorkBytes }
	before := unaccounted()
	do()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(10 * time.Millisecond) {
		grown := unaccounted() - before
		if grown <= slackBytes {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%d MiB are in use that nothing accounts for", grown>>20)
		}
	}
}

func (c *rawClient) mustRun(query string) {
	c.t.Helper()
	if reply := c.command("\x03" + query); len(reply) == 0 || reply[0] != 0 {
		c.t.Fatalf("%.50s: %.200q", query, reply)
	}
}

// prepare returns the id of a statement that has no result set.
func (c *rawClient) prepare(query string) string {
	c.t.Helper()
	reply := c.command("\x16" + query)
	if len(reply) < 9 || reply[0] != 0 {
		c.t.Fatalf("%.50s: %.200q", query, reply)
	}
	for range binary.LittleEndian.Uint16(reply[7:]) {
		c.read()
	}
	return string(reply[1:5])
}

// blob encodes a parameter of at least 64 KiB.
func blob(value string) string { return "\xfd" + string(header(0, len(value))[:3]) + value }

func TestIdleConnectionsKeepNothingUncounted(t *testing.T) {
	const connections, packetBytes = 4, 2 << 20
	image := strings.Repeat("a", packetBytes)
	r, _ := withTable(t, wire.Config{})
	for name, send := range map[string]func(c *rawClient, n int){
		"a value in the text": func(c *rawClient, _ int) { c.mustRun("delete from t where v = length('" + image + "')") },
		"a parameter": func(c *rawClient, _ int) {
			c.command("\x17" + c.prepare("delete from t where v = length(?)") + "\x00\x01\x00\x00\x00\x00\x01\xfc\x00" + blob(image))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r.expectAccounted(t, connections*packetBytes/2, func() {
				for n := range connections {
					send(r.dialRaw(), n)
				}
			})
		})
	}
}
