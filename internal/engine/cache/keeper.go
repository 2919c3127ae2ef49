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

// The keeper is the goroutine that writes and deletes a disk's files. It has
// one remedy for every failure, which is also how it starts: survey the volume,
// believe what is there, and carry on.
type keeper struct {
	*disk
	memory *memory // which may be answering for a page
	logger *slog.Logger

	nextNumber uint64
	images     [parallelWrites][]byte // of the files being written
	scratch    []byte                 // records of the file being reclaimed
}

func (k *keeper) run(opened chan<- struct{}) {
	defer close(k.stopped)
	defer k.guard.shut()
	defer k.volume.release()
	flush := time.NewTicker(flushInterval)
	defer flush.Stop()

	err := k.report(k.survey())
	close(opened)
	for {
		wake, retry := k.wake, (<-chan time.Time)(nil)
		if err != nil {
			wake, retry = nil, time.After(retryInterval)
		}
		select {
		case <-wake:
			err = k.report(k.writeSealed())
		case <-retry:
			err = k.report(k.writeSealed())
		case <-flush.C:
			err = k.report(k.flush())
		case <-k.closing:
			k.report(k.flush())
			return
		}
	}
}

// flush writes all that is buffered, and then what was copied out of old files
// to make room for it: those records are the ones that a crash should not take.
func (k *keeper) flush() error {
	k.sealAll()
	for range 3 {
		if err := k.writeSealed(); err != nil || !k.sealAll() {
			return err
		}
	}
	return nil
}

// report publishes the outcome of a round of work, and logs changes of health.
func (k *keeper) report(err error) error {
	k.mu.Lock()
	wasFailing := k.stats.Failure != ""
	k.memory.lentBytes.Store(k.index.bytes())
	k.stats.Failure = ""
	if err != nil {
		k.stats.Failure, k.surveyed = err.Error(), false
	}
	k.mu.Unlock()
	if err != nil && !wasFailing {
		k.logger.Warn("cannot write the disk cache; will keep trying", "err", err)
	} else if err == nil && wasFailing {
		k.logger.Info("the disk cache works again")
	}
	return err
}

// sealAll reports whether there is anything to write.
func (k *keeper) sealAll() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	for queue := range queueCount {
		k.sealLocked(queue)
	}
	return len(k.sealed) > 0
}

// writeSealed writes the segments that are sealed by now. One that fails stays
// buffered, and readable, for the next try.
func (k *keeper) writeSealed() error {
	k.mu.Lock()
	sealed, surveyed := slices.Clone(k.sealed), k.surveyed
	k.mu.Unlock()
	if !surveyed || !k.volume.claimed() {
		if err := k.survey(); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(sealed, parallelWrites) {
		err := k.write(batch, k.limitBytes)
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			// The disk is smaller than the limit. Live within the space we have.
			unwritten := slices.DeleteFunc(batch, func(s *segment) bool { return s.records == nil })
			err = k.write(unwritten, k.queues.bytes())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// write makes files of sealed segments, after making room under limitBytes.
func (k *keeper) write(batch []*segment, limitBytes int64) error {
	var files [parallelWrites]file
	for i, s := range batch {
		k.images[i] = appendFile(k.images[i][:0], s.queue, s.records)
		files[i] = file{number: k.nextNumber, bytes: int64(len(k.images[i]))}
		k.nextNumber++
		limitBytes -= k.charge(files[i].bytes, len(s.records))
	}
	if err := k.shrinkTo(limitBytes); err != nil {
		return err
	}
	var errs [parallelWrites]error
	var writes sync.WaitGroup
	for i := range batch {
		writes.Go(func() { errs[i] = k.volume.create(files[i].number, k.images[i]) })
	}
	writes.Wait()

	k.mu.Lock()
	defer k.mu.Unlock()
	for i, s := range batch {
		if errs[i] == nil {
			k.enterFileLocked(s, files[i], s.records)
			k.stats.WrittenBytes += files[i].bytes
		}
	}
	k.sealed = slices.DeleteFunc(k.sealed, func(s *segment) bool { return s.records == nil })
	return cmp.Or(errs[:]...)
}

// survey claims the volume and brings the queues into line with its files.
func (k *keeper) survey() error {
	files, err := k.volume.claim()
	if err != nil {
		return err
	}
	for _, f := range k.forgetMissing(files) {
		select {
		case <-k.closing:
			return errors.New("closed before all files were loaded")
		default:
		}
		k.nextNumber = max(k.nextNumber, f.number+1)
		err = cmp.Or(k.adopt(f), err)
	}
	return cmp.Or(err, k.shrinkTo(k.limitBytes))
}

// forgetMissing drops the segments whose files are gone or changed, and returns
// the files that belong to no segment.
func (k *keeper) forgetMissing(files []file) (unknown []file) {
	unclaimed := make(map[file]bool, len(files))
	for _, f := range files {
		unclaimed[f] = true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.surveyed = true
	for _, s := range slices.Collect(k.queues.all) {
		if !unclaimed[s.file] {
			k.dropFileLocked(s)
		}
		delete(unclaimed, s.file)
	}
	return slices.DeleteFunc(files, func(f file) bool { return !unclaimed[f] })
}

// adopt enters a file in the index, or deletes it if it is torn or unreadable.
func (k *keeper) adopt(f file) error {
	queue, records, err := readContents(k.volume, f)
	if err != nil {
		return k.volume.remove(f.number)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.newSegmentLocked(queue)
	for _, r := range records {
		k.pointLocked(r.key.hash(), placeOf(s.id, r))
	}
	k.enterFileLocked(s, f, records)
	return nil
}
