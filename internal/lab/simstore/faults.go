package simstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Faults says how a Store misbehaves. The zero Faults is a perfect, instant
// store. A share is a probability for each request, from 0 to 1.
type Faults struct {
	// Latency is the whole round trip, bandwidth aside. A request takes effect
	// at a random point within it.
	Latency Delay `json:"latency"`
	// Skewed makes the latency log-normal, with Latency.Min as its median and Latency.Max as its 99th percentile.
	Skewed bool `json:"skewed"`
	// LatencyPeriod, unless it is zero, makes latencies move together: all the
	// requests that arrive in one such period share one draw of Latency.
	LatencyPeriod Delay `json:"latency-period"`
	// Slow is the share of requests that take SlowBy longer.
	Slow   float64 `json:"slow"`
	SlowBy Delay   `json:"slow-by"`
	// The time to move a body comes on top of the latency. Zero is no limit.
	ConnectionBandwidth Bandwidth `json:"connection-bandwidth"`
	TotalBandwidth      Bandwidth `json:"total-bandwidth"`

	// PrefixWrites and PrefixReads are the requests a second that each
	// directory takes before it throttles. Zero is no limit.
	PrefixWrites int `json:"prefix-writes"`
	PrefixReads  int `json:"prefix-reads"`
	// PartitionWrites and PartitionReads are the same for each partition, of which a new store has one.
	// It splits once it has throttled for SplitAfter, or never if that is zero.
	PartitionWrites int   `json:"partition-writes"`
	PartitionReads  int   `json:"partition-reads"`
	SplitAfter      Delay `json:"split-after"`
	// SickAddress is an IP address of the service at which every request is throttled.
	SickAddress string `json:"sick-address"`
	// FailedDeletes is the share of a delete's names that are throttled, while the others are removed.
	FailedDeletes float64 `json:"failed-deletes"`
	// Throttled is the share of requests throttled whatever their rate.
	Throttled float64 `json:"throttled"`
	// Failed is the share of requests that get a 500, without effect.
	Failed float64 `json:"failed"`
	// Conflicts is the share of creates that get a 409, without effect.
	Conflicts float64 `json:"conflicts"`
	// LostReplies is the share of requests that take effect and then fail.
	LostReplies float64 `json:"lost-replies"`
	// Late is the share of writes and deletes that fail, and take effect LateBy
	// after that.
	Late   float64 `json:"late"`
	LateBy Delay   `json:"late-by"`
	// Truncated and Corrupt are the shares of reads whose body is cut short, or
	// has one bit flipped. The stored object stays whole.
	Truncated float64 `json:"truncated"`
	Corrupted float64 `json:"damaged"`

	// StaleListings is how long listings hide a new object or show a deleted one.
	StaleListings Delay `json:"stale-listings"`
	// StaleOverwrites is how long reads return an overwritten object's old bytes.
	StaleOverwrites Delay `json:"stale-overwrites"`
	// StaleDeletes is how long reads return an object that has been deleted.
	StaleDeletes Delay `json:"stale-deletes"`
	// Cached404s is how long a name that was found missing goes on looking so.
	Cached404s Delay `json:"cached-404s"`

	// Dates is how the service dates its replies. In process, Dated does that.
	Dates Habit `json:"dates"`

	// Outage cuts off every client; without one, ClientOutages cuts off some.
	Outage        Outage            `json:"outage"`
	ClientOutages map[string]Outage `json:"client-outages"`

	// IgnoreConditions and RacyCreates break the one promise that Varve needs,
	// to test that it refuses such a store. The first makes every create
	// overwrite. The second checks a name when the request arrives and writes
	// it when the request takes effect, so that overlapping creates all win.
	IgnoreConditions bool `json:"ignore-conditions"`
	RacyCreates      bool `json:"racy-creates"`
	// ForbidMissing and UnorderedListings make a store on which recovery would fail.
	// The first answers 403 for a missing object, and the second reverses each page.
	ForbidMissing     bool `json:"forbid-missing"`
	UnorderedListings bool `json:"unordered-listings"`
	// ExpiryRule has the service report a lifecycle rule that deletes every object. None is in fact deleted.
	ExpiryRule bool `json:"expiry-rule"`
}

