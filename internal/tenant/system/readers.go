package system

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"strings"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/txn"
)

// Reader names one run of a process that may have a copy of the State:
// ENDPOINT-START, the version.Range.Tag of its build, and in a cluster then '@' and its address.
//
// An endpoint is a listening port of one boot of one machine. Only one process can
// have it at a time, so a later one is proof that an earlier one has ended. Nothing
// that the network says is such proof: a firewall can refuse connections to a
// process that is running, and its address can be given to another.
type Reader string

// NewReader names this process, which must listen on address already, and until it has closed its Cache.
func NewReader(address string) Reader {
	boot := clock.BootID()
	network, err := os.Readlink("/proc/self/ns/net")
	if err != nil || len(boot) == 0 {
		network = rand.Text() // an endpoint that no other will have
	}
	host, _ := os.Hostname() // machines that were cloned while running share the rest
	endpoint := sha256.Sum256(fmt.Appendln(nil, boot, network, host, address))
	return Reader(fmt.Sprintf("%x-%012x%s", endpoint[:6], clock.System{}.Now()>>12, version.Supported.Tag()))
}

// supersedes reports whether r started on the endpoint of other, and later.
func (r Reader) supersedes(other Reader) bool {
	endpoint, _, ok := strings.Cut(string(r), "-")
	return ok && strings.HasPrefix(string(other), endpoint+"-") && r > other
}

// readers returns those on the list, which is no part of the State or of its Version.
func (l Local) readers(ctx context.Context) (listed []Reader, err error) {
	err = l.run(ctx, txn.Options{ReadOnly: true}, func(t *txn.Txn) error {
		listed, err = scanReaders(ctx, t)
		return err
	})
	return listed, err
}

func scanReaders(ctx context.Context, t *txn.Txn) (listed []Reader, _ error) {
	it := t.Scan(ctx, kv.Prefix([]byte{readerTag}), kv.Ascending, txn.Access{})
	defer it.Close()
	for it.Next() {
		listed = append(listed, Reader(it.Key()[1:]))
	}
	return listed, it.Err()
}

// editReaders adds one to the list, unless that is "", and removes others. It fails if that one cannot serve the store.
func (l Local) editReaders(ctx context.Context, add Reader, remove []Reader) error {
	key := func(r Reader) []byte { return append([]byte{readerTag}, r...) }
	return l.run(ctx, txn.Options{LockTimeout: timeout}, func(t *txn.Txn) error {
		for _, r := range remove {
			if err := t.Delete(ctx, key(r)); err != nil {
				return err
			}
		}
		if add == "" {
			return nil
		}
		if err := checkReader(ctx, t, add); err != nil {
			return err
		}
		return t.Put(ctx, key(add), kv.NewValue(nil))
	})
}
