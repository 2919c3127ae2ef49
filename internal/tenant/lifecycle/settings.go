package lifecycle

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// The bounds on a pace. Below the least, readers would wait for the lease to be
// renewed. Above the most, segments would be under a millisecond apart, which gains nothing on any store.
const (
	MinPace = 2
	MaxPace = 1000
)

// ParseRetention reads a Go duration such as 72h, or a number of days such as 14d, and checks it.
func ParseRetention(text string) (time.Duration, error) {
	retention, err := ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%w: %q is not a retention such as 72h or 14d", ErrInvalid, text)
	}
	return retention, CheckRetention(retention)
}

// ParseDuration is time.ParseDuration, and also takes whole days, as in 14d.
func ParseDuration(text string) (time.Duration, error) {
	days, ok := strings.CutSuffix(text, "d")
	if !ok {
		return time.ParseDuration(text)
	}
	n, err := strconv.ParseUint(days, 10, 16)
	return time.Duration(n) * 24 * time.Hour, err
}

// ParseSettings reads a database's settings as JSON, and checks them.
func ParseSettings(text string) (*system.Settings, error) {
	var settings system.Settings
	if err := json.Unmarshal([]byte(text), &settings); err != nil || settings.Replicas < 0 {
		return nil, fmt.Errorf("%w: %q are not a database's settings", ErrInvalid, text)
	}
	return &settings, cmp.Or(CheckRetention(cmp.Or(settings.Retention, MinRetention)), CheckPace(cmp.Or(settings.Pace, MinPace)))
}

// CheckPace returns ErrInvalid unless a limit on a log's requests a second is within bounds.
func CheckPace(pace int) error {
	if pace < MinPace || pace > MaxPace {
		return fmt.Errorf("%w: a pace of %d is not between %d and %d requests a second", ErrInvalid, pace, MinPace, MaxPace)
	}
	return nil
}

// SetPace gives a database a pace of its own, or with zero the node's.
func (s *Manager) SetPace(ctx context.Context, name string, pace int) error {
	if err := CheckPace(cmp.Or(pace, MinPace)); err != nil {
		return err
	}
	return s.configure(ctx, name, func(settings *system.Settings) { settings.Pace = pace })
}

// SetHotRows gives a database a level of its own, or with an empty one the node's.
func (s *Manager) SetHotRows(ctx context.Context, name string, level hotrows.Level) error {
	return s.configure(ctx, name, func(settings *system.Settings) { settings.HotRows = system.StoreLevel(level) })
}

func (s *Manager) configure(ctx context.Context, name string, edit func(*system.Settings)) error {
	return s.System.Update(ctx, func(state *system.State) (system.Change, error) {
		d, err := find(state, name, present)
		settings := state.Settings(d.ID)
		edit(&settings)
		change := system.Change{
			Expect:    map[base.DatabaseID]system.Settings{d.ID: state.Settings(d.ID)},
			Configure: map[base.DatabaseID]system.Settings{d.ID: settings},
		}
		for _, t := range state.DroppedAs(d.ID.String()) {
			touch(&change, t)
		}
		if err != nil {
			return change, err
		}
		return change, state.ClusterVersion().Require(change.Needs(), "This setting of a database")
	})
}
