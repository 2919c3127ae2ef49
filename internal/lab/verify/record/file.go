package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
)

// Entry is one line of a record's file, which is gzipped JSON. One field is set.
type Entry struct {
	Header *Header `json:",omitzero"`
	Op     *Op     `json:",omitzero"`
	Fault  *Fault  `json:",omitzero"`
	Alarm  *Alarm  `json:",omitzero"`
	List   *List   `json:",omitzero"`
}

// List is a list at the end of the run.
type List struct {
	Key Key
	IDs []ID
}

// Writer records a run as it goes. It is safe for concurrent use.
type Writer struct {
	began time.Time

	mu     sync.Mutex
	file   *os.File
	zip    *gzip.Writer
	err    error
	beside []*Writer
}

// Create starts a record, and its clock.
func Create(path string, header Header) (*Writer, error) {
	header.Began = time.Now()
	return create(path, header)
}

// Beside starts the record of another database in the same run. It has w's clock, gets w's
// faults, and is closed with w. Those faults are timed for w's database, so it need not survive them.
func (w *Writer) Beside(path string, header Header) (*Writer, error) {
	header.Began = w.began
	other, err := create(path, header)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.beside = append(w.beside, other)
	return other, nil
}

func create(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{began: header.Began, file: file, zip: gzip.NewWriter(file)}
	w.Add(Entry{Header: &header})
	return w, nil
}

// Now returns the time since the record began.
func (w *Writer) Now() time.Duration { return time.Since(w.began) }

// TimeOfDay returns what the clients' clock showed at a time of the record.
func (w *Writer) TimeOfDay(at time.Duration) time.Time { return w.began.Add(at) }

// Add records an entry. Close reports a failure.
func (w *Writer) Add(entry Entry) {
	line, err := json.Marshal(entry)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.zip.Write(append(line, '\n'))
	}
	w.err = cmp.Or(w.err, err)
	if entry.Fault == nil {
		return
	}
	fault := *entry.Fault
	fault.Survivable = false
	for _, other := range w.beside {
		other.Add(Entry{Fault: &fault})
	}
}

// Alarm records trouble that breaks a rule.
func (w *Writer) Alarm(rule, format string, args ...any) {
	w.Add(Entry{Alarm: &Alarm{Rule: rule, Text: fmt.Sprintf(format, args...)}})
}

// Close completes the file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := errors.Join(w.err, w.zip.Close(), w.file.Close())
	for _, other := range w.beside {
		err = errors.Join(err, other.Close())
	}
	return err
}

// Load reads a record. Its ops are in order of id, and its faults of start.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	r := &Record{Lists: map[Key][]ID{}}
	for lines := json.NewDecoder(zip); ; {
		var entry Entry
		if err := lines.Decode(&entry); err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		r.add(entry)
	}
	slices.SortFunc(r.Ops, func(a, b Op) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortStableFunc(r.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	return r, nil
}

func (r *Record) add(entry Entry) {
	switch {
	case entry.Header != nil:
		r.Header = *entry.Header
	case entry.Op != nil:
		r.Ops = append(r.Ops, *entry.Op)
		r.Audited = r.Audited || entry.Op.Kind == Final && entry.Op.Outcome == OK
	case entry.Fault != nil:
		r.Faults = append(r.Faults, *entry.Fault)
	case entry.Alarm != nil:
		r.Alarms = append(r.Alarms, *entry.Alarm)
	case entry.List != nil:
		r.Lists[entry.List.Key] = entry.List.IDs
	}
}
