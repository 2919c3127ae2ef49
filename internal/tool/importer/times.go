package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	dateForm    = regexp.MustCompile(`^(\d{1,4})[-/.] ?(\d{1,2})[-/.] ?(\d{1,4})(?:(?:T|,? +)(.+))?$`)
	compactForm = regexp.MustCompile(`^(\d{4})(\d\d)(\d\d)(?:T?(\d\d)(\d\d)(\d\d))?$`)
	timeForm    = regexp.MustCompile(`^(-?\d{1,3}):(\d\d)(?::(\d\d)(?:[.,](\d+))?)?[ \x{202f}]?((?i)[ap]m)? ?(Z|UTC|[+-]\d\d(?::?\d\d)?)?$`)

	errNoDate = errors.New("is not a date such as 2024-03-04 or 2024-03-04 17:30:00; write it so, or if it stands for NULL say so with --null")
	errNoTime = errors.New("is not a time such as 17:30:00; write it so, or if it stands for NULL say so with --null")
)

// date reads a day, with or without a time. The server checks that there is such a day.
func (v *values) date(c *column, text string) (string, error) {
	layout := time.DateTime
	if c.dataType == "date" {
		layout = time.DateOnly
	}
	if _, err := time.Parse(layout, text); err == nil && len(text) == len(layout) { // this only saves time
		return text, nil
	}
	if p := compactForm.FindStringSubmatch(text); p != nil {
		text = strings.TrimSuffix(fmt.Sprintf("%s-%s-%s %s:%s:%s", p[1], p[2], p[3], p[4], p[5], p[6]), " ::")
	}
	parts := dateForm.FindStringSubmatch(text)
	if parts == nil {
		return "", errNoDate
	}
	day, err := v.day(parts[1], parts[2], parts[3])
	if err != nil || parts[4] == "" {
		return day, err
	}
	clock, offset, err := readTime(parts[4])
	switch {
	case err != nil, clock[0] == '-':
		return "", errNoDate
	case c.dataType == "date" && strings.Trim(clock, "0:.") != "" && !v.mayRound:
		return "", errors.New("has a time of day, which a date does not keep; change the column, or give --allow-warnings to drop the time")
	case c.dataType == "date":
		return day, nil
	}
	clock, err = v.fit(c, clock)
	return day + " " + clock + offset, err
}

// day puts the three numbers of a date in order. A file has one order, so even 25/12/2023 is not guessed.
func (v *values) day(first, second, third string) (string, error) {
	year, month, day := third, second, first
	switch {
	case len(first) == 4 && len(third) <= 2:
		year, day = first, third
	case len(third) != 4 || len(first) > 2:
		return "", errors.New("has no year of four digits, so it could be several dates; write it as in 2024-03-04")
	case v.DateOrder == "":
		return "", errors.New("may have the day or the month first; give --date-order dmy or --date-order mdy")
	case v.DateOrder == "mdy":
		month, day = first, second
	}
	return fmt.Sprintf("%s-%02s-%02s", year, month, day), nil
}

// readTime returns a time of 24 hours, and its offset from UTC if it has one.
func readTime(text string) (clock, offset string, _ error) {
	parts := timeForm.FindStringSubmatch(text)
	if parts == nil {
		return "", "", errNoTime
	}
	hours, half, zone := parts[1], strings.ToLower(parts[5]), parts[6]
	if half != "" {
		hour, _ := strconv.Atoi(hours)
		if hour < 1 || hour > 12 {
			return "", "", errNoTime
		}
		hours = strconv.Itoa(hour%12 + map[string]int{"pm": 12}[half])
	}
	if zone == "Z" || zone == "UTC" {
		offset = "+00:00"
	} else if zone != "" {
		offset = zone[:3] + ":" + cmp.Or(strings.TrimPrefix(zone[3:], ":"), "00")
	}
	return fmt.Sprintf("%02s:%s:%s%s", hours, parts[2], cmp.Or(parts[3], "00"), strings.TrimSuffix("."+parts[4], ".")), offset, nil
}

func (v *values) time(c *column, text string) (string, error) {
	clock, offset, err := readTime(text)
	if err != nil || offset != "" {
		return "", errNoTime
	}
	return v.fit(c, clock)
}

func (v *values) year(_ *column, text string) (string, error) {
	if len(text) != 4 || !isDigits(text) || text[0] == '0' && text != "0000" {
		return "", errors.New("is not a year of four digits; write it so")
	}
	return text, nil
}
