package version

// Cluster is a cluster version. Each includes all those before it.
type Cluster int

// A release has one cluster version, for all its new stored formats and messages. The numbers are stored, and never change.
const (
	// Initial is release 0.1.0.
	Initial Cluster = 1
	// Release020 is the last of the 55 that release 0.2.0 added.
	Release020 Cluster = 56
	// Release030 is every stored format and message that release 0.3.0 added.
	Release030 Cluster = 57
	// Release040 is every stored format and message that release 0.4.0 added.
	Release040 Cluster = 58
	// Release050 is every stored format and message that release 0.5.0 adds.
	Release050 Cluster = 59
)

const (
	// Oldest is that of the oldest store that opens, for ever. The system database keeps its formats.
	Oldest = Initial
	// OldestServed is that of the oldest store at which clients are served. One below it is
	// migrated first, so SQL needs no gate for anything older.
	OldestServed = Release020
	// Previous is the previous release's. A node that lacks it is no peer, so a message needs no gate for it.
	Previous = Release040
	// Latest is this build's.
	Latest = Release050
)

// Changes is what finalising Latest turns on, for "varve upgrade" to list.
const Changes = "the stored formats and messages of release " + Release + ": see CHANGELOG.md"

// These formats of release 0.2.0 keep their names because the ones before them are still
// written: to the system database, and by tests, which must come by old data in order to read it.
const (
	// Quarantine lets a checkpoint go around a corrupt page, and record the subtree that it set aside.
	Quarantine Cluster = 3
	// BufferedBlobs lets a delta page refer to a blob that its key's leaf refers to as well.
	BufferedBlobs Cluster = 10
	// Mirrors stores twice the packs of the ledger, of the quarantine and of the system database.
	Mirrors Cluster = 12
	// LongJobs lets a checkpoint ingest pages that were never in the log, and a manifest hold a checkpoint for a job.
	LongJobs Cluster = 13
	// SharedLog lets a node's quiet databases write to one log, and their manifests say so.
	SharedLog Cluster = 14
	// HeatMapRows lets a heat map name single rows and filters.
	HeatMapRows Cluster = 16
	// WholeStrings lets an index's keys have the weights of whole strings, with expansions and ignored characters.
	WholeStrings Cluster = 30
	// StayEnds has each segment of a shared log say how far each member's records go.
	StayEnds Cluster = 31
	// Summaries has each such segment say that twice more, under checksums of their own.
	Summaries Cluster = 35
	// Doubts lets a manifest list periods in which commits may be dated too early.
	Doubts Cluster = 46
	// CountedPrefixes lets a unique index on a prefix of Unicode text have a twin, whose keys hold exactly that many characters.
	CountedPrefixes Cluster = 50
	// LostPages lets a manifest list the corrupt pages that a restore should make anew.
	LostPages Cluster = 53
)
