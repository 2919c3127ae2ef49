package check

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// A progress file is a run of records, each a length and then an envelope around a gob:
//
//	| progressHeader | partResult ... |
//
// It is not synced. A record that is torn is dropped with all after it, and those parts are done again.
var progressFormat = codec.Format{Magic: "VCHK", Version: 1}

type progressHeader struct {
	Task     checkTask
	Manifest []byte
}

// checkTask must be the same for one run to go on from another. Another release may divide the work differently.
type checkTask struct {
	DB      base.DatabaseID
	Deep    bool
	Release string
}

// progressFile remembers which parts are done. A nil one remembers nothing.
type progressFile struct {
	header progressHeader
	done   map[partID]partResult // by earlier runs, and not yet taken

	mu   sync.Mutex
	file *os.File
}

func openProgress(path string, id base.DatabaseID, deep bool) (*progressFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	p := &progressFile{file: file, done: map[partID]partResult{}}
	if err := p.load(checkTask{id, deep, version.Release}); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func (p *progressFile) load(task checkTask) error {
	data, err := io.ReadAll(p.file)
	if err != nil || len(data) == 0 {
		p.header.Task = task
		return err
	}
	records := codec.NewReader(data)
	if readRecord(records, &p.header) != nil {
		return errors.New("it does not hold the progress of a check")
	}
	if other := p.header.Task; other != task {
		return fmt.Errorf("it holds the progress of another check (database %v, deep %t, release %s): remove it, or name another file",
			other.DB, other.Deep, other.Release)
	}
	for {
		soundBytes := len(data) - records.Len()
		var result partResult
		if readRecord(records, &result) != nil {
			return p.file.Truncate(int64(soundBytes))
		}
		p.done[result.ID] = result
	}
}

func readRecord(records *codec.Reader, into any) error {
	body, err := progressFormat.Open(records.Bytes())
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(body)).Decode(into)
}

// begin returns the manifest that earlier runs were checking. If there were none, it records newest.
func (p *progressFile) begin(newest *manifest.Manifest) (*manifest.Manifest, error) {
	if p.header.Manifest != nil {
		return manifest.Decode(p.header.Manifest)
	}
	p.header.Manifest = newest.Encode()
	return newest, p.record(p.header)
}

// take returns the result of a part, if an earlier run has done it.
func (p *progressFile) take(id partID) (_ partResult, done bool) {
	if p == nil {
		return partResult{}, false
	}
	result, done := p.done[id]
	delete(p.done, id)
	return result, done
}

func (p *progressFile) record(what any) error {
	if p == nil {
		return nil
	}
	envelope := bytes.NewBuffer(progressFormat.Begin(0))
	if err := gob.NewEncoder(envelope).Encode(what); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	_, err := p.file.Write(codec.AppendBytes(nil, codec.End(envelope.Bytes())))
	return err
}

func (p *progressFile) close(finished bool) error {
	if err := p.file.Close(); err != nil || !finished {
		return err
	}
	return os.Remove(p.file.Name())
}
