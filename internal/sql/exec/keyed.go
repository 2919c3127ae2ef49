package exec

import (
	"sort"

	"github.com/varvedb/varve/internal/sql/value"
)

// keyedRows finds rows by their keys. It is a hash table if they fit in memory. Otherwise they
// are sorted into pages, and a search reads one or two: so it pays to search in the order of the keys.
type keyedRows struct {
	sorter *sorter // takes the rows, and keeps them unless they spill
	keys   keyTable
	heads  []int32 // the first row with each of those keys. It is nil, as is next, if all the keys differ.
	next   []int32 // the row after each that has the same key, or -1

	onDisk    *Rows    // each row ends with its key
	firstKeys []string // of each page, cut short
	firstRows []int
	cursor    cursor
}

// maxFirstKeyBytes keeps the index of pages small, however long the keys are.
const maxFirstKeyBytes = 256

func newKeyedRows(x *execution, width int) *keyedRows { return &keyedRows{sorter: newSorter(x, width)} }

// add keeps copies of a key and a row. It must not follow seal.
func (k *keyedRows) add(key []byte, row []value.Value) error { return k.sorter.add(key, row) }

func (k *keyedRows) seal() error {
	s := k.sorter
	if s.runs == nil {
		fits, err := s.memory.tryAdd(int64(len(s.entries)) * keyEntryBytes)
		if fits && err == nil {
			k.hash()
		}
		if fits || err != nil {
			return err
		}
	}
	defer s.close()
	k.onDisk = newRows(s.memory.x, s.width+1)
	k.cursor.rows = k.onDisk
	return s.each(func(key []byte, row []value.Value) error {
		if k.onDisk.count == k.onDisk.open.first {
			first := string(key[:min(len(key), maxFirstKeyBytes)])
			if err := k.onDisk.memory.add(keyEntryBytes + int64(len(first))); err != nil {
				return err
			}
			k.firstKeys, k.firstRows = append(k.firstKeys, first), append(k.firstRows, k.onDisk.count)
		}
		return k.onDisk.Add(append(row, value.Text(string(key))))
	})
}

func (k *keyedRows) hash() {
	entries := k.sorter.entries
	k.heads, k.next = make([]int32, 0, len(entries)), make([]int32, len(entries))
	for i := len(entries) - 1; i >= 0; i-- {
		key := value.Text(entries[i].key).Bytes()
		if number := k.keys.find(key); number >= 0 {
			k.heads[number], k.next[i] = int32(i), k.heads[number]
		} else {
			k.keys.adopt(key)
			k.heads, k.next[i] = append(k.heads, int32(i)), -1
		}
	}
	if k.keys.count == len(entries) { // as in most joins, which so read two lines of memory less for each match
		k.heads, k.next = nil, nil
	}
}

func (k *keyedRows) count() int {
	if k.onDisk != nil {
		return k.onDisk.count
	}
	return len(k.sorter.entries)
}

// at returns the row at a position below count.
func (k *keyedRows) at(i int) ([]value.Value, error) {
	if k.onDisk != nil {
		return k.cursor.at(i)
	}
	return k.sorter.rows.at(i), k.sorter.memory.x.step()
}

// first returns the position of the first row with a key, or -1.
func (k *keyedRows) first(key []byte) (_ int, err error) {
	if k.onDisk == nil {
		switch number := k.keys.find(key); {
		case number < 0:
			return -1, nil
		case k.heads == nil:
			return k.keys.count - 1 - number, nil // the last row's key was added first
		default:
			return int(k.heads[number]), nil
		}
	}
	short := string(key[:min(len(key), maxFirstKeyBytes)])
	start, end := 0, k.count()
	if before := sort.SearchStrings(k.firstKeys, short) - 1; before >= 0 {
		start = k.firstRows[before]
	}
	if after := sort.Search(len(k.firstKeys), func(i int) bool { return k.firstKeys[i] > short }); after < len(k.firstKeys) {
		end = k.firstRows[after]
	}
	i := start + sort.Search(end-start, func(i int) bool {
		row, failed := k.cursor.at(start + i)
		if failed != nil {
			err = failed
		}
		return err != nil || row[len(row)-1].Text() >= string(key)
	})
	if err != nil {
		return -1, err
	}
	return k.ifKeyIs(i, key)
}

// following returns the position of the next row with the key that row i has, or -1.
func (k *keyedRows) following(i int, key []byte) (int, error) {
	switch {
	case k.onDisk != nil:
		return k.ifKeyIs(i+1, key)
	case k.next == nil:
		return -1, nil
	}
	return int(k.next[i]), nil
}

func (k *keyedRows) ifKeyIs(i int, key []byte) (int, error) {
	if i == k.count() {
		return -1, nil
	}
	row, err := k.cursor.at(i)
	if err != nil || row[len(row)-1].Text() != string(key) {
		return -1, err
	}
	return i, nil
}

// close does nothing to a nil table.
func (k *keyedRows) close() {
	if k != nil {
		k.sorter.close()
		k.onDisk.Close()
	}
}
