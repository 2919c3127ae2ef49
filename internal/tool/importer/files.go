package importer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// file is one of the input's files. They are read in order, as one stream.
type file struct {
	path     string
	bytes    int64
	modified time.Time
	version  string // of an object
	open     func(context.Context) (io.ReadCloser, error)
	layout   layout
}

// name leaves out the suffix that says how the file is compressed.
func (f file) name() string {
	return strings.TrimSuffix(strings.TrimSuffix(filepath.Base(f.path), ".gz"), ".zst")
}

func isURL(path string) bool { return strings.Contains(path, "://") }

// listFiles lists a directory in a store until that has stayed the same for lag.
func listFiles(ctx context.Context, paths []string, csv bool, lag time.Duration) (files []file, err error) {
	for _, path := range paths {
		var listed []file
		if isURL(path) {
			listed, err = listObjects(ctx, path, csv, lag)
		} else {
			listed, err = listPath(path, csv)
		}
		if err != nil {
			return nil, err
		}
		files = append(files, listed...)
	}
	return files, nil
}

// listPath takes a directory for a dump's, unless the input is CSV.
func listPath(path string, csv bool) (files []file, _ error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case info.Mode().IsRegular():
		return []file{localFile(path, info)}, nil
	case !info.IsDir() || csv:
		return nil, fmt.Errorf("%s is not a regular file: an import may have to read its input twice", path)
	}
	dir := filepath.Clean(path) + "/"
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case name == "lost+found":
			return fs.SkipDir
		case err != nil || entry.IsDir():
			return err
		}
		if info, err = os.Stat(dir + name); err == nil {
			files = append(files, localFile(dir+name, info))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return orderDirectory(dir, files)
}

func localFile(path string, info os.FileInfo) file {
	return file{path: path, bytes: info.Size(), modified: info.ModTime(), open: func(context.Context) (io.ReadCloser, error) {
		opened, err := os.Open(path)
		return fileReader{opened, info}, err
	}}
}

// fingerprint tells one input from another, so that only the same one is resumed. It covers all that decides where chunks are cut.
func fingerprint(files []file, how ...any) string {
	h := sha256.New()
	fmt.Fprintln(h, how...)
	for _, f := range files {
		fmt.Fprintln(h, filepath.Base(f.path)+f.version, f.bytes, f.modified.UnixNano())
	}
	return fmt.Sprintf("%x", h.Sum(nil)[:6])
}

// read opens the file, and adds to progress the bytes that it takes from it. decode may be nil.
func (f file) read(ctx context.Context, progress *atomic.Int64, decode decoder, use func(*lineReader) error) error {
	opened, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer opened.Close()
	var text io.Reader = io.TeeReader(opened, counter{progress})
	switch filepath.Ext(f.path) {
	case ".gz":
		if text, err = gzip.NewReader(text); err != nil {
			return &BadInput{Place{f.path, 1}, err}
		}
	case ".zst":
		if f.bytes == 0 { // which the decoder would take for an empty text
			return &BadInput{Place{f.path, 1}, io.ErrUnexpectedEOF}
		}
		decoder, err := zstd.NewReader(text)
		if err != nil {
			return &BadInput{Place{f.path, 1}, err}
		}
		defer decoder.Close()
		text = decoder
	}
	if decode != nil {
		text = decode(text)
	}
	r := newLineReader(text, f.path)
	if !f.awaitsStatement() { // whose first value may begin with that character
		r.skip(byteOrderMark)
	}
	err = use(r)
	if r.err != nil {
		return &BadInput{r.Place, r.err}
	}
	return err
}

var errChanged = errors.New("the file has been changed or replaced since the import began")

// fileReader gives only bytes of the file that the fingerprint was taken from, since what
// the server has is passed over by number. A file that is open may be renamed or removed.
type fileReader struct {
	opened *os.File
	listed os.FileInfo
}

func (r fileReader) Read(p []byte) (int, error) {
	n, err := r.opened.Read(p)
	if now, err := r.opened.Stat(); err != nil {
		return 0, err
	} else if now.Size() != r.listed.Size() || !now.ModTime().Equal(r.listed.ModTime()) {
		return 0, errChanged
	}
	return n, err
}

func (r fileReader) Close() error { return r.opened.Close() }

type counter struct{ bytes *atomic.Int64 }

func (c counter) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return len(p), nil
}

// lineReader reads bytes, and knows which line it is on. After an error it is at its end.
type lineReader struct {
	Place
	in  *bufio.Reader
	err error

	endsLinesWithCR bool // alone, as well as with LF
	refusesZeros    bool
}

func newLineReader(text io.Reader, path string) *lineReader {
	return &lineReader{in: bufio.NewReaderSize(text, 256<<10), Place: Place{path, 1}}
}

func (r *lineReader) note(err error) {
	if err != io.EOF { // one that only wraps it is of a connection, and not of the file
		r.err = cmp.Or(r.err, err)
	}
}

var errZero = errors.New(`this line has a zero byte, so the file is probably damaged; in a string, write it as \0`)

// next returns false at the end.
func (r *lineReader) next() (byte, bool) {
	c, err := r.in.ReadByte()
	if c == 0 && err == nil && r.refusesZeros {
		err = errZero
	}
	if err != nil {
		r.note(err)
		return 0, false
	}
	if c == '\n' || c == '\r' && r.endsLinesWithCR && !r.startsWith("\n") && !r.startsWith("\r\n") {
		r.Line++
	}
	return c, true
}

// peek returns n bytes, or fewer at the end.
func (r *lineReader) peek(n int) []byte {
	ahead, err := r.in.Peek(n)
	r.note(err)
	return ahead
}

func (r *lineReader) atEnd() bool { return len(r.peek(1)) == 0 }

func (r *lineReader) startsWith(text string) bool { return string(r.peek(len(text))) == text }

// skip passes over text if that comes next.
func (r *lineReader) skip(text string) bool {
	if !r.startsWith(text) {
		return false
	}
	r.in.Discard(len(text))
	r.Line += strings.Count(text, "\n")
	return true
}

// appendThrough appends all up to and including end, and reports whether there was one.
func (r *lineReader) appendThrough(dst []byte, end string) (_ []byte, found bool) {
	for !r.skip(end) {
		c, ok := r.next()
		if !ok {
			return dst, false
		}
		dst = append(dst, c)
	}
	return append(dst, end...), true
}
