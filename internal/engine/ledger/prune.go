package ledger

import (
	"github.com/varvedb/varve/internal/base"
)

// Prune is the rows that a checkpoint takes out of the ledger.
type Prune struct {
	// Checkpoints can no longer be restored from, so what only they need is garbage.
	Checkpoints []Checkpoint
	// Dead and Archives have been deleted. Their rows go last, so that a crash leaks nothing.
	Dead     []Dead
	Archives []base.ArchiveRef
}

// Len returns the number of rows.
func (p Prune) Len() int { return len(p.Checkpoints) + len(p.Dead) + len(p.Archives) }

func (u *update) prune(p Prune) {
	for _, c := range p.Checkpoints {
		u.delete(checkpointTable.key(c))
	}
	for _, d := range p.Dead {
		u.delete(deadTable.key(d))
		if d.IsBlob {
			u.delete(blobTable.key(Blob{ID: d.ID}))
		}
	}
	for _, a := range p.Archives {
		u.delete(archiveTable.key(a))
	}
}
