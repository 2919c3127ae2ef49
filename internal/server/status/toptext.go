package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// Screen is what varve top shows.
type Screen struct {
	Status Status `json:"status"`
	Top
	// Database is the only one to show, unless it is empty.
	Database string `json:"-"`
	// SinceStart shows the statements since each node started, in place of the recent ones.
	SinceStart bool `json:"-"`
}

// minorRows bounds each list other than that of statements, which comes last and so gets the rest of a terminal.
const minorRows = 5

// String leaves out the lists that are empty. The longest column of each is its last, so a line can be cut anywhere.
func (s Screen) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Varve    %s\n", s.Status.Time.Format("2006-01-02 15:04:05 UTC"))
	s.Status.writeSummary(&text)
	if len(s.Missing) > 0 {
		fmt.Fprintln(&text, "Left out: the statements and locks of", strings.Join(s.Missing, ", "))
	}
	writeTable(&text, "DATABASE\tOWNER\tCOMMITS/S\tP50\tP99\t$/MONTH\tDATA\tHISTORY", s.busiest(), minorRows, func(d Database) []string {
		return []string{d.Name, cmp.Or(d.Owner, "-"), amount(d.CommitsPerSecond), latency(d.P50Millis), latency(d.P99Millis),
			amount(d.DollarsPerMonth + d.StorageDollarsPerMonth), d.measured(d.DataBytes), d.measured(d.HistoryBytes)}
	})
	writeTable(&text, "JOB\tDATABASE\tFOR\tPROGRESS", s.Jobs, len(s.Jobs), func(j Job) []string {
		return []string{j.name(), j.Database, (time.Duration(j.Seconds) * time.Second).String(), j.progress()}
	})
	writeTable(&text, "WAITING\tFOR\tDATABASE\tROW\tBLOCKED BY", s.LockWaits, minorRows, func(w LockWait) []string {
		return []string{w.Waiter.who(), latency(w.Millis), w.Database, w.Table + " " + w.Row, w.Blocker.who() + w.Blocker.doing()}
	})
	writeTable(&text, "STILL RUNNING\tFOR\tDATABASE\tNODE\tSTATEMENT", s.Running, minorRows, func(q RunningStatement) []string {
		return []string{q.who(), latency(q.AgeMillis), q.Database, q.Node, q.Shape}
	})
	writeTable(&text, "HOT ROW\tDATABASE\tWAITS/S\tMEAN WAIT\tWAITING NOW", s.HotRows, minorRows, func(r HotRow) []string {
		return []string{r.Table + " " + r.Row, r.Database, amount(r.WaitsPerSecond), latency(r.MeanMillis), fmt.Sprint(r.Waiters)}
	})
	writeTable(&text, "SLOW AT\tDATABASE\tUSER\tTOOK\tEXAMINED\tTRIPS\tLOCKS\tSTATEMENT", s.Slow, minorRows, func(q SlowStatement) []string {
		return []string{q.Ended.Format(time.TimeOnly), cmp.Or(q.Database, "-"), q.User, latency(q.Millis), amount(q.RowsExamined), amount(q.StoreTrips), latency(q.LockMillis), q.Shape}
	})
	s.writeStatements(&text)
	return strings.TrimSuffix(text.String(), "\n")
}

func (s Screen) writeStatements(out io.Writer) {
	const rest = "\tP50\tP99\tEXAMINED\tRETURNED\tTRIPS\tLOCKS\tRETRIES\tERRORS\tSTATEMENT"
	cells := func(q Statement, load, calls string) []string {
		each := q.PerCall
		return []string{cmp.Or(q.Database, "-"), load, calls, latency(q.P50Millis), latency(q.P99Millis), amount(each.RowsExamined), amount(each.RowsReturned),
			amount(each.StoreTrips), latency(each.LockMillis), amount(each.Retries), fmt.Sprint(q.Errors), q.Shape}
	}
	switch {
	case s.SinceStart:
		writeTable(out, "DATABASE\tTOTAL\tCALLS"+rest, s.Statements, len(s.Statements), func(q Statement) []string {
			return cells(q, latency(1000*q.TotalSeconds), amount(float64(q.Calls)))
		})
	case len(s.Recent) == 0:
		fmt.Fprintln(out, "\nNo statement has ended in the last 10 seconds.")
	default:
		writeTable(out, "DATABASE\tRUNNING\tCALLS/S"+rest, s.Recent, len(s.Recent), func(q Statement) []string {
			return cells(q, fmt.Sprintf("%.2f", q.Running), amount(q.CallsPerSecond))
		})
	}
}

func (s Screen) busiest() []Database {
	all := slices.DeleteFunc(slices.Clone(s.Status.Databases), func(d Database) bool { return s.Database != "" && !strings.EqualFold(d.Name, s.Database) })
	slices.SortStableFunc(all, func(a, b Database) int {
		return cmp.Or(cmp.Compare(b.CommitsPerSecond, a.CommitsPerSecond), cmp.Compare(b.DataBytes, a.DataBytes))
	})
	return all
}

func writeTable[T any](out io.Writer, heading string, rows []T, limit int, cells func(T) []string) {
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n"+heading)
	for _, row := range rows[:min(len(rows), limit)] {
		fmt.Fprintln(table, strings.Join(each(cells(row), printable), "\t"))
	}
	table.Flush()
}

// printable keeps a tenant's names from moving the cursor of an operator's terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, text)
}

func latency(ms float64) string {
	switch {
	case ms < 0.005:
		return "-"
	case ms < 1:
		return fmt.Sprintf("%.2f ms", ms)
	case ms < 1000:
		return amount(ms) + " ms"
	}
	return amount(ms/1000) + " s"
}

func (p Party) who() string {
	if p.Connection == 0 {
		return "the server"
	}
	return fmt.Sprintf("%d (%s)", p.Connection, p.User)
}

func (p Party) doing() string {
	switch {
	case p.Connection == 0:
		return ""
	case p.Idle:
		return fmt.Sprintf(", idle in its transaction for %s after: %s", latency(p.AgeMillis), p.Shape)
	}
	return ", running: " + p.Shape
}

func (j Job) name() string {
	if j.ID == 0 {
		return j.Kind + " " + j.Object
	}
	return fmt.Sprintf("%d: %s %s", j.ID, j.Kind, j.Object)
}

func (j Job) progress() string {
	if j.Unit == "" {
		return j.Phase
	} else if j.Total == 0 {
		return fmt.Sprintf("%s, %s %s", j.Phase, amount(float64(j.Done)), j.Unit)
	}
	return fmt.Sprintf("%s, %d%%: %s of about %s %s", j.Phase, min(100*j.Done/j.Total, 100), amount(float64(j.Done)), amount(float64(j.Total)), j.Unit)
}
