package suspension

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"
)

// A client that sends its statement to every node at once leaves no witness. So each node also keeps
// the ledger on its own disk, and its reporter adds the crash there. A disk that fails or hangs costs only that.
const (
	ledgerFile = "deaths.json"
	crashFile  = "crash.json"
)

// savedRecords is what both files hold.
type savedRecords struct {
	At      time.Time // from which each record's Ago counts
	Records []record
}

func save(dir, name string, records []record) error {
	data, _ := json.Marshal(savedRecords{time.Now(), records})
	path := filepath.Join(dir, name)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	} else if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func load(dir, name string) []record {
	var saved savedRecords
	data, _ := os.ReadFile(filepath.Join(dir, name))
	if json.Unmarshal(data, &saved) != nil {
		return nil
	}
	for i := range saved.Records {
		saved.Records[i].Ago += max(0, time.Since(saved.At))
	}
	return saved.Records
}

// keepSaved returns when what the last process saved has been merged, or after diskLimit.
func (m *Monitor) keepSaved() {
	if m.cfg.Dir == "" {
		return
	}
	loaded, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		m.mergeLedger(append(load(m.cfg.Dir, ledgerFile), load(m.cfg.Dir, crashFile)...))
		close(loaded)
		m.saveChanges()
	}()
	m.workers.Go(func() {
		<-m.running.Done()
		awaitDisk(ended)
	})
	awaitDisk(loaded)
}

func awaitDisk(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(diskLimit):
	}
}

func (m *Monitor) saveChanges() {
	var savedEdition uint64
	for closed := false; !closed; {
		closed = m.running.Err() != nil
		r, changed := m.nextReport(&savedEdition)
		if r.Ledger != nil {
			if err := save(m.cfg.Dir, ledgerFile, r.Ledger); err != nil {
				m.cfg.Logger.Warn("suspensions could not be saved, so they last only while some node does", "err", err)
			}
		}
		select {
		case <-changed:
		case <-m.running.Done():
		}
	}
}
