package contention

import (
	"encoding/binary"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
)

func extrapolateCounter(before, after, current kv.Value) kv.Value {
	number := func(v kv.Value) uint64 {
		n, _ := binary.Uvarint(v.Data())
		return n
	}
	return kv.NewValue(binary.AppendUvarint(nil, number(current)+number(after)-number(before)))
}

func TestATrendIsTrustedOnlyWhileItHolds(t *testing.T) {
	var ts trends
	schema, counter := new(int), 0
	add := func(times, step int) (trusted bool) {
		for range times {
			before, after := kv.NewValue(binary.AppendUvarint(nil, uint64(counter))), kv.NewValue(binary.AppendUvarint(nil, uint64(counter+step)))
			ts.learn(trend{hash: 1, before: before, after: after, schema: schema}, extrapolateCounter)
			counter += step
		}
		return ts.slot(1).Load().score >= trustedScore
	}
	if add(trustedScore-1, 1) || !add(1, 1) {
		t.Errorf("it is not trusted from the %dth write on", trustedScore)
	}
	if !add(maxTrendScore, 1) || !add(1, 7) || add(3, 7) {
		t.Error("it should survive one miss, but not four")
	}
	if !add(trustedScore, 7) {
		t.Error("the new trend is not learned")
	}
	schema = new(int)
	if add(1, 7) {
		t.Error("it has outlived its schema")
	}
}
