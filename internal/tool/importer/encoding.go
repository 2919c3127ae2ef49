package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const byteOrderMark = "\ufeff"

var markedEncodings = map[string]encoding.Encoding{
	byteOrderMark: unicode.UTF8,
	"\xff\xfe":    unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
	"\xfe\xff":    unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
}

// decoder turns a file's bytes into UTF-8.
type decoder func(io.Reader) io.Reader

// decoderOf returns one that obeys a byte order mark, and otherwise takes the named encoding.
// It leaves invalid UTF-8 as it is, since that may be meant for a binary column, and must be refused for any other.
func decoderOf(name string) (decoder, error) {
	named, err := htmlindex.Get(cmp.Or(name, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("%q is no encoding such as windows-1252 or utf-16le", name)
	}
	return func(r io.Reader) io.Reader { return transform.NewReader(r, &strictDecoder{from: named}) }, nil
}

// strictDecoder fails at bytes that are no text. The library's decoders only put U+FFFD in their place.
type strictDecoder struct {
	transform.NopResetter
	from    encoding.Encoding
	lenient *encoding.Decoder // nil until the start of the file has been seen
}

func (d *strictDecoder) Transform(dst, src []byte, atEOF bool) (written, taken int, err error) {
	if d.lenient == nil {
		if len(src) < utf8.UTFMax && !atEOF {
			return 0, 0, transform.ErrShortSrc
		}
		for mark, marked := range markedEncodings {
			if bytes.HasPrefix(src, []byte(mark)) {
				d.from = marked
			}
		}
		if isUnreadable(src, d.from) {
			return 0, 0, errors.New("the file is in UTF-32, or in UTF-16 with no byte order mark; save it in UTF-8, or give --encoding utf-16le or utf-16be")
		}
		d.lenient = d.from.NewDecoder()
	}
	if d.from == unicode.UTF8 {
		return transform.Nop.Transform(dst, src, atEOF)
	}
	written, taken, err = d.lenient.Transform(dst, src, atEOF)
	if first := bytes.Index(dst[:written], []byte(string(utf8.RuneError))); first >= 0 {
		// The file may really have that character.
		if again, _ := d.from.NewEncoder().Bytes(dst[:written]); !bytes.Equal(again, src[:taken]) {
			return first, taken, fmt.Errorf("this line has bytes that are no text in %v, so the file is damaged, or needs another --encoding", d.from)
		}
	}
	return written, taken, err
}

// isUnreadable judges by the zeros among a file's first bytes.
func isUnreadable(start []byte, taken encoding.Encoding) bool {
	if len(start) < utf8.UTFMax {
		return false
	}
	everySecond := start[0]|start[2] == 0 && start[3] != 0 || start[1]|start[3] == 0 && start[0] != 0
	return taken == unicode.UTF8 && everySecond || bytes.HasPrefix(start, []byte("\xff\xfe\x00\x00")) || bytes.HasPrefix(start, []byte("\x00\x00\xfe\xff"))
}
