package job

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/db"
)

// Uploads are the blobs of one step of a job, until a commit refers to them. The zero
// Uploads stores nothing, and is for values that are only being compared.
type Uploads struct {
	job     *Job
	started []*db.Upload
}

// Upload starts to store a large value, which an entry may then refer to.
func (u *Uploads) Upload(ctx context.Context, data []byte) (base.BlobRef, error) {
	if u.job == nil {
		return blob.Describe(base.ObjectID{}, data), nil
	}
	upload, err := u.job.db.Upload(ctx, data)
	if err != nil {
		return base.BlobRef{}, err
	}
	u.started = append(u.started, upload)
	u.job.unreleased.Store(upload, nil)
	return upload.Ref, nil
}

func (u *Uploads) wait(ctx context.Context) error {
	for _, upload := range u.started {
		if err := upload.Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// release makes garbage of those that no commit has referred to.
func (u *Uploads) release() {
	for _, upload := range u.started {
		upload.Release()
		u.job.unreleased.Delete(upload)
	}
}

// releaseAll is for the uploads of steps that failed.
func (j *Job) releaseAll() {
	for upload := range j.unreleased.Range {
		upload.(*db.Upload).Release()
	}
	j.unreleased.Clear()
}
