package db

import "context"

// WhileChoosing does work as a reader of the past that is choosing from a manifest, so that Maintain waits for it.
func (d *DB) WhileChoosing(ctx context.Context, work func() error) error {
	return d.holds.whileChoosing(ctx, work)
}

// StandbyBytes returns how much log the node's standbys hold.
func (e *Env) StandbyBytes() int64 { return e.standbyBytes.Load() }

// QueuedBytes returns how much log waits to be applied.
func (s *Standby) QueuedBytes() int64 { return s.queuedBytes.Load() }
