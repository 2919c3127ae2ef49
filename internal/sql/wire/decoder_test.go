package wire

import (
	"testing"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/variable"
)

// FuzzHandshake checks that a claim has only what the client sent.
func FuzzHandshake(f *testing.F) {
	for _, capabilities := range []string{"\x08\x82\x28\x00", "\x08\x82\x08\x00", "\x00\x02\x00\x00"} {
		f.Add(append(append([]byte(capabilities), make([]byte, 28)...), "u\x00\x02ab"+"d\x00plugin\x00"...))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		const fixedBytes = 32
		if who, _, ok := parseHandshake(message); ok && fixedBytes+len(who.user)+len(who.scramble)+len(who.database) >= len(message) {
			t.Errorf("got %+v", who)
		}
	})
}

// FuzzArguments checks that whatever can be decoded can be encoded as a row, and that a number comes back the same.
func FuzzArguments(f *testing.F) {
	const once = "\x00\x01\x00\x00\x00"
	f.Add(uint8(2), []byte(once+"\x00\x01\xfe\x00\x08\x80\x03abc12345678"))
	f.Add(uint8(2), []byte(once+"\x00\x01\x0c\x00\x0b\x00\x04\xe8\x07\x01\x02\x0c\x01\x02\x00\x00\x00\x01\x02\x03\x04\x00\x00\x00"))
	f.Add(uint8(3), []byte(once+"\x01\x01\x06\x00\x04\x00\x01\x00abcd\xff"))
	f.Fuzz(func(t *testing.T, params uint8, message []byte) {
		st := &preparedStatement{Statement: &parse.Statement{Params: int(params)}}
		args, err := st.arguments(message, longData{}, variable.UTF8)
		if err == nil && len(args) != st.Params {
			t.Fatalf("got %d arguments", len(args))
		}
		for _, arg := range args {
			encoded, err := appendBinary(nil, arg)
			if err != nil {
				t.Fatalf("%v: %v", arg, err)
			}
			d := decoder{rest: encoded}
			back := d.value(arg.Type(), variable.UTF8, len(d.rest))
			if !arg.IsNull() && (d.failed || len(d.rest) > 0) || (arg.IsIntegral() || arg.IsFloat()) && back.ToString() != arg.ToString() {
				t.Fatalf("%v came back as %v, from %q", arg, back, encoded)
			}
		}
	})
}

func TestARowIsEncodedWithoutAllocating(t *testing.T) {
	row := []sqltypes.Value{sqltypes.NewInt64(-5), sqltypes.NewFloat64(1.5), sqltypes.NULL, sqltypes.NewVarChar("text"),
		sqltypes.MakeTrusted(sqltypes.Datetime, []byte("2027-01-05 01:02:03.5")), sqltypes.MakeTrusted(sqltypes.Time, []byte("-01:02:03"))}
	out := make([]byte, 0, 1024)
	if allocations := testing.AllocsPerRun(10, func() {
		appendTextRow(out, row)
		appendBinaryRow(out, row)
	}); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestOnlyAnArgumentThatIsNearlyAllOfALargeMessageSharesItsMemory(t *testing.T) {
	for _, c := range []struct {
		value, message int
		shared         bool
	}{{60_000, 60_100, true}, {60_000, 120_000, false}, {inputBytes - 20, inputBytes, false}} {
		message := make([]byte, c.message)
		copy(message, []byte{0xfc, byte(c.value), byte(c.value >> 8)})
		d := decoder{rest: message}
		got := d.value(sqltypes.Blob, variable.UTF8, len(message)).Raw()
		if shared := &got[0] == &message[3]; len(got) != c.value || shared != c.shared {
			t.Errorf("%+v: got %d bytes, shared: %v", c, len(got), shared)
		}
	}
}
