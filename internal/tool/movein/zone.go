package movein

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/varvedb/varve/internal/sql/zone"
)

// systemZone returns a name for the source's SYSTEM time zone. The source knows only an abbreviation,
// so this is the zone that best agrees with its offsets, in all the years of a TIMESTAMP.
func (r *logReader) systemZone(ctx context.Context) (string, error) {
	if r.zone != "" {
		return r.zone, nil
	}
	const doublings, secondsApart = 14, 1 << (31 - 14) // about a day and a half, so at all times of day
	instants := "SELECT 0 AS n"
	for range doublings {
		instants = "SELECT 2 * n + d AS n FROM (" + instants + ") AS a, (SELECT 0 AS d UNION SELECT 1) AS b"
	}
	rows, err := r.texts(ctx, fmt.Sprintf(`SELECT s, TIMESTAMPDIFF(SECOND, FROM_UNIXTIME(s), CONVERT_TZ(FROM_UNIXTIME(s), '+00:00', 'SYSTEM'))
		FROM (SELECT n * %d AS s FROM (%s) AS c WHERE n > 0) AS d`, secondsApart, instants))
	if err != nil {
		return "", err
	}
	offsets := map[time.Time]int{}
	for _, row := range rows {
		seconds, _ := strconv.ParseInt(row[0], 10, 64)
		offsets[time.Unix(seconds, 0)], _ = strconv.Atoi(row[1])
	}
	first := time.Unix(secondsApart, 0)
	fixed, fewest := first.In(time.FixedZone("", offsets[first])).Format("-07:00"), len(offsets)
	for _, name := range append([]string{fixed}, zone.Changing...) {
		location, err := zone.Parse(name)
		if err != nil {
			return "", err
		}
		wrong := 0
		for instant, offset := range offsets {
			if wrong >= fewest {
				break
			} else if _, own := instant.In(cmp.Or(location, time.UTC)).Zone(); own != offset {
				wrong++
			}
		}
		if wrong < fewest {
			r.zone, fewest = name, wrong
		}
	}
	return r.zone, nil
}
