package kv_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
)

func TestDecodingInPiecesAgreesWithDecodingWhole(t *testing.T) {
	payload := kv.Batch{
		Clears:  []kv.Span{{Start: []byte("a"), End: []byte("b")}, {Start: []byte("x")}},
		Writes:  []kv.Write{{Key: []byte("c"), Value: kv.NewValue([]byte("one"))}, {Key: []byte("d")}, {Key: []byte("e"), Value: kv.NewValue(nil)}},
		LogData: kv.NewValue([]byte("note")),
	}.Encode()
	variants := [][]byte{payload, append(slices.Clone(payload), 0)}
	for i := range payload {
		variants = append(variants, payload[:i])
		for _, b := range []byte{0, payload[i] - 1, payload[i] + 1} {
			variants = append(variants, slices.Replace(slices.Clone(payload), i, i+1, b))
		}
	}
	for _, variant := range variants {
		whole, wantErr := kv.DecodeBatch(variant)
		for _, pieceBytes := range []int{1, 6, 100} {
			var got kv.Batch
			err := kv.DecodeInPieces(bytes.NewReader(variant), pieceBytes, func(piece kv.Batch) {
				piece, _ = kv.DecodeBatch(piece.Encode()) // a copy
				got = kv.Batch{Clears: append(got.Clears, piece.Clears...), Writes: append(got.Writes, piece.Writes...), LogData: piece.LogData}
			})
			if (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(got.Encode(), whole.Encode()) {
				t.Errorf("%q in pieces of %d: got %v, %v; want %v, %v", variant, pieceBytes, got, err, whole, wantErr)
			}
		}
	}
}
