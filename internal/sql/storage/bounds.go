package storage

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/sql/expr"
)

// bounds are a column's, with the text in which they were written: see catalog.Column.Bounds.
type bounds struct {
	text string
	expr.Bounds
}

var boundsText = regexp.MustCompile(`\[((?:\((\d+),(\d+)\))?( unsigned)?)\]$`)

func boundsOf(extra string) (b bounds) {
	if !strings.HasSuffix(extra, "]") {
		return b
	}
	if m := boundsText.FindStringSubmatch(extra); m != nil {
		b.text, b.Unsigned = m[1], m[4] != ""
		b.Digits, _ = strconv.Atoi(m[2])
		b.Places, _ = strconv.Atoi(m[3])
	}
	return b
}
