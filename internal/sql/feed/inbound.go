package feed

import (
	"context"
	"encoding/json"

	"github.com/varvedb/varve/internal/tenant/system"
)

// ImportStatus is the command varve.import_status(database). It returns an inbound.Status,
// with the place in the feed from which the old server can follow the database.
func (s *Service) ImportStatus(ctx context.Context, args []string) ([][]string, error) {
	d, err := s.open(ctx, args[0])
	if err != nil {
		return nil, err
	}
	status, opened, err := d.ImportStatus(ctx, system.StoreTimeout(ctx))
	if err != nil {
		return nil, err
	}
	h, err := s.history(ctx, d.Manager().DB().ID())
	if err != nil {
		return nil, err
	}
	status.GTIDs = h.File(opened).GTIDs()
	text, err := json.Marshal(status)
	return [][]string{{string(text)}}, err
}
