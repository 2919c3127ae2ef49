package suspension

import (
	"bufio"
	"context"
	"hash/maphash"
	"io"
	"regexp"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync/atomic"
)

// While a statement runs, its goroutine carries the account and the shape as profiler labels, which the goroutines that it
// starts inherit. When the process crashes, Go's runtime writes a report, beginning with the goroutine at fault and its labels.
// A process that is killed writes nothing.

// hugeAllocationBytes is the size from which an allocation that fails is its caller's fault, and not merely the last straw.
const hugeAllocationBytes = 64 << 20

func crashLabels(account, shape string) context.Context {
	return pprof.WithLabels(context.Background(), pprof.Labels("account", account, "statement", shape))
}

// labelCache is direct-mapped. Making labels takes several allocations, and most statements differ from their session's last.
type labelCache [1024]atomic.Pointer[labelled]

type labelled struct {
	of     [2]string
	labels context.Context
}

var labelSeed = maphash.MakeSeed()

func (c *labelCache) of(account, shape string) context.Context {
	key := [2]string{account, shape}
	place := &c[maphash.Comparable(labelSeed, key)%uint64(len(c))]
	found := place.Load()
	if found == nil || found.of != key {
		found = &labelled{key, crashLabels(account, shape)}
		place.Store(found)
	}
	return found.labels
}

var (
	goroutineHeader = regexp.MustCompile(`^goroutine [1-9]`) // 0 is the runtime's own stack
	labelledHeader  = regexp.MustCompile(`^[^"]*\[running[^"]* labels:\{"account": (".*"), "statement": (".*")\}\]:$`)
	allocation      = regexp.MustCompile(`^runtime\.mallocgc\((0x[0-9a-f]+)`)
	// A statement that opens a database starts goroutines that outlast it, and those run no SQL.
	statementsFrame = regexp.MustCompile(`/internal/sql/|/go-mysql-server|/contain\.crash\(`)
)

// culpritOf returns the statement that a crash report names, if it names one. It reads no further than it must.
func culpritOf(report io.Reader) (_ suspect, named bool) {
	lines := bufio.NewScanner(report)
	if !lines.Scan() || strings.HasPrefix(lines.Text(), "SIG") { // a signal from outside lands on any goroutine
		return suspect{}, false
	}
	overflowed := false
	for !goroutineHeader.MatchString(lines.Text()) {
		overflowed = overflowed || strings.HasPrefix(lines.Text(), "runtime.newstack(")
		if !lines.Scan() {
			return suspect{}, false
		}
	}
	labels := labelledHeader.FindStringSubmatch(lines.Text())
	for labels != nil && lines.Scan() && lines.Text() != "" {
		frame := lines.Text()
		if size := allocation.FindStringSubmatch(frame); size != nil && !overflowed {
			if bytes, _ := strconv.ParseUint(size[1], 0, 64); bytes < hugeAllocationBytes {
				break
			}
		}
		if statementsFrame.MatchString(frame) {
			account, badAccount := strconv.Unquote(labels[1])
			shape, badShape := strconv.Unquote(labels[2])
			return suspect{Account: account, Shape: shape, Crashed: true}, badAccount == nil && badShape == nil
		}
	}
	return suspect{}, false
}
