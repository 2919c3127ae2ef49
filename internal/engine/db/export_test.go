package db

import "context"

// WhileChoosing does work as a reader of the past that is choosing from a manifest, so that Maintain waits for it.
func (d *DB) WhileChoosing(ctx context.Context, work func() error) error {
	return d.holds.whileChoosing(ctx, work)
}
