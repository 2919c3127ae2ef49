package suspension

import (
	"bytes"
	"strings"
	"sync"
)

const (
	maxShapeBytes   = 256
	maxScannedBytes = 4 << 10
	maxShapes       = 16 << 10
)

// shapeOf returns the start of a statement, with ? for each literal or list of literals. Statements
// that differ only in their data then compare equal, and that data stays out of the log.
func shapeOf(text string) string {
	text = text[:min(len(text), maxScannedBytes)]
	var shape []byte
	for len(text) > 0 && len(shape) < maxShapeBytes {
		n := 1
		switch c := text[0]; {
		case c == '\'' || c == '"':
			n, shape = quotedBytes(text), appendLiteral(shape)
		case c == '?' || '0' <= c && c <= '9':
			n, shape = max(1, wordBytes(text)), appendLiteral(shape)
		case c <= ' ':
			shape = append(bytes.TrimRight(shape, " "), ' ')
		default:
			n = max(1, wordBytes(text))
			shape = append(shape, text[:n]...)
		}
		text = text[n:]
	}
	return strings.ToValidUTF8(string(bytes.TrimSpace(shape[:min(len(shape), maxShapeBytes)])), "")
}

// appendLiteral adds nothing to a list that already ends with a literal.
func appendLiteral(shape []byte) []byte {
	if trimmed := bytes.TrimRight(shape, " ,.()-"); bytes.HasSuffix(trimmed, []byte("?")) {
		return trimmed
	}
	return append(shape, '?')
}

func quotedBytes(text string) int {
	for i := 1; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case text[0]:
			return i + 1
		}
	}
	return len(text)
}

func wordBytes(text string) (n int) {
	for ; n < len(text); n++ {
		if c := text[n]; c != '_' && (c < '0' || c > '9') && (c|0x20 < 'a' || c|0x20 > 'z') {
			break
		}
	}
	return n
}

// habit is one stage of the statements of one shape, from one account.
type habit struct {
	account, shape string
	stage          Stage
}

// usualWork remembers, for each habit that this node has outlived, the most ticks of work that it took.
type usualWork struct {
	mu    sync.RWMutex
	ticks map[habit]int
}

func (u *usualWork) lookUp(h habit) (ticks int, known bool) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	ticks, known = u.ticks[h]
	return ticks, known
}

func (u *usualWork) learn(h habit, ticks int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ticks == nil {
		u.ticks = map[habit]int{}
	}
	most, known := u.ticks[h]
	if !known && len(u.ticks) >= maxShapes {
		for victim := range u.ticks { // one at random
			delete(u.ticks, victim)
			break
		}
	}
	u.ticks[h] = max(most, ticks)
}