// Typical is a store on a good day: slow, limited like S3, but never wrong. Its
// shares are zero; SlowBy and LateBy are there for when they are raised.
func Typical() Faults {
	return Faults{
		Latency:             Delay{50 * time.Millisecond, 200 * time.Millisecond},
		SlowBy:              Delay{time.Second, 3 * time.Second},
		LateBy:              Delay{5 * time.Second, 30 * time.Second},
		ConnectionBandwidth: 90e6,
		PrefixWrites:        3500,
		PrefixReads:         5500,
		Dates:               S3,
	}
}

// Quick is Typical with the latency of a store in the same zone, such as S3 Express.
func Quick() Faults {
	f := Typical()
	f.Latency = Fixed(5 * time.Millisecond)
	return f
}

// Zonal is a log store, such as one of S3's directory buckets. Its median is 5 ms, and its 99th percentile 10 ms.
func Zonal() Faults {
	f := Typical()
	f.Latency, f.Skewed = Delay{5 * time.Millisecond, 10 * time.Millisecond}, true
	f.PrefixWrites, f.PrefixReads = 0, 0
	return f
}

// Correlated is Typical with latencies that move together, so that sending a
// request twice seldom makes it quicker.
func Correlated() Faults {
	f := Typical()
	f.LatencyPeriod = Fixed(250 * time.Millisecond)
	return f
}

// Hostile is Typical with some of every fault that Varve must ride out, other
// than outages.
func Hostile() Faults {
	f := Typical()
	f.Slow, f.Throttled, f.Failed, f.Conflicts = 0.01, 0.02, 0.01, 0.01
	f.LostReplies, f.Late, f.Truncated, f.Corrupted = 0.02, 0.01, 0.01, 0.01
	stale := Delay{0, 5 * time.Second}
	f.StaleListings, f.StaleOverwrites, f.Cached404s = stale, stale, stale
	return f
}

// Validate reports the settings that make no sense.
func (f *Faults) Validate() error {
	errs := []error{f.Outage.validate(), f.Dates.validate()}
	for _, outage := range f.ClientOutages {
		errs = append(errs, outage.validate())
	}
	for _, d := range []Delay{f.Latency, f.LatencyPeriod, f.SplitAfter, f.SlowBy, f.LateBy, f.StaleListings, f.StaleOverwrites, f.StaleDeletes, f.Cached404s} {
		if d.Min < 0 || d.Max < d.Min || d.Max > maxDelay {
			errs = append(errs, fmt.Errorf("delay %v-%v: want 0 <= min <= max <= %v", d.Min, d.Max, maxDelay))
		}
	}
	for _, share := range []float64{f.Slow, f.Throttled, f.Failed, f.FailedDeletes, f.Conflicts, f.LostReplies, f.Late, f.Truncated, f.Corrupted} {
		if !(share >= 0 && share <= 1) {
			errs = append(errs, fmt.Errorf("share %v: want a number from 0 to 1", share))
		}
	}
	if f.LatencyPeriod.Min != f.LatencyPeriod.Max || f.SplitAfter.Min != f.SplitAfter.Max {
		errs = append(errs, errors.New("split-after or the latency period cannot be a range"))
	}
	if min(f.PrefixWrites, f.PrefixReads, f.PartitionWrites, f.PartitionReads) < 0 || f.ConnectionBandwidth < 0 || f.TotalBandwidth < 0 {
		errs = append(errs, errors.New("a rate cannot be negative"))
	}
	return errors.Join(errs...)
}

// outageOf returns how a request is cut off, which is never NoReads or NoWrites.
func (f *Faults) outageOf(client string, op operation) Outage {
	outage := cmp.Or(f.Outage, f.ClientOutages[client])
	if outage != NoReads && outage != NoWrites {
		return outage
	}
	if outage == NoReads && op == opGet || outage == NoWrites && op == opPut {
		return BlackHole
	}
	return NoOutage
}

