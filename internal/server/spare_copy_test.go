package server_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/server"
)

func TestASpareOnACopyAtTheSameAddressIsRefused(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	original, copied := simstore.NewMemory(), simstore.NewMemory()
	cfg := server.Config{
		Bucket: original, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", MemoryBytes: 1 << 30, Retention: time.Hour, Logger: slog.New(slog.DiscardHandler),
	}
	serving, err := server.Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer serving.Close()
	entries, _ := original.List(ctx, "", "", objstore.MaxBatch)
	for _, e := range entries {
		if data, err := original.Get(ctx, e.Name, objstore.Range{}); err == nil {
			copied.Create(ctx, e.Name, data)
		}
	}
	cfg.Bucket = copied
	if _, err := server.Start(ctx, cfg); err == nil || !strings.Contains(err.Error(), "is a copy") {
		t.Errorf("the spare's start gave %v", err)
	}
}
