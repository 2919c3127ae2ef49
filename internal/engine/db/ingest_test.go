package db_test

import (
	"errors"
	"testing"

	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
)

func TestIngestionIsRefusedWhereACommitHasWritten(t *testing.T) {
	value := kv.NewValue([]byte("v"))
	ingest := func(d *db.DB) error {
		in, err := d.Ingest(t.Context())
		if err != nil {
			return err
		}
		defer in.Close()
		return errors.Join(in.Write([]kv.Write{{Key: []byte("a"), Value: value}, {Key: []byte("c"), Value: value}}), in.Finish(t.Context()))
	}
	for _, b := range []kv.Batch{{Writes: []kv.Write{{Key: []byte("b"), Value: value}}}, {Clears: []kv.Span{kv.Prefix([]byte("c"))}}} {
		d := dbtest.Open(t)
		if _, err := d.Commit(t.Context(), b); err != nil {
			t.Fatal(err)
		}
		if err := ingest(d); !errors.Is(err, btree.ErrOccupied) {
			t.Errorf("after %q: %v", b, err)
		}
	}
}
