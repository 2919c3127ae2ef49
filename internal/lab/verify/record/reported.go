package record

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"
)

// LoadReported reads the faults that somebody brought about on a running cluster, if the file exists.
// Each line is the start and the end in RFC 3339, a name, and any detail, with commas between.
// The names outage and destroy-all mean that no service was possible.
func (r *Record) LoadReported(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	reader := csv.NewReader(file)
	reader.FieldsPerRecord = 4
	lines, err := reader.ReadAll()
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, line := range lines {
		start, err1 := time.Parse(time.RFC3339Nano, line[0])
		end, err2 := time.Parse(time.RFC3339Nano, line[1])
		if err := errors.Join(err1, err2); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if end.Before(start) {
			return fmt.Errorf("%s: the fault at %s ends before it starts", path, line[0])
		}
		r.Reported = append(r.Reported, Fault{
			Name: line[2], Detail: line[3], Start: start.Sub(r.Began), End: end.Sub(r.Began), Total: line[2] == "outage" || line[2] == "destroy-all",
		})
	}
	return nil
}
