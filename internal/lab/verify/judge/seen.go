package judge

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/lab/verify/record"
)

// checkSeen checks all that was read besides lists.
func (j *judge) checkSeen() {
	checksums := map[record.ID]uint32{}
	for at, op := range j.each {
		if op.Seen == nil || !j.answerable(at) {
			continue
		}
		if total := op.Seen.Total; total != nil && *total != 0 {
			j.breach(balancedBooks, "%s found a book out by %d", op, *total)
		}
		if op.Seen.Indexed != op.Seen.Scanned {
			j.breach(indexesAgree, "%s counted %d rows by the index, and %d without", op, op.Seen.Indexed, op.Seen.Scanned)
		}
		j.checkImages(op, checksums)
		if op.Seen.Balances != nil {
			j.checkBalances(op, j.checkCopy(op))
		}
	}
}

// checkImages wants, for each image's list that was read, one image: the last writer's.
func (j *judge) checkImages(op *record.Op, checksums map[record.ID]uint32) {
	var want []record.Image
	for _, read := range op.Reads {
		if read.Key >= 0 || read.Len == 0 {
			continue
		}
		if _, known := checksums[read.Last]; !known {
			checksums[read.Last] = crc32.ChecksumIEEE(record.ImageOf(read.Last))
		}
		want = append(want, record.Image{Key: read.Key, Writer: read.Last, Checksum: checksums[read.Last]})
	}
	got := slices.SortedFunc(slices.Values(op.Seen.Images), func(a, b record.Image) int { return int(a.Key - b.Key) })
	if !slices.Equal(got, want) {
		j.breach(intactImages, "%s got the images %v, not %v", op, got, want)
	}
	j.Images += len(got)
}

// checkCopy wants the lists of a copy to hold the commits up to its instant, and no
// others. For commits whose time is not known, it returns whether the copy has them.
func (j *judge) checkCopy(op *record.Op) (has map[place]bool) {
	has = map[place]bool{}
	for _, read := range op.Reads {
		l := j.list(read.Key)
		if !l.holds(read) {
			continue // and checkReads has said so
		}
		for i, at := range l.writers {
			if at == nowhere {
				continue
			}
			writer, present := &j.Ops[at], i < int(read.Len)
			j.checkCopyByClients(op, writer, present)
			if writer.Stamp == 0 {
				has[at] = present
			} else if present != (writer.Stamp <= op.Seen.Until) {
				j.breach(exactRestore, "%s to %v: %s, committed at %v, is in list %d: %t", op, op.Seen.Until, writer, writer.Stamp, read.Key, present)
			}
		}
	}
	return has
}

// checkBalances wants each account to be the sum of the transfers up to an instant.
func (j *judge) checkBalances(op *record.Op, has map[place]bool) {
	want, unsure := make([]int64, len(op.Seen.Balances)), map[int64]bool{}
	past := j.firstEndAfter(op.Seen.Until)
	for at, writer := range j.each {
		t := writer.Transfer
		if t == nil || !j.applied[at] {
			continue
		}
		counts, known := has[at]
		switch {
		case writer.Stamp != 0 || op.Kind == record.Final:
			counts = writer.Stamp <= op.Seen.Until
		case !known && writer.Start < past: // it has no time, and its list was not read
			unsure[t.From], unsure[t.To] = true, true
		}
		if counts {
			want[t.From] -= t.Amount
			want[t.To] += t.Amount
		}
	}
	rule, total := exactRestore, int64(0)
	if op.Kind == record.Final {
		rule = balancedBooks
	}
	for account, balance := range op.Seen.Balances {
		total += balance
		if balance != want[account] && !unsure[int64(account)] {
			j.breach(rule, "%s: account %d has %d, but its transfers come to %d", op, account, balance, want[account])
		}
	}
	if total != 0 {
		j.breach(balancedBooks, "%s found the books out by %d", op, total)
	}
	j.Balances += len(want) - len(unsure)
}

// firstEndAfter returns when a commit later than until was first acknowledged.
// Whatever starts after that is later too.
func (j *judge) firstEndAfter(until record.Stamp) time.Duration {
	first := time.Duration(math.MaxInt64)
	for _, op := range j.each {
		if op.Stamp > until {
			first = min(first, op.End)
		}
	}
	return first
}
