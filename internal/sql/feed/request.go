package feed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/sql/binlog"
)

// Request is where a client wants to begin.
type Request struct {
	byGTID      bool
	file        string
	offset      uint64
	gtids       map[binlog.Source][]interval // that it has
	nonBlocking bool                         // it wants only the commits that there are already

	// The client says these beforehand, in user variables.
	heartbeat time.Duration
	checksum  string

	// HangUp closes the client's connection. Its session sets it.
	HangUp func()
}

// interval is the commits from first, up to but not including end.
type interval struct{ first, end base.Seq }

var errMalformed = errFatal.New("The request for the binary log is malformed")

// isNonBlocking follows MySQL, to which a client without a server ID is no replica.
func isNonBlocking(flags, serverID []byte) bool {
	return flags[0]&1 != 0 || binary.LittleEndian.Uint32(serverID) == 0
}

// ByPosition parses the arguments of COM_BINLOG_DUMP:
//
//	| offset uint32 | flags uint16 | server ID uint32 | file |
func ByPosition(arguments []byte) (Request, error) {
	if len(arguments) < 10 {
		return Request{}, errMalformed
	}
	return Request{
		offset: uint64(binary.LittleEndian.Uint32(arguments)), nonBlocking: isNonBlocking(arguments[4:], arguments[6:]),
		file: string(bytes.TrimRight(arguments[10:], "\x00")),
	}, nil
}

// ByGTID parses the arguments of COM_BINLOG_DUMP_GTID. As in MySQL, the file and the offset are ignored.
//
//	| flags uint16 | server ID uint32 | length uint32 | file | offset uint64 | length uint32 | count of sources uint64 |
//	| UUID | count of intervals uint64 | first uint64, end uint64 ... | ...
func ByGTID(arguments []byte) (Request, error) {
	if len(arguments) < 10 {
		return Request{}, errMalformed
	}
	req := Request{byGTID: true, nonBlocking: isNonBlocking(arguments, arguments[2:]), gtids: map[binlog.Source][]interval{}}
	r := codec.NewReader(arguments[10:])
	r.Take(int(binary.LittleEndian.Uint32(arguments[6:])) + 8 + 4)
	for sources := r.Uint64(); sources > 0 && r.Err() == nil; sources-- {
		var source binlog.Source
		copy(source[:], r.Take(len(source)))
		for intervals := r.Uint64(); intervals > 0 && r.Err() == nil; intervals-- {
			i := interval{base.Seq(r.Uint64()), base.Seq(r.Uint64())}
			if i.first == 0 || i.end <= i.first {
				return req, errMalformed
			}
			req.gtids[source] = append(req.gtids[source], i)
		}
	}
	if r.Err() != nil {
		return req, errMalformed
	}
	return req, nil
}

// place sets where a dump of its database begins.
func (req Request) place(d *dump, h binlog.History) error {
	d.file, d.resumeAt = binlog.File{History: h}, binlog.FirstOffset
	file, ok := h.ParseFile(req.file)
	last, ofDatabase := h.Last(file.Source)
	switch {
	case req.byGTID:
		return req.placeByGTID(d, h)
	case req.file == "" && req.offset <= binlog.FirstOffset:
		d.sub.Earliest = true
	case !ok || !ofDatabase:
		return errFatal.New("'%.100s' is no file of the feed of '%s', whose names begin with %v", req.file, d.sub.Database.Name, base.DatabaseID(h.Current()))
	case file.After > last:
		return d.errParted()
	default:
		d.file, d.sub.After, d.resumeAt = file, file.After, max(req.offset, binlog.FirstOffset)
	}
	return nil
}

func (req Request) placeByGTID(d *dump, h binlog.History) error {
	for source, intervals := range req.gtids {
		if last, ofDatabase := h.Last(source); !ofDatabase {
			continue
		} else if slices.ContainsFunc(intervals, func(i interval) bool { return i.end-1 > last }) {
			return d.errParted()
		}
		d.has = append(d.has, intervals...)
	}
	if len(d.has) == 0 && len(req.gtids) > 0 {
		return errFatal.New("The reader has GTIDs, but none of '%s', whose UUID is %s; begin from a dump", d.sub.Database.Name, h.Current().UUID())
	}
	slices.SortFunc(d.has, func(a, b interval) int { return cmp.Compare(a.first, b.first) })
	for ; len(d.has) > 0 && d.has[0].first <= d.sub.After+1; d.has = d.has[1:] {
		d.sub.After = max(d.sub.After, d.has[0].end-1)
	}
	return nil
}

func (d *dump) errParted() error {
	return errFatal.New("The reader has commits of '%s' that this store may lack, since it was adopted from an earlier copy; begin again from a dump", d.sub.Database.Name)
}
