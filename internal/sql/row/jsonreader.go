package row

import (
	"encoding/json"
	"errors"
	"strconv"
	"unicode/utf8"
)

// maxNesting is that of encoding/json, and so of any document that has been stored.
const maxNesting = 10_000

var errNotJSON = errors.New("a document is not JSON")

// jsonReader makes a document straight from its text, and passes over the parts that are not wanted.
// It is no judge of what users send: it lets some faults of spelling pass, as in the number 01.
type jsonReader struct {
	rest       []byte
	rawNumbers bool // they are given as json.Number
	err        error
}

// endsWord has the bytes that follow a number, true, false or null.
var endsWord = [256]bool{',': true, ']': true, '}': true, ' ': true, '\t': true, '\n': true, '\r': true}

func (r *jsonReader) fail() { r.rest, r.err = nil, errNotJSON }

// peek returns the next byte that is not blank, or 0 if there is none.
func (r *jsonReader) peek() byte {
	for i, c := range r.rest {
		if c > ' ' {
			r.rest = r.rest[i:]
			return c
		}
	}
	return 0
}

func (r *jsonReader) take(c byte) bool {
	if r.peek() != c {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

// more moves to the next part of an array or an object, or else past its end.
func (r *jsonReader) more(first bool, end byte) bool {
	if r.take(end) {
		return false
	} else if !first && !r.take(',') {
		r.fail()
	}
	return r.err == nil
}

// text returns the next string, which may alias the input.
func (r *jsonReader) text() []byte {
	if r.peek() != '"' {
		r.fail()
	}
	rest, escaped, bits := r.rest, false, byte(0)
	for i := 1; i < len(rest); i++ {
		switch c := rest[i]; c {
		case '\\':
			i, escaped = i+1, true
		case '"':
			r.rest = rest[i+1:]
			if escaped || bits >= utf8.RuneSelf && !utf8.Valid(rest[:i]) {
				return r.unquote(rest[:i+1])
			}
			return rest[1:i]
		default:
			bits |= c
		}
	}
	r.fail()
	return nil
}

func (r *jsonReader) unquote(quoted []byte) []byte {
	var text string
	if json.Unmarshal(quoted, &text) != nil {
		r.fail()
	}
	return []byte(text)
}

func (r *jsonReader) name() []byte {
	name := r.text()
	if !r.take(':') {
		r.fail()
	}
	return name
}

func (r *jsonReader) value(depth int) any {
	switch {
	case r.peek() == '"':
		return string(r.text())
	case depth < maxNesting && r.take('['):
		var few [8]any
		array := few[:0]
		for r.more(len(array) == 0, ']') {
			array = append(array, r.value(depth+1))
		}
		return append([]any{}, array...)
	case depth < maxNesting && r.take('{'):
		object := map[string]any{}
		for r.more(len(object) == 0, '}') {
			name := string(r.name())
			object[name] = r.value(depth + 1)
		}
		return object
	}
	return r.word()
}

func (r *jsonReader) word() any {
	n := 0
	for n < len(r.rest) && !endsWord[r.rest[n]] {
		n++
	}
	word := r.rest[:n]
	r.rest = r.rest[n:]
	switch string(word) {
	case "null":
		return nil
	case "true", "false":
		return word[0] == 't'
	}
	if whole, ok := shortInteger(word); ok && !r.rawNumbers {
		return float64(whole)
	}
	f, err := strconv.ParseFloat(string(word), 64)
	if errors.Is(err, strconv.ErrSyntax) || word[n-1] > '9' { // or it is NaN or Inf
		r.fail()
	} else if r.rawNumbers {
		return json.Number(word)
	}
	return exactNumber(word, f)
}

// shortInteger reads the commonest kind of number, which has only digits, and so few that a float holds it.
func shortInteger(word []byte) (n int64, ok bool) {
	const exactDigits = 15
	for _, c := range word {
		if c-'0' > 9 {
			return 0, false
		}
		n = 10*n + int64(c-'0')
	}
	return n, 0 < len(word) && len(word) <= exactDigits
}

// skip passes over the value of a member.
func (r *jsonReader) skip() {
	for depth := 0; len(r.rest) > 0; {
		switch c := r.rest[0]; {
		case c == '"':
			r.text()
			continue
		case depth == 0 && (c == ',' || c == '}'):
			return
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		}
		r.rest = r.rest[1:]
	}
}

// enter moves to the value of a member, if an object comes next and has that. No stored object has a name twice.
func (r *jsonReader) enter(name string) bool {
	if !r.take('{') {
		return false
	}
	for first := true; r.more(first, '}'); first = false {
		if string(r.name()) == name {
			return true
		}
		r.skip()
	}
	return false
}
