package fernleaf

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Cost is what one commit took, with its share of the reads alongside and of
// the server's background work. For point reads it is the cost of one read.
type Cost struct {
	ClientCPUMicros float64 `json:"client_cpu_us"`
	ServerCPUMicros float64 `json:"server_cpu_us,omitzero"`
	// Only Varve reports these.
	Restarts     float64 `json:"server_restarts,omitzero"`
	Puts         float64 `json:"store_puts,omitzero"`
	Gets         float64 `json:"store_gets,omitzero"`
	BytesWritten float64 `json:"store_bytes_written,omitzero"`
	BytesRead    float64 `json:"store_bytes_read,omitzero"`
	Dollars      float64 `json:"store_dollars,omitzero"`
	// These are for all the log stores together, if there are any.
	LogPuts    float64 `json:"log_store_puts,omitzero"`
	LogGets    float64 `json:"log_store_gets,omitzero"`
	LogDollars float64 `json:"log_store_dollars,omitzero"`
	// Only "varve dev --zone-delay" reports this.
	ZoneBytes float64 `json:"bytes_across_zones,omitzero"`
}

// Names of counters. Most are those of /metrics.
const (
	clientCPU    = "client"
	serverCPU    = "process_cpu_seconds_total"
	serverStarts = "process_start_time_seconds"
)

// ZoneBytesMetric counts the bytes that have passed between the zones of "varve dev".
const ZoneBytesMetric = "varve_dev_zone_bytes_total"

// logStoreLabel matches the label that tells log stores apart.
var logStoreLabel = regexp.MustCompile(`,store="[^"]*"|\{store="[^"]*"\}`)

// counters are summed over all servers, and all log stores.
type counters map[string]float64

// costOf returns nil if a server was restarted in between.
func costOf(before, after counters, units int64) *Cost {
	if before[serverStarts] != after[serverStarts] {
		return nil
	}
	each := func(name string) float64 { return (after[name] - before[name]) / float64(units) }
	return &Cost{
		ClientCPUMicros: each(clientCPU) * 1e6,
		ServerCPUMicros: each(serverCPU) * 1e6,
		Restarts:        each("varve_restarts_total"),
		Puts:            each(`varve_store_requests_total{kind="create"}`),
		Gets:            each(`varve_store_requests_total{kind="get"}`),
		BytesWritten:    each(`varve_store_bytes_total{direction="written"}`),
		BytesRead:       each(`varve_store_bytes_total{direction="read"}`),
		Dollars:         each("varve_store_dollars_total"),
		LogPuts:         each(`varve_log_store_requests_total{kind="create"}`),
		LogGets:         each(`varve_log_store_requests_total{kind="get"}`),
		LogDollars:      each("varve_log_store_dollars_total"),
		ZoneBytes:       each(ZoneBytesMetric),
	}
}

func (r *run) measureServers(ctx context.Context) (counters, error) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return nil, err
	}
	c := counters{clientCPU: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()}
	for _, address := range r.MetricsAddrs {
		if err := c.addMetrics(ctx, address); err != nil {
			return nil, fmt.Errorf("reading the metrics of %s: %w", address, err)
		}
	}
	if r.PID != 0 {
		if err := c.addProcess(r.PID); err != nil {
			return nil, fmt.Errorf("reading the CPU time of process %d: %w", r.PID, err)
		}
	}
	return c, nil
}

func (c counters) addProcess(pid int) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	stat, err := process.Stat()
	c[serverCPU] += stat.CPUTime()
	return err
}

func (c counters) addMetrics(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, connectLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %s", response.Status)
	}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			c[logStoreLabel.ReplaceAllString(name, "")] += value
		}
	}
	return lines.Err()
}
