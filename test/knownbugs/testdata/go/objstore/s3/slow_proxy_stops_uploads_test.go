package s3_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

// The other end reads 40 KiB a second without a pause. Its socket's buffer acknowledges the bytes long before they are read.
func TestKnownBugAnUploadThatIsReadSlowlyDoesNotTimeOut(t *testing.T) {
	// Shows as: the upload gave ... did not answer in time
	const pieces, pieceBytes, gap = 256, 2 << 10, 50 * time.Millisecond
	b := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		for i := 0; i < pieces && r.Context().Err() == nil; i++ {
			time.Sleep(gap)
			if _, err := io.CopyN(io.Discard, r.Body, pieceBytes); err != nil {
				return
			}
		}
	})
	c := objstore.NewClient(b, objstore.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.TryCreate(ctx, "x", make([]byte, pieces*pieceBytes), nil); err != nil {
		t.Errorf("the upload gave %v", err)
	}
}
