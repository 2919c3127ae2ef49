package forward

import (
	"hash/maphash"

	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/memo"
	"github.com/varvedb/varve/internal/sql/parse"
)

// Each end remembers what statements and columns decoded to, for all its sessions together. That spares
// the allocations, and the few shared results stay in the processor's cache.

const decodedBytes = 4 << 20

// decoded maps encodings to their values, which must never be changed.
type decoded[T any] struct {
	seed  maphash.Seed
	known *memo.Cache[uint64, remembered[T]] // by a hash, since a string would have to be allocated for each lookup
}

type remembered[T any] struct {
	encoded string
	value   T
}

func newDecoded[T any]() decoded[T] {
	return decoded[T]{maphash.MakeSeed(), memo.New[uint64, remembered[T]](decodedBytes)}
}

func (d decoded[T]) get(encoded []byte) (T, bool) {
	found, ok := d.known.Get(maphash.Bytes(d.seed, encoded))
	return found.value, ok && found.encoded == string(encoded)
}

func (d decoded[T]) put(encoded []byte, value T, valueBytes int64) {
	const entryBytes, longest = 128, 4 << 10
	if len(encoded) <= longest {
		d.known.Put(maphash.Bytes(d.seed, encoded), remembered[T]{string(encoded), value}, entryBytes+int64(len(encoded))+valueBytes)
	}
}

var knownColumns = newDecoded[[]*querypb.Field]()

// decode is Session.Decode, for the first request that has a prepared query or write.
func (in *Inbound) decode(encoded []byte) (*parse.Statement, error) {
	if st, ok := in.server.statements.get(encoded); ok {
		return st, nil
	}
	st, err := in.session.Decode(encoded)
	if err != nil || !st.Reusable() {
		return st, err
	}
	switch st.AST.(type) {
	case sqlparser.SelectStatement, *sqlparser.Insert, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Call: // which sessions share already
		in.server.statements.put(encoded, st, st.Bytes())
	}
	return st, nil
}
