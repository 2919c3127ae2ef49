package txn

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn/contention"
)

// TestScripts runs the interleavings in testdata. Each "run" has a new database
// that holds its arguments, and each line is one step of a named transaction:
//
//	begin read-only | begin pipelined | get K | scan A-B | open A-B | next | lock A-B | put K V | delete K |
//	clear A-B | refresh | savepoint | undo | stall | resume | restart | commit | rollback |
//	amend K V | query (begins a statement that only reads) | end (of a statement) | confirm
//
// Reads take the flags share, update, explicit, nowait, skip-locked, reverse and
// limit=N. A step that is not done within a second is shown as waiting, and shown
// again when it is. The line "wait" lets the lock timeout pass.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			inWorld(t, func(w *world) {
				for _, arg := range d.CmdArgs {
					w.set(arg.Key, arg.Vals[0])
				}
				runScript(w, d.Input, &out)
			})
			return out.String()
		})
	})
}

const scriptLockTimeout = time.Minute

// actor is a transaction in a script.
type actor struct {
	*Txn
	w         *world
	pending   string // the step it is on
	result    chan string
	savepoint Savepoint
	cursor    kv.Iterator
}

func runScript(w *world, script string, out *strings.Builder) {
	actors := map[string]*actor{}
	report := func(a *actor) bool {
		select {
		case result := <-a.result:
			fmt.Fprintf(out, "%s: %s\n", a.pending, result)
			a.pending = ""
			return true
		default:
			return false
		}
	}
	for line := range strings.Lines(script) {
		words := strings.Fields(line)
		if words[0] == "wait" {
			time.Sleep(scriptLockTimeout)
		} else {
			a := actors[words[0]]
			if a == nil {
				opts := Options{ReadOnly: slices.Contains(words, "read-only"), Pipelined: slices.Contains(words, "pipelined"), LockTimeout: scriptLockTimeout}
				a = &actor{Txn: w.Begin(opts), w: w, result: make(chan string, 1)}
				actors[words[0]] = a
			}
			if a.pending != "" { // a transaction is for one goroutine at a time
				fmt.Fprintf(out, "%s: still waits\n", words[0])
				continue
			}
			a.pending = strings.Join(words, " ")
			go func() { a.result <- a.step(words[1], words[2:]) }()
			time.Sleep(time.Second)
			synctest.Wait()
			if !report(a) {
				fmt.Fprintf(out, "%s: waits\n", a.pending)
				a.pending = "  ... " + a.pending
			}
		}
		for _, name := range slices.Sorted(maps.Keys(actors)) {
			report(actors[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(actors)) {
		a := actors[name]
		if a.pending != "" {
			fmt.Fprintf(out, "%s: at last %s\n", a.pending, <-a.result)
		}
		a.Abort()
	}
	final := w.Begin(Options{ReadOnly: true})
	defer final.Abort()
	fmt.Fprintf(out, "finally: %s\n", drain(final.Scan(w.Context(), kv.Span{}, kv.Ascending, Access{}), -1))
}

func (a *actor) step(verb string, args []string) string {
	ctx := a.w.Context()
	access, dir, limit := parseFlags(args)
	var err error
	switch verb {
	case "begin":
	case "get":
		var v kv.Value
		if v, err = a.Get(ctx, []byte(args[0]), access); err == nil {
			return cmp.Or(string(v.Data()), "none")
		}
	case "scan":
		it := a.Scan(ctx, parseSpan(args[0]), dir, access)
		defer it.Close()
		return drain(it, limit)
	case "open":
		a.cursor = a.Scan(ctx, parseSpan(args[0]), dir, access)
	case "next":
		return drain(a.cursor, 1)
	case "lock":
		err = a.Lock(ctx, parseSpan(args[0]), access)
	case "put":
		err = a.Put(ctx, []byte(args[0]), value(args[1]))
	case "amend":
		err = a.Amend(ctx, []byte(args[0]), value(args[1]))
	case "end":
		err = a.EndStatement(ctx)
	case "confirm":
		err = a.Confirm(ctx)
	case "delete":
		err = a.Delete(ctx, []byte(args[0]))
	case "clear":
		err = a.Clear(ctx, parseSpan(args[0]))
	case "query":
		a.ForgetOwnReads()
		a.Advise(Statement{OnlyReads: true})
	case "refresh":
		a.Refresh()
	case "savepoint":
		a.savepoint = a.Savepoint()
	case "undo":
		a.RollbackTo(a.savepoint)
	case "stall":
		contention.LocksOf(&a.scheduler).Stall()
	case "resume":
		contention.LocksOf(&a.scheduler).Resume()
	case "restart":
		a.Restart()
	case "commit":
		_, err = a.Commit(ctx)
	case "rollback":
		err = a.Rollback(ctx)
	default:
		panic("unknown step " + verb)
	}
	if err != nil {
		return "ERROR " + err.Error()
	}
	return "ok"
}

func parseSpan(s string) kv.Span {
	start, end, _ := strings.Cut(s, "-")
	return kv.Span{Start: []byte(start), End: []byte(end)}
}

func parseFlags(args []string) (access Access, dir kv.Direction, limit int) {
	dir, limit = kv.Ascending, -1
	for _, arg := range args {
		switch flag, n, _ := strings.Cut(arg, "="); flag {
		case "share":
			access.Mode = Share
		case "update":
			access.Mode = Update
		case "explicit":
			access.Explicit = true
		case "nowait":
			access.Wait = NoWait
		case "skip-locked":
			access.Wait = SkipLocked
		case "reverse":
			dir = kv.Descending
		case "limit":
			limit, _ = strconv.Atoi(n)
		}
	}
	return access, dir, limit
}

// drain formats up to limit keys, or all of them if that is negative.
func drain(it kv.Iterator, limit int) string {
	var rows []string
	for len(rows) != limit && it.Next() {
		rows = append(rows, fmt.Sprintf("%s=%s", it.Key(), it.Value().Data()))
	}
	if err := it.Err(); err != nil {
		rows = append(rows, "ERROR "+err.Error())
	}
	return cmp.Or(strings.Join(rows, " "), "none")
}
