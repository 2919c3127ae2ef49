package server

import (
	"context"
	"log/slog"

	"github.com/varvedb/varve/internal/base"
)

// naming adds a database's name to each record that has its ID. The layers that
// log know only IDs, and operators know only names.
type naming struct {
	slog.Handler
	names func() map[base.DatabaseID]string
	db    *base.DatabaseID // from WithAttrs; looked up late, since it may be renamed
}

func (n naming) WithGroup(name string) slog.Handler {
	n.Handler = n.Handler.WithGroup(name)
	return n
}

func (n naming) WithAttrs(attrs []slog.Attr) slog.Handler {
	n.Handler = n.Handler.WithAttrs(attrs)
	for _, attr := range attrs {
		n.note(attr)
	}
	return n
}

func (n *naming) note(attr slog.Attr) bool {
	if id, ok := attr.Value.Any().(base.DatabaseID); ok && attr.Key == "db" {
		n.db = &id
	}
	return true
}

func (n naming) Handle(ctx context.Context, r slog.Record) error {
	r.Attrs(n.note)
	if n.db != nil {
		if name := n.names()[*n.db]; name != "" {
			r = r.Clone()
			r.AddAttrs(slog.String("database", name))
		}
	}
	return n.Handler.Handle(ctx, r)
}
