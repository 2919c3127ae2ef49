package expr

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

var errUnreadable = errors.New("the store is away")

// meteredSession refuses more than its limit, and notes the most that it granted.
type meteredSession struct {
	sql.Session
	limit, granted int64
}

func (s *meteredSession) Afford(_ context.Context, bytes int64) error {
	if bytes > s.limit {
		return errors.New("there is no room")
	}
	s.granted = max(s.granted, bytes)
	return nil
}

func newContext() (*sql.Context, *meteredSession) {
	session := &meteredSession{Session: sql.NewBaseSession(), limit: 8 << 20}
	return sql.NewContext(context.Background(), sql.WithSession(session)), session
}

// unreadable has large strings whose reads fail.
type unreadable struct{}

func (unreadable) BlobReader(base.BlobRef) base.ChunkReader {
	return func(context.Context, base.Chunks) ([]byte, error) { return nil, errUnreadable }
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func text(s string) *Literal   { return stringLiteral(s, sql.Collation_Default) }
func number(s string) *Literal { return must(Number(s)) }

// param returns a Param that is the only one of env.
func param(env *Env, l *Literal) *Param {
	env.Params = []value.Value{l.Value}
	return &Param{T: l.T, Sample: l.Value}
}

var (
	general  = types.MustCreateString(sqltypes.VarChar, 5, sql.Collation_utf8mb4_general_ci)
	accented = types.MustCreateString(sqltypes.VarChar, 5, sql.Collation_utf8mb4_0900_ai_ci)

	someStrings = []string{"", " ", "a", "A", "a ", "a\t", "á", "ab", "aB", "a%", "a_", "b", "b\x00", "\x00", "\x00\x00", "z", "zz", "Z😀", "😀", "😀😀", "~", "2", "ÿÿ", "\U0010ffff\U0010ffff"}
	someNumbers = strings.Fields("0 1 -1 2 3 21 99 127 128 1999 2021 3000 2.5 -0.5 0.25 2e0 2.5e0 1e-40 1e30 -1e30 9007199254740993 18446744073709551615 101112 20240229 20240230 20240229101112")
	someTimes   = []string{"2024-02-29", "2024-2-29 10:11:12", "2024-02-29 10:11:12.5", "0000-00-00", "9999-12-31 23:59:59", "10:11:12", "-1:00", "900:00:00", "a,c", "c,a", "2.5x"}

	columnTypes = []sql.Type{
		types.Int8, types.Int64, types.Uint64, decimalType(6, 2, false), types.Float32, types.Float64, types.Year, types.MustCreateBitType(8),
		general, accented, stringType(sql.Collation_Default, 5), stringType(sql.Collation_utf8mb4_bin, 5), stringType(sql.Collation_binary, 9),
		types.MustCreateEnumType([]string{"b", "a", "2"}, sql.Collation_utf8mb4_general_ci), types.MustCreateSetType([]string{"a", "b", "c"}, sql.Collation_Default),
		types.Date, momentType(0), momentType(3), timespan.Of(0), timespan.Of(2),
	}
)

func someConstants() (all []*Literal) {
	for _, s := range slices.Concat(someStrings, someTimes) {
		all = append(all, text(s))
	}
	for _, s := range someNumbers {
		all = append(all, number(s))
	}
	return append(all, Hexadecimal([]byte("a")), Hexadecimal([]byte{2}))
}

// valuesOf returns what a column holds once each of the constants has been stored in it.
func valuesOf(env *Env, t sql.Type) (all []value.Value) {
	for _, l := range someConstants() {
		if v, _ := Store(env, l.Value, l.T, t); !v.IsNull() {
			all = append(all, v)
		}
	}
	return all
}
