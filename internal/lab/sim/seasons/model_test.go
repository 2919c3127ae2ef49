package seasons

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

const keys = 200

// state is a whole database: for each key, the name of its value or "". Every
// commit writes the last key, so no two states are alike.
type state [keys + 1]string

func key(i int) []byte { return fmt.Appendf(nil, "k%03d", i) }

// A value's name starts with its kind, and all of its bytes follow from the name.
const (
	plain    = "p"
	withBlob = "b"
	spilling = "s" // too large for a segment
)

func noise(name string, n int) []byte {
	data := make([]byte, n)
	var seed [32]byte
	copy(seed[:], fmt.Sprint(xxh3.HashString(name)))
	rand.NewChaCha8(seed).Read(data)
	return data
}

func dataOf(name string) []byte {
	n := 40
	if name[:1] == spilling {
		n = 520 << 10
	}
	return append([]byte(name+" "), noise(name, n)...)
}

func blobOf(name string) []byte { return noise(name, 100) }

type scanner interface {
	Scan(context.Context, kv.Span, kv.Direction) kv.Iterator
}

type blobReader func(context.Context, base.BlobRef) ([]byte, error)

// read returns what a snapshot holds, having checked every byte.
func read(ctx context.Context, snapshot scanner, readBlob blobReader) (s state, _ error) {
	it := snapshot.Scan(ctx, kv.Span{}, kv.Ascending)
	defer it.Close()
	for it.Next() {
		var i int
		data, refs := it.Value().Split()
		name, _, _ := bytes.Cut(data, []byte(" "))
		if _, err := fmt.Sscanf(string(it.Key()), "k%d", &i); err != nil || !bytes.Equal(data, dataOf(string(name))) {
			return s, fmt.Errorf("%w: key %q has the value %.40q", errWrong, it.Key(), data)
		}
		s[i] = string(name)
		for _, ref := range refs {
			if blob, err := readBlob(ctx, ref); err != nil {
				return s, err
			} else if !bytes.Equal(blob, blobOf(s[i])) {
				return s, fmt.Errorf("%w: the blob of %s has other bytes", errWrong, name)
			}
		}
	}
	return s, it.Err()
}

func compare(what string, got, want state) error {
	for i := range got {
		if got[i] != want[i] {
			return fmt.Errorf("%w: %s has %q under key %d, not %q, and is state %q, not %q", errWrong, what, got[i], i, want[i], got[keys], want[keys])
		}
	}
	return nil
}

// version is a database's state from a moment on.
type version struct {
	since base.Timestamp
	state *state
}

// tenant is the model of one database.
type tenant struct {
	name     string
	id       base.DatabaseID
	dropped  base.Timestamp // zero while it has its name
	versions []version      // the first is what it began with
	// doubtful counts the last versions, whose commits may or may not have landed.
	doubtful int
	// settled is the latest time that has been read. No commit may be stamped before it.
	settled base.Timestamp
}

func (t *tenant) now() *state { return t.versions[len(t.versions)-1].state }

func (t *tenant) at(at base.Timestamp) *state {
	after := slices.IndexFunc(t.versions, func(v version) bool { return v.since > at })
	if after < 0 {
		return t.now()
	}
	return t.versions[after-1].state
}

// resolve learns from the database's last key which doubtful commits have landed.
func (t *tenant) resolve(last kv.Value) error {
	var name []byte
	if last.Exists() {
		name, _, _ = bytes.Cut(last.Data(), []byte(" "))
	}
	for ; t.now()[keys] != string(name); t.doubtful-- {
		if t.doubtful == 0 {
			return fmt.Errorf("%w: %s is in state %q, not %q", errWrong, t.name, name, t.now()[keys])
		}
		t.versions = t.versions[:len(t.versions)-1]
	}
	t.doubtful = 0
	return nil
}
