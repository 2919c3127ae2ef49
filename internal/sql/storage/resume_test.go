package storage

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base/version"
)

// Earlier releases described a rewrite by the session's settings, and by a list of the conversions that they had corrected.
func TestNoConversionResumesAnotherReleasesJob(t *testing.T) {
	ctx := sql.NewEmptyContext()
	withColumn := func(t sql.Type) *layout {
		l := &layout{schema: sql.Schema{{Type: t}}}
		l.bound.Store(&rules{})
		return l
	}
	all := []sql.Type{types.Int64, types.Float64, types.Text, types.Blob, types.JSON, types.Date, types.Time, types.DatetimeMaxPrecision, types.MustCreateBitType(8)}
	for _, from := range all {
		for _, to := range all {
			b := &build{reshaper: &reshaper{from: withColumn(from), to: withColumn(to), sources: []int{0}, converts: []bool{true}}}
			b.to = b.reshaper.to
			named := digestOf(b.settings(ctx)) == digestOf([]any{conversionSettingsOf(ctx), version.Release})
			if named == (from == types.Int64 && to == types.Int64) {
				t.Errorf("from %v to %v, a job names its release: %v", from, to, named)
			}
			b.to.generatedColumns = []int{0}
			if digestOf(b.settings(ctx)) == digestOf(conversionSettingsOf(ctx)) {
				t.Errorf("a job that computes a column of %v does not name its release", to)
			}
			b.to.generatedColumns, b.reshaper.sources[0] = nil, -1
			if digestOf(b.settings(ctx)) == digestOf(conversionSettingsOf(ctx)) {
				t.Errorf("a job that adds a column of %v does not name its release", to)
			}
		}
	}
}
