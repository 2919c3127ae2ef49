package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Find returns the ID of the database that has a name, or failing that the last to
// be dropped under it, from the store alone. The text of an ID stands for itself, if the store has any object of that.
func Find(ctx context.Context, env *db.Env, name string) (id base.DatabaseID, _ error) {
	if id.UnmarshalText([]byte(name)) == nil {
		_, unread := manifest.Peek(ctx, env.Store, id, 1)
		if listed, err := env.Store.List(ctx, id.String()+"/", "", 1); err != nil || len(listed) > 0 || unread == nil {
			return id, err
		}
	}
	if _, err := manifest.Peek(ctx, env.Store, base.SystemDatabase, 1); errors.Is(err, objstore.ErrNotFound) {
		return id, errors.New("the store holds no Varve databases under this prefix")
	}
	state, err := peekSystem(ctx, env)
	if err != nil {
		return id, fmt.Errorf("reading the system database, %v: %w", base.SystemDatabase, err)
	}
	d, ok := state.Find(name)
	if !ok {
		return id, fmt.Errorf("there is no database called %q", name)
	}
	return d.ID, nil
}

func peekSystem(ctx context.Context, env *db.Env) (*system.State, error) {
	m, err := manifest.Newest(ctx, env.Store, base.SystemDatabase)
	if err != nil {
		return nil, err
	}
	snapshot, _, err := db.Peek(ctx, env, m)
	if err != nil {
		return nil, err
	}
	return system.Decode(snapshot.Scan(ctx, kv.Span{}, kv.Ascending))
}
