package storage

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/zone"
)

// In returns the database as a view of its past has it, schema and all. It is read-only.
func (d *Database) In(view *db.View) *Database {
	past := &Database{name: d.name, m: d.m.In(view), isPast: true}
	past.ctx, past.cancel = context.WithCancel(context.Background())
	return past
}

// AsOf returns the database as it was at a time, for the running statement to read.
func (d *Database) AsOf(ctx *sql.Context, asOf any) (*Database, base.Timestamp, error) {
	instant, err := momentOf(ctx, asOf)
	if err != nil {
		return nil, 0, err
	}
	// The past is read where the present is, and under the same conditions.
	if _, err := d.txn(ctx); err != nil {
		return nil, 0, err
	}
	at := base.TimestampOf(instant)
	past, err := session(ctx).Past(ctx, d, at)
	return past, at, err
}

// beyondMicroseconds matches what a DATETIME would round. To round up would take in a later commit.
var beyondMicroseconds = regexp.MustCompile(`(\.\d{6})\d+`)

// momentOf takes a time in RFC 3339 form, or a DATETIME in the session's time zone.
func momentOf(ctx *sql.Context, asOf any) (time.Time, error) {
	if at, err := time.Parse(time.RFC3339Nano, fmt.Sprint(asOf)); err == nil {
		return at, nil
	}
	local, _, err := types.DatetimeMaxPrecision.Convert(ctx, beyondMicroseconds.ReplaceAllString(fmt.Sprint(asOf), "$1"))
	if _, ok := local.(time.Time); err != nil || !ok {
		return time.Time{}, sqlerr.WrongArguments.New("AS OF takes a time such as '2027-01-04 09:30:00.123456', not '%.100v'", asOf)
	}
	at, ok := zone.Of(ctx).PastInstant(local.(time.Time))
	if !ok {
		return at, sqlerr.WrongArguments.New("The clocks of this session's time zone skipped '%.100v' or showed it twice: "+
			"give AS OF a time with an offset, such as '2027-01-04T09:30:00+01:00', or set time_zone to an offset", asOf)
	}
	return at, nil
}
