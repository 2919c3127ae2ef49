package lifecycle

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/tenant/system"
)

// MaxReplicas bounds the copies of the log that an owner sends.
const MaxReplicas = 15

// SetReplicas says how many nodes, beside its owner, should answer a database's reads.
func (s *Manager) SetReplicas(ctx context.Context, name string, count int) error {
	if count < 0 || count > MaxReplicas {
		return fmt.Errorf("%w: a database can have from 0 to %d replicas, not %d", ErrInvalid, MaxReplicas, count)
	}
	return s.configure(ctx, name, func(settings *system.Settings) { settings.Replicas = count })
}