// Outage is a way of being cut off. It also hits requests already on their way.
type Outage string

const (
	// NoOutage lets requests through.
	NoOutage Outage = ""
	// Refuse fails requests without effect.
	Refuse Outage = "refuse"
	// BlackHole drops requests, and leaves the client waiting.
	BlackHole Outage = "black-hole"
	// OneWay applies requests, and leaves the client waiting.
	OneWay Outage = "one-way"
	// NoReads is BlackHole for GETs of objects alone.
	NoReads Outage = "no-reads"
	// NoWrites is BlackHole for PUTs alone.
	NoWrites Outage = "no-writes"
)

func (o Outage) validate() error {
	switch o {
	case NoOutage, Refuse, BlackHole, OneWay, NoReads, NoWrites:
		return nil
	}
	return fmt.Errorf("outage %q: want %s, %s, %s, %s, %s or nothing", o, Refuse, BlackHole, OneWay, NoReads, NoWrites)
}

// Delay is a duration drawn uniformly from Min to Max. As text it is
// "50ms-200ms", or "1s" if it is fixed.
type Delay struct {
	Min, Max time.Duration
}

// maxDelay keeps sums of delays far from overflowing.
const maxDelay = 10_000 * time.Hour

// Fixed returns the Delay that is always d.
func Fixed(d time.Duration) Delay { return Delay{d, d} }

// Between returns the Delay from shortest to longest.
func Between(shortest, longest time.Duration) Delay { return Delay{shortest, longest} }

func (d Delay) draw(rng *rand.Rand) time.Duration {
	return d.Min + time.Duration(rng.Float64()*float64(d.Max-d.Min))
}

// drawSkewed takes Min for the median of a log-normal distribution, and Max for its 99th percentile.
func (d Delay) drawSkewed(rng *rand.Rand) time.Duration {
	const deviationsAtP99 = 2.326
	if d.Min == 0 {
		return 0
	}
	return time.Duration(float64(d.Min) * math.Pow(float64(d.Max)/float64(d.Min), rng.NormFloat64()/deviationsAtP99))
}

// MarshalText implements encoding.TextMarshaler.
func (d Delay) MarshalText() ([]byte, error) {
	if d.Min == d.Max {
		return []byte(d.Min.String()), nil
	}
	return fmt.Appendf(nil, "%v-%v", d.Min, d.Max), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Delay) UnmarshalText(text []byte) error {
	first, second, isRange := strings.Cut(string(text), "-")
	if !isRange {
		second = first
	}
	shortest, err1 := time.ParseDuration(first)
	longest, err2 := time.ParseDuration(second)
	if err1 != nil || err2 != nil {
		return fmt.Errorf("delay %q: want a duration such as 1s, or a range such as 50ms-200ms", text)
	}
	*d = Delay{shortest, longest}
	return nil
}

// Bandwidth is in bytes a second. As text it is "90MB", "1GiB" or "300Mbit".
type Bandwidth int64

func (b Bandwidth) timeFor(bytes int) time.Duration {
	if b == 0 {
		return 0
	}
	return time.Duration(min(float64(bytes)*float64(time.Second)/float64(b), float64(maxDelay)))
}

// MarshalText implements encoding.TextMarshaler. It never rounds.
func (b Bandwidth) MarshalText() ([]byte, error) {
	if b != 0 && b%1e6 == 0 {
		return fmt.Appendf(nil, "%dMB", b/1e6), nil
	}
	return strconv.AppendInt(nil, int64(b), 10), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bandwidth) UnmarshalText(text []byte) error {
	amount, inBits := strings.CutSuffix(strings.TrimSuffix(string(text), "/s"), "bit")
	bytes, err := humanize.ParseBytes(amount)
	if inBits {
		bytes /= 8
	}
	if err != nil || bytes > math.MaxInt64 {
		return fmt.Errorf("bandwidth %q: want bytes a second, such as 90MB or 300Mbit", text)
	}
	*b = Bandwidth(bytes)
	return nil
}
