package status

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/varvedb/varve/internal/txn"
)

// String lays the status out for a terminal.
func (s Status) String() string {
	var text strings.Builder
	s.writeSummary(&text)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNODE\tSTATE\tVERSION\tMYSQL\tDATABASES\tCLIENTS\tCOMMITS/S\tP50\tP99\t$/MONTH\tCACHED\tZONE\tPRESSURE")
	for _, n := range s.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s of %s\t%s\t%s\n",
			n.Name, n.State, cmp.Or(n.Version, "-"), cmp.Or(n.MySQL, "-"), n.Databases, n.Connections, n.cells(), size(n.CachedBytes), size(n.CacheBytes),
			cmp.Or(n.Zone, "-"), n.pressure())
	}
	table.Flush()

	earliest := map[string]string{}
	for _, w := range s.Windows {
		// Rounded up, so that it can be given to varve restore.
		earliest[w.ID] = w.Earliest.Add(time.Second - 1).Format(time.RFC3339)
	}
	fmt.Fprintln(table, "\nDATABASE\tSTATE\tOWNER\tSTANDBY\tCOMMITS/S\tP50\tP99\t$/MONTH\tPACE\tDATA\tHISTORY\tCACHED\tRESTORABLE FROM\tBACKUP")
	for _, d := range s.Databases {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\n",
			printable(d.Name), d.stateAndMode(), cmp.Or(d.Owner, "-"), cmp.Or(d.Standby, "-"), d.cells(), d.Pace,
			d.measured(d.DataBytes), d.measured(d.HistoryBytes), size(d.CachedBytes), cmp.Or(earliest[d.ID], "-"), d.Backup.cell())
	}
	table.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}

func (s Status) writeSummary(out io.Writer) {
	for _, warning := range s.Warnings {
		fmt.Fprintln(out, "WARNING:", printable(warning))
	}
	if s.CommitsPerSecond == 0 {
		fmt.Fprintln(out, "Commits  none in the last 10 seconds")
	} else {
		var causes []string
		for cause := range txn.Causes {
			causes = append(causes, fmt.Sprintf("%v %.1f", cause, s.CauseMillis[cause.String()]))
		}
		fmt.Fprintf(out, "Commits  %s a second\nWaits    p50 %.0f ms, p99 %.0f ms; the mean, in ms: %s\n",
			amount(s.CommitsPerSecond), s.P50Millis, s.P99Millis, strings.Join(causes, ", "))
	}
	fmt.Fprintf(out, "Cost     $%s a month for requests, at the last minute's rate and S3's prices", amount(s.DollarsPerMonth))
	if s.StoredBytes > 0 { // or else nothing has been measured
		fmt.Fprintf(out, "; $%s for the %s stored", amount(s.StorageDollarsPerMonth), size(s.StoredBytes))
	}
	fmt.Fprintln(out)
	s.Store.write(out)
	s.Policy.write(out)
}

func (n Node) pressure() string {
	if n.Pressure < 0.005 {
		return "-"
	}
	return fmt.Sprintf("%.0f%% %s", 100*n.Pressure, n.Scarcest)
}

func (f Figures) cells() string {
	if f.CommitsPerSecond == 0 {
		return "0\t-\t-\t" + amount(f.DollarsPerMonth)
	}
	return fmt.Sprintf("%s\t%.0f ms\t%.0f ms\t%s", amount(f.CommitsPerSecond), f.P50Millis, f.P99Millis, amount(f.DollarsPerMonth))
}

func amount(x float64) string {
	if x < 10 {
		return humanize.FtoaWithDigits(x, 1)
	}
	return humanize.Comma(int64(math.Round(x)))
}

func (d Database) measured(bytes int64) string {
	if d.Measured.IsZero() {
		return "-"
	}
	return size(bytes)
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
