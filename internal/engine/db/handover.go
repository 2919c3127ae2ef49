package db

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

// HandoverState is a copy of what an owner stored last. Its successor would otherwise have
// to read that while clients wait. Any part may be missing, old or corrupt: the
// manifest is only where a claim starts, and holds the checksum of the archive.
type HandoverState struct {
	Manifest, Archive []byte
}

// HandoverState is of most use after Close.
func (d *DB) HandoverState() HandoverState {
	p := HandoverState{Manifest: d.chain.Current().Encode()}
	if groups := d.archiver.last.Load(); groups != nil {
		p.Archive = wal.EncodeArchive(*groups)
	}
	return p
}

// after returns p's manifest if that is a later one of the same database, and otherwise m.
func (p HandoverState) after(m *manifest.Manifest) *manifest.Manifest {
	if later, err := manifest.Decode(p.Manifest); err == nil && later.DB == m.DB && later.Number > m.Number {
		return later
	}
	return m
}

// readArchive spares the store if the replayer has been given a copy.
func (r *replayer) readArchive(ctx context.Context, ref base.ArchiveRef) ([]wal.Group, error) {
	if int64(len(r.given)) == ref.Bytes && codec.Sum(r.given) == ref.Sum {
		return wal.DecodeArchive(r.given)
	}
	return r.log.ReadArchive(ctx, ref)
}

// PrepareHandover spares the next owner some waiting, while this one still serves.
// It brings the heat map up to date, and leaves Close little log to archive.
func (d *DB) PrepareHandover(ctx context.Context) error {
	// A checkpoint that ended just before Close would replace the pages that the next owner has loaded.
	if d.room.used.Load() > d.opts.CheckpointBytes/2 {
		if err := d.Checkpoint(ctx); err != nil {
			return err
		}
	}
	if !d.warmer.warm.Load() {
		return nil // its own predecessor's map is still the best
	}
	done := make(chan error, 1)
	for requests := d.warmer.handovers; ; requests = nil {
		select {
		case requests <- done:
		case err := <-done:
			return err
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
