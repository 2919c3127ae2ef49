// Package layout names the objects of a database:
//
//	DB/manifest/COUNTDOWN            newest first, so one short listing finds it
//	DB/log/EPOCH/SLOT                a segment or a seal
//	DB/archive/EPOCH-NUMBER
//	DB/heat/EPOCH-NUMBER[.bundle]
//	DB/pack/SHARD/EPOCH-NUMBER[.mirror]
//	DB/blob/SHARD/EPOCH-NUMBER.CHUNK
//	notes/DB/EPOCH-...               what a former owner has learnt of its commits' times
//
// and those of a log that several databases share:
//
//	shared/LOG/manifest/COUNTDOWN
//	shared/LOG/slot/SLOT             in the log stores, if it is a quick log
//	shared/LOG/tail/SLOT             the end of a quick log, in the main store
//	shared/index/LOG                 exists while the log may have segments
//
// Numbers are fixed-width hex, so names sort as the numbers do. Stores throttle
// by prefix: the random DB spreads databases, and SHARD spreads the two kinds
// of object that one database can request thousands of times a second.
package layout

import (
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/base"
)

const shards = 64

// ManifestPrefix is the prefix of all of a database's manifests.
func ManifestPrefix(db base.DatabaseID) string { return db.String() + "/manifest/" }

// Manifest names the manifest with the given number.
func Manifest(db base.DatabaseID, number uint64) string {
	return fmt.Sprintf("%s%016x", ManifestPrefix(db), ^number)
}

// ParseManifest is the inverse of Manifest.
func ParseManifest(db base.DatabaseID, name string) (number uint64, ok bool) {
	countdown, err := strconv.ParseUint(strings.TrimPrefix(name, ManifestPrefix(db)), 16, 64)
	return ^countdown, err == nil && name == Manifest(db, ^countdown)
}

// LogPrefix is the prefix of the slots of all of a database's epochs.
func LogPrefix(db base.DatabaseID) string { return db.String() + "/log/" }

// EpochPrefix is the prefix of one epoch's slots.
func EpochPrefix(db base.DatabaseID, epoch base.Epoch) string {
	if epoch == SharedEpoch {
		return sharedLogPrefix(db) + "slot/"
	}
	return fmt.Sprintf("%s%08x/", LogPrefix(db), epoch)
}

// Slot names a slot of the log.
func Slot(db base.DatabaseID, epoch base.Epoch, slot base.Slot) string {
	return fmt.Sprintf("%s%016x", EpochPrefix(db, epoch), slot)
}

// ParseSlot is the inverse of Slot.
func ParseSlot(db base.DatabaseID, name string) (epoch base.Epoch, slot base.Slot, ok bool) {
	if number, shared := strings.CutPrefix(name, EpochPrefix(db, SharedEpoch)); shared {
		_, err := fmt.Sscanf(number, "%x", &slot)
		return SharedEpoch, slot, err == nil && name == Slot(db, SharedEpoch, slot)
	}
	_, err := fmt.Sscanf(strings.TrimPrefix(name, LogPrefix(db)), "%x/%x", &epoch, &slot)
	return epoch, slot, err == nil && name == Slot(db, epoch, slot)
}

// NotePrefix is the prefix of the notes on a database's commit times. They are outside its own prefix, which only its owner may add to.
func NotePrefix(db base.DatabaseID) string { return "notes/" + db.String() + "/" }

// HeatPrefix is the prefix of a database's heat maps and bundles. Branches never share one.
func HeatPrefix(db base.DatabaseID) string { return db.String() + "/heat/" }

// Heat names a heat map.
func Heat(db base.DatabaseID, id base.ObjectID) string {
	return fmt.Sprintf("%s%08x-%012x", HeatPrefix(db), id.Epoch, id.Number)
}

// Bundle names a bundle. It sorts before the heat maps that list it.
func Bundle(db base.DatabaseID, id base.ObjectID) string { return Heat(db, id) + BundleSuffix }

// BundleSuffix tells a bundle's name from a heat map's.
const BundleSuffix = ".bundle"

// Ancestor is a database that another was branched or restored from.
type Ancestor struct {
	DB base.DatabaseID `json:"db"`
	// Through is the last epoch whose objects belong to this ancestor.
	Through base.Epoch `json:"through"`
}

// Lineage names the objects that a database can refer to: its own, and those
// that it shares with its ancestors.
type Lineage struct {
	DB        base.DatabaseID `json:"db"`
	Ancestors []Ancestor      `json:"ancestors,omitempty"` // oldest first
}

// Owner returns the database under whose prefix an object is stored. No other
// may delete it.
func (l Lineage) Owner(id base.ObjectID) base.DatabaseID {
	for _, a := range l.Ancestors {
		if id.Epoch <= a.Through {
			return a.DB
		}
	}
	return l.DB
}

// Inherited returns the last epoch whose objects are an ancestor's, or zero.
func (l Lineage) Inherited() base.Epoch {
	if len(l.Ancestors) == 0 {
		return 0
	}
	return l.Ancestors[len(l.Ancestors)-1].Through
}

// Archive names an archive of the log.
func (l Lineage) Archive(id base.ObjectID) string {
	return fmt.Sprintf("%s/archive/%08x-%012x", l.Owner(id), id.Epoch, id.Number)
}

// Pack names a pack of pages.
func (l Lineage) Pack(id base.ObjectID) string {
	return fmt.Sprintf("%s/pack/%02x/%08x-%012x", l.Owner(id), id.Number%shards, id.Epoch, id.Number)
}

// MirrorSuffix follows a pack's name in that of its second copy, so a listing has the two side by side.
const MirrorSuffix = ".mirror"

// Mirror names the second copy of a pack. Few packs have one.
func (l Lineage) Mirror(id base.ObjectID) string { return l.Pack(id) + MirrorSuffix }

// Chunk names one chunk of a blob.
func (l Lineage) Chunk(id base.ObjectID, chunk int) string {
	shard := (id.Number + uint64(chunk)) % shards
	return fmt.Sprintf("%s/blob/%02x/%08x-%012x.%04x", l.Owner(id), shard, id.Epoch, id.Number, chunk)
}

// SharedPrefixes are the prefixes of a database's archives, packs and chunks:
// the objects that its ledger accounts for, and that its branches may share.
func SharedPrefixes(db base.DatabaseID) []string {
	return []string{db.String() + "/archive/", db.String() + "/pack/", db.String() + "/blob/"}
}

// Shards divides one of the SharedPrefixes into those whose names are in order of ID.
func Shards(prefix string) (prefixes []string) {
	if path.Base(prefix) == "archive" {
		return []string{prefix}
	}
	for shard := range shards {
		prefixes = append(prefixes, fmt.Sprintf("%s%02x/", prefix, shard))
	}
	return prefixes
}

// ParseShared returns the ID in the name of an archive, pack, mirror or chunk of db's own.
func ParseShared(db base.DatabaseID, name string) (id base.ObjectID, ok bool) {
	file, suffix, _ := strings.Cut(path.Base(name), ".")
	if _, err := fmt.Sscanf(file, "%x-%x", &id.Epoch, &id.Number); err != nil {
		return id, false
	}
	chunk, _ := strconv.ParseUint(suffix, 16, 31)
	l := Lineage{DB: db}
	return id, name == l.Archive(id) || name == l.Pack(id) || name == l.Mirror(id) || name == l.Chunk(id, int(chunk))
}
