package base

// ChunkBytes is the size of every chunk of a blob but the last. It is part of
// the stored format.
const ChunkBytes = 2 << 20

// BlobRef points to a large value that is stored in chunks outside the tree.
type BlobRef struct {
	ID    ObjectID
	Bytes int64
	Sums  []uint64 // the checksum of each chunk as stored; ChunkCount(Bytes) of them
}

// ChunkCount returns how many chunks hold a blob of the given size.
func ChunkCount(bytes int64) int { return int((bytes + ChunkBytes - 1) / ChunkBytes) }

// ArchiveRef points to an object that holds the log from First to Last.
type ArchiveRef struct {
	ID    ObjectID `json:"id"`
	First Commit   `json:"first"`
	Last  Commit   `json:"last"`
	Bytes int64    `json:"bytes"`
	Sum   uint64   `json:"sum"`
	// SpilledBytes is the size of the blobs that hold the rest of that log. It is
	// zero if the archive was entered in a manifest of version 1.
	SpilledBytes int64 `json:"spilledBytes,omitzero"`
}

// LogBytes returns how much compressed log must be read to replay the archive.
func (a ArchiveRef) LogBytes() int64 { return a.Bytes + a.SpilledBytes }
