package cache

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// flushInterval bounds what a crash takes from a quiet cache.
	flushInterval = 10 * time.Second
	retryInterval = time.Second

	// One thread copies into the kernel's cache more slowly than a warm-up reads.
	parallelWrites = 4
)

// The flusher is the goroutine that writes and deletes a disk's files. It has
// one remedy for every failure, which is also how it starts: reconcile the volume,
// believe what is there, and carry on.
type flusher struct {
	*disk
	memory *memory // which may be answering for a page
	roles  *roles
	logger *slog.Logger

	nextNumber uint64
	images     [parallelWrites][]byte // of the files being written
	scratch    []byte                 // records of the file being reclaimed
}

func (w *flusher) run(opened chan<- struct{}) {
	defer close(w.stopped)
	defer w.guard.shut()
	defer w.volume.release()
	flush := time.NewTicker(flushInterval)
	defer flush.Stop()

	err := w.report(w.reconcile())
	close(opened)
	for {
		wake, retry := w.wake, (<-chan time.Time)(nil)
		if err != nil {
			wake, retry = nil, time.After(retryInterval)
		}
		select {
		case <-wake:
			err = w.report(w.writeSealed())
		case <-retry:
			err = w.report(w.writeSealed())
		case chore := <-w.chores:
			chore(w)
		case <-flush.C:
			err = w.report(w.flush())
		case <-w.closing:
			w.report(w.flush())
			return
		}
	}
}

// flush writes all that is buffered, and then what was copied out of old files
// to make room for it: those records are the ones that a crash should not take.
func (w *flusher) flush() error {
	w.sealAll()
	for range 3 {
		if err := w.writeSealed(); err != nil || !w.sealAll() {
			return err
		}
	}
	return nil
}

// report publishes the outcome of a round of work, and logs changes of health.
func (w *flusher) report(err error) error {
	w.mu.Lock()
	wasFailing := w.stats.Failure != ""
	w.memory.lentBytes.Store(w.index.bytes())
	w.stats.Failure = ""
	if err != nil {
		w.stats.Failure, w.reconciled = err.Error(), false
	}
	w.mu.Unlock()
	if err != nil && !wasFailing {
		w.logger.Warn("cannot write the disk cache; will keep trying", "err", err)
	} else if err == nil && wasFailing {
		w.logger.Info("the disk cache works again")
	}
	return err
}

// sealAll reports whether there is anything to write.
func (w *flusher) sealAll() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for queue := range queueCount {
		w.sealLocked(queue)
	}
	return len(w.sealed) > 0
}

// writeSealed writes the segments that are sealed by now. One that fails stays
// buffered, and readable, for the next try.
func (w *flusher) writeSealed() error {
	w.mu.Lock()
	sealed, reconciled := slices.Clone(w.sealed), w.reconciled
	w.mu.Unlock()
	if !reconciled || !w.volume.claimed() {
		if err := w.reconcile(); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(sealed, parallelWrites) {
		err := w.write(batch, w.limitBytes)
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			// The disk is smaller than the limit. Live within the space we have.
			unwritten := slices.DeleteFunc(batch, func(s *segment) bool { return s.records == nil })
			err = w.write(unwritten, w.queues.bytes())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// write makes files of sealed segments, after making room under limitBytes.
func (w *flusher) write(batch []*segment, limitBytes int64) error {
	var files [parallelWrites]file
	for i, s := range batch {
		w.images[i] = appendFile(w.images[i][:0], s.queue, s.records)
		files[i] = file{number: w.nextNumber, bytes: int64(len(w.images[i]))}
		w.nextNumber++
		limitBytes -= w.charge(files[i].bytes, len(s.records))
	}
	if err := w.shrinkTo(limitBytes); err != nil {
		return err
	}
	var errs [parallelWrites]error
	var writes sync.WaitGroup
	for i := range batch {
		writes.Go(func() { errs[i] = w.volume.create(files[i].number, w.images[i]) })
	}
	writes.Wait()

	w.mu.Lock()
	defer w.mu.Unlock()
	for i, s := range batch {
		if errs[i] == nil {
			w.enterFileLocked(s, files[i], s.records)
			w.stats.WrittenBytes += files[i].bytes
			w.awaitedSince = time.Time{}
		}
	}
	w.sealed = slices.DeleteFunc(w.sealed, func(s *segment) bool { return s.records == nil })
	return cmp.Or(errs[:]...)
}

// reconcile claims the volume and brings the queues into line with its files.
func (w *flusher) reconcile() error {
	files, err := w.volume.claim()
	if err != nil {
		return err
	}
	for _, f := range w.forgetMissing(files) {
		select {
		case <-w.closing:
			return errors.New("closed before all files were loaded")
		default:
		}
		w.nextNumber = max(w.nextNumber, f.number+1)
		err = cmp.Or(w.adopt(f), err)
	}
	return cmp.Or(err, w.shrinkTo(w.limitBytes))
}

// forgetMissing drops the segments whose files are gone or changed, and returns
// the files that belong to no segment.
func (w *flusher) forgetMissing(files []file) (unknown []file) {
	unclaimed := make(map[file]bool, len(files))
	for _, f := range files {
		unclaimed[f] = true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reconciled = true
	for _, s := range slices.Collect(w.queues.all) {
		if !unclaimed[s.file] {
			w.dropFileLocked(s)
		}
		delete(unclaimed, s.file)
	}
	return slices.DeleteFunc(files, func(f file) bool { return !unclaimed[f] })
}

// adopt enters a file in the index, or deletes it if it is torn or unreadable.
func (w *flusher) adopt(f file) error {
	queue, records, err := readContents(w.volume, f)
	if err != nil {
		return w.volume.remove(f.number)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.newSegmentLocked(queue)
	for _, r := range records {
		w.pointLocked(r.key.hash(), placeOf(s.id, r))
	}
	w.enterFileLocked(s, f, records)
	return nil
}
