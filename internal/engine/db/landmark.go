package db

import (
	"bytes"
	"context"
	"strings"

	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

// A landmark is a manifest's name and nonce. No manifest is ever deleted, so the
// store always has it, and a copy of the store that was made earlier does not.

// Landmark returns that of the last manifest which this node's databases created, or "".
func (e *Env) Landmark() string {
	landmark, _ := e.landmark.Load().(string)
	return landmark
}

func (e *Env) noteLandmark(m *manifest.Manifest) {
	e.landmark.Store(layout.Manifest(m.DB, m.Number) + " " + m.Nonce)
}

// FindsLandmark reports whether the store has shown one. If not, it may yet.
func (e *Env) FindsLandmark(ctx context.Context, landmark string) bool {
	name, nonce, _ := strings.Cut(landmark, " ")
	data, err := e.Store.Peek(ctx, name, objstore.Range{}, nil)
	return err == nil && bytes.Contains(data, []byte(nonce))
}
