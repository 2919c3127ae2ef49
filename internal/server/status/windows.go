package status

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/tenant/lifecycle"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Reading the windows takes three requests for each database, so a page that is
// left open must not do it often. Between readings they only slide with the clock.
const (
	windowsMaxAge = 10 * time.Minute
	// After a change to the system database, a reading waits this long for each
	// window. That keeps a thousand databases to about $150 a month, whatever happens.
	windowsRestEach = 100 * time.Millisecond
)

// windowCache is used by one gathering at a time.
type windowCache struct {
	windows []lifecycle.Window
	version system.Version
	read    time.Time
	reading chan []lifecycle.Window // not nil while a reading is under way; closed with nothing sent if it failed
}

// get waits, until ctx ends, only for a reading that it has itself begun.
func (c *windowCache) get(ctx context.Context, version system.Version, read func(context.Context) ([]lifecycle.Window, error)) []Window {
	age := time.Since(c.read)
	if c.reading == nil && (age > windowsMaxAge || version != c.version && age > windowsRestEach*time.Duration(len(c.windows))) {
		reading := make(chan []lifecycle.Window, 1)
		c.reading, c.version, c.read = reading, version, time.Now()
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			if windows, err := read(ctx); err == nil {
				reading <- windows
			}
			close(reading)
		}()
		select {
		case windows, ok := <-reading:
			c.finish(windows, ok)
		case <-ctx.Done():
		}
	}
	select {
	case windows, ok := <-c.reading:
		c.finish(windows, ok)
	default:
	}
	return slide(c.windows, time.Now().UTC())
}

func (c *windowCache) finish(windows []lifecycle.Window, ok bool) {
	c.reading = nil
	if ok {
		c.windows = windows
	} else {
		c.version = 0 // so that it is tried again
	}
}

func slide(windows []lifecycle.Window, now time.Time) []Window {
	slid := []Window{}
	for _, w := range windows {
		earliest, latest := w.Earliest.Time().UTC(), now
		if expired := now.Add(-w.Retention); earliest.Before(expired) {
			earliest = expired
		}
		if w.Dropped {
			latest = w.Latest.Time().UTC()
		}
		if !latest.Before(earliest) {
			slid = append(slid, Window{w.Name, w.ID.String(), w.Dropped, w.Retention.Seconds(), earliest, latest})
		}
	}
	return slid
}
