package layout

import (
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/varvedb/varve/internal/base"
)

// SharedEpoch is the one epoch of a shared log. A database counts its epochs from 1, so
// given this and a log's ID, EpochPrefix and Slot name the slots of that shared log.
const SharedEpoch base.Epoch = 0

// SharedLogs is the prefix of all that belongs to shared logs, and LogIndex that of their index.
const (
	SharedLogs = "shared/"
	LogIndex   = SharedLogs + "index/"
)

func sharedLogPrefix(log base.DatabaseID) string { return SharedLogs + log.String() + "/" }

// LogIndexEntry names the object by which a listing finds a shared log.
func LogIndexEntry(log base.DatabaseID) string { return LogIndex + log.String() }

// LogDigest names the copy of an ended shared log's parts.
func LogDigest(log base.DatabaseID) string { return sharedLogPrefix(log) + "digest" }

// LogTailPrefix is the prefix of a quick log's tails. Successors that find different ends each write one.
func LogTailPrefix(log base.DatabaseID) string { return sharedLogPrefix(log) + "tail/" }

// LogTail names the main store's copy of a quick log's parts, from its floor to the given slot.
func LogTail(log base.DatabaseID, last base.Slot) string {
	return fmt.Sprintf("%s%016x", LogTailPrefix(log), last)
}

// LogManifestPrefix is the prefix of all of a shared log's manifests.
func LogManifestPrefix(log base.DatabaseID) string { return sharedLogPrefix(log) + "manifest/" }

// LogManifest names a shared log's manifest with the given number.
func LogManifest(log base.DatabaseID, number uint64) string {
	return fmt.Sprintf("%s%016x", LogManifestPrefix(log), ^number)
}

// ParseLogManifest is the inverse of LogManifest.
func ParseLogManifest(log base.DatabaseID, name string) (number uint64, ok bool) {
	countdown, err := strconv.ParseUint(path.Base(name), 16, 64)
	return ^countdown, err == nil && name == LogManifest(log, ^countdown)
}

// ParseSharedLog returns the shared log that a slot, a manifest, a digest, a tail or an index entry belongs to.
func ParseSharedLog(name string) (log base.DatabaseID, ok bool) {
	rest, ok := strings.CutPrefix(name, LogIndex)
	if !ok {
		rest, ok = strings.CutPrefix(name, SharedLogs)
	}
	id, _, _ := strings.Cut(rest, "/")
	err := log.UnmarshalText([]byte(id))
	return log, ok && err == nil && id == log.String()
}
