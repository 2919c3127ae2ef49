package cache

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"time"
)

const (
	minDiskBytes   = 64 << 10
	maxBufferBytes = 128 << 20 // a quarter of a second of warm-up

	// openWait is how long New waits for the index of a warm cache. A large one
	// goes on loading while it serves.
	openWait  = time.Second
	closeWait = 10 * time.Second
)

// disk holds stored bytes in a log of files. Callers only touch memory, or read
// through the guard. The flusher does all other I/O, so a disk
// that fails or hangs stops nobody else: the buffers fill, and puts are dropped.
type disk struct {
	volume       volume
	guard        *guard
	limitBytes   int64
	segmentBytes int64
	bufferBytes  int64
	leastCharge  int64

	wake    chan struct{}       // a segment was sealed
	chores  chan func(*flusher) // see onFlusher
	closing chan struct{}
	stopped chan struct{} // the flusher has returned

	mu         sync.Mutex
	index      index
	segments   map[segmentID]*segment // each is filling, sealed or in queues
	filling    [queueCount]*segment
	sealed     []*segment
	queues     queues // Invariant: once the flusher has reconciled, at most limitBytes.
	ghosts     ghosts // nil until the disk is first full
	lastID     segmentID
	reconciled bool // queues are believed to match the volume's files
	closed     bool
	stats      DiskStats
	// awaitedSince is when warming first had to wait since a file was last written, or zero.
	awaitedSince time.Time
}

func openDisk(v volume, cfg Config, memory *memory, roles *roles, logger *slog.Logger) *disk {
	d := &disk{
		volume:       v,
		guard:        newGuard(),
		limitBytes:   cfg.DiskBytes,
		segmentBytes: min(cfg.DiskBytes/64, maxSegmentBytes),
		bufferBytes:  min(cfg.DiskBytes, maxBufferBytes),
		leastCharge:  leastCharge(cfg),
		wake:         make(chan struct{}, 1),
		chores:       make(chan func(*flusher)),
		closing:      make(chan struct{}),
		stopped:      make(chan struct{}),
		segments:     map[segmentID]*segment{},
		queues:       queues{shares: newShares(roles.inUse)},
	}
	d.index.exists = func(id segmentID) bool { return d.segments[id] != nil }
	opened := make(chan struct{})
	go (&flusher{disk: d, memory: memory, roles: roles, logger: logger}).run(opened)
	select {
	case <-opened:
	case <-time.After(openWait):
	}
	return d
}

func (d *disk) close() error {
	d.mu.Lock()
	if !d.closed {
		d.closed = true
		close(d.closing)
	}
	d.mu.Unlock()
	select {
	case <-d.stopped:
		return nil
	case <-time.After(closeWait):
		return errors.New("cache: gave up waiting for the disk")
	}
}

// locateLocked returns where key's record is, or a nil segment.
func (d *disk) locateLocked(hash uint64) (*segment, place) {
	if d.closed {
		return nil, 0
	}
	p := d.index.get(hash)
	return d.segments[p.segment()], p
}

func (d *disk) contains(key Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	s, _ := d.locateLocked(key.hash())
	return s != nil && (s.records != nil || !d.guard.hung())
}

// get returns key's decoded bytes. It forgets a record that it cannot use, so
// that the copy which is fetched next takes its place.
func (d *disk) get(key Key, class Class, decode func([]byte) ([]byte, error)) (decoded []byte, ok bool) {
	p, data, err := d.read(key, class)
	if p == 0 {
		return nil, false
	}
	var stored []byte
	if err == nil {
		stored, err = openRecord(key, data)
	}
	if err == nil {
		decoded, err = decode(stored)
	}
	if err != nil {
		d.noteFailedRead(key.hash(), p, err)
	}
	return decoded, err == nil
}

// read counts a use of key's record and returns it, or a zero place.
func (d *disk) read(key Key, class Class) (place, []byte, error) {
	hash := key.hash()
	d.mu.Lock()
	s, p := d.locateLocked(hash)
	if s == nil {
		d.mu.Unlock()
		return 0, nil, nil
	}
	if class != Scan {
		d.index.set(hash, p.withUses(p.uses()+1))
	}
	buffered, number := s.buffered(p.offset()), s.file.number
	d.mu.Unlock()
	if buffered != nil {
		return p, buffered, nil
	}
	data, err := guarded(d.guard, func() ([]byte, error) {
		data := make([]byte, p.bytes())
		n, err := d.volume.readAt(number, data, int64(p.offset()))
		return data[:n], err
	})
	return p, data, err
}

func (d *disk) noteFailedRead(hash uint64, p place, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case errors.Is(err, errSlowDisk):
		d.stats.SlowReads++
	case d.segments[p.segment()] == nil: // it was reclaimed under us
	default:
		d.stats.FailedReads++
		if d.index.get(hash).sameRecord(p) {
			d.pointLocked(hash, 0)
		}
		if errors.Is(err, fs.ErrNotExist) {
			d.reconciled = false
		}
	}
}

// put adds a record, unless there is one that it is not to replace.
func (d *disk) put(key Key, class Class, stored []byte, replaces bool) {
	bytes := recordHeaderBytes + len(stored)
	if int64(bytes) > min(maxRecordBytes, d.limitBytes/8) {
		return
	}
	// Copy without the lock, but only what is likely to be kept.
	d.mu.Lock()
	admitted := d.admitLocked(key, class, bytes, replaces)
	d.mu.Unlock()
	if !admitted {
		return
	}
	r := newRecord(key, stored)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.admitLocked(key, class, bytes, replaces) {
		uses := 0
		if s, p := d.locateLocked(key.hash()); s != nil {
			uses = p.uses()
			if !s.queue.isSpare() { // a new version keeps the rank of the old
				class &^= spare
			}
		}
		d.appendLocked(firstQueue(class, d.ghosts.has(key.hash())), r, uses)
	}
}

func (d *disk) admitLocked(key Key, class Class, bytes int, replaces bool) bool {
	if s, _ := d.locateLocked(key.hash()); s != nil && !replaces || d.closed {
		return false
	}
	room := d.bufferBytes
	if class == Bulk { // images that come faster than the disk writes must leave room for pages
		room -= room / 4
	}
	if d.stats.BufferBytes+d.recordCharge(bytes) > room {
		d.stats.DroppedPuts++
		return false
	}
	return true
}

func (d *disk) markReplaced(key Key) {
	hash := key.hash()
	d.mu.Lock()
	defer d.mu.Unlock()
	if s, p := d.locateLocked(hash); s != nil {
		d.pointLocked(hash, p|replaced)
	}
}
