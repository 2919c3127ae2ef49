package document

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// AppendNames appends those of an object's members, in the order in which MySQL prints them: by length first.
func AppendNames(dst []string, object map[string]any) []string {
	start := len(dst)
	for name := range object {
		dst = append(dst, name)
	}
	slices.SortFunc(dst[start:], func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	return dst
}

// AppendQuoted appends a string as MySQL prints it in a document.
func AppendQuoted(dst []byte, text string) []byte {
	dst = append(dst, '"')
	start := 0
	for i := range len(text) {
		b := text[i]
		if b >= ' ' && b != '"' && b != '\\' {
			continue
		}
		dst, start = append(dst, text[start:i]...), i+1
		if short := strings.IndexByte("\"\\\b\f\n\r\t", b); short >= 0 {
			dst = append(dst, '\\', `"\bfnrt`[short])
		} else {
			dst = fmt.Appendf(dst, `\u%04x`, b)
		}
	}
	return append(append(dst, text[start:]...), '"')
}
