package version

// Cluster is a cluster version. Each one names a change of a stored format or of the
// protocol between nodes, and includes all the changes before it.
type Cluster int

// To declare a change, add a constant just above end, and its entry in features. The
// numbers are stored, so those of a published release are never reordered or removed.
const (
	// Initial is everything in release 0.1.0.
	Initial Cluster = iota + 1
	// StoredSettings keeps the cluster's retention, and read-only modes, in the system database.
	StoredSettings
	// Quarantine lets a checkpoint go around a corrupt page, and record the subtree that it set aside.
	Quarantine
	// Suspension adds the peer service by which nodes report suspect statements. It stores nothing.
	Suspension
	// OwnPlanner evaluates expressions without go-mysql-server's planner, and lets a schema use what release 0.1.0 cannot read.
	OwnPlanner
	// PipelinedHotRows adds a session variable, and a database's stored setting, of that name.
	PipelinedHotRows
	// Shedding adds the variable varve_shed_hot_rows to the sessions that nodes forward. It stores nothing.
	Shedding
	// ResultSets lets the reply to a forwarded CALL have several result sets. It stores nothing.
	ResultSets
	// TypedJSON stores, after the text of a JSON document, which of its scalars are dates, decimals and the like.
	TypedJSON
	// BufferedBlobs lets a delta page refer to a blob that its key's leaf refers to as well.
	BufferedBlobs
	// Activity adds the peer service by which nodes report their statements, lock waits and jobs. It stores nothing.
	Activity
	// Mirrors stores twice the packs of the ledger, of the quarantine and of the system database.
	Mirrors
	// LongJobs lets a checkpoint ingest pages that were never in the log, and a manifest hold a checkpoint for a job.
	LongJobs
	// SharedLog lets a node's quiet databases write to one log, and their manifests say so.
	SharedLog
	// StandbyPositions adds the peer service by which an owner tells its standby how far it has got. It stores nothing.
	StandbyPositions
	// HeatMapRows lets a heat map name single rows and filters.
	HeatMapRows
	// KeptLocks adds the variable varve_keep_locks_during_uploads to the sessions that nodes forward. It stores nothing.
	KeptLocks
	// PreparedDatabases sends, with a prepared statement, the database that it was prepared in. It stores nothing.
	PreparedDatabases
	// MemoryWaits lets a node tell an owner that a session is waiting for memory, and the owner refuse a request unread. It stores nothing.
	MemoryWaits
	// AccountIdentities gives each account an ID, in a field that earlier builds keep, and adds it to the sessions that nodes forward.
	AccountIdentities
	// DurableReads gives varve_durable_reads a third value, AUTO, in the sessions that nodes forward. It stores nothing.
	DurableReads
	// ConfinedImports adds the variables varve_import_into, varve_import_from and varve_import_step to the sessions that nodes forward. It stores nothing.
	ConfinedImports
	// Latin1Statements has a node convert the statements of a latin1 client to UTF-8 before it forwards them. It stores nothing.
	Latin1Statements
	// DefinersGrants stores, with a view or a trigger, the name that its database had when it was made.
	DefinersGrants
	// CorrectedValues changes the answers of a few expressions: see expr.Corrected, and expr.Env.ForIndex.
	CorrectedValues
	// GlobalLocks adds, to the sessions that nodes forward, the named locks that were taken with no current database. It stores nothing.
	GlobalLocks
	// CatalogReads adds, to the sessions that nodes forward, the schemas that a transaction has seen before using any rows. It stores nothing.
	CatalogReads
	// StoredCollations stores, with a view, a trigger or a procedure, the collations that it was made under.
	StoredCollations
	// MaintenanceCommits has a node that forwards ANALYZE, OPTIMIZE or FLUSH know that it commits. It stores nothing.
	MaintenanceCommits
	// WholeStrings lets an index's keys have the weights of whole strings, with expansions and ignored characters.
	WholeStrings
	// StayEnds has each segment of a shared log say how far each member's records go.
	StayEnds
	// Pings has both ends of a multiplexed connection send pings on it, and expect them. It stores nothing.
	Pings
	// HandoverGrace lets a release manifest ask the next owner to wait before it grants locks, in a field that earlier builds only clear.
	HandoverGrace
	// ClientCapabilities adds, to the sessions that nodes forward, how the client reads results. Earlier builds ignore that. It stores nothing.
	ClientCapabilities
	// Summaries has each segment of a shared log say twice more, under checksums of their own, how far each member's records go.
	Summaries
	// StoreWitness adds the peer service by which a node that the store fails asks whether it works for another. It stores nothing.
	StoreWitness
	// PatientMoves adds the peer service by which a move waits for long statements, and the heartbeat of a relay that is stopping. It stores nothing.
	PatientMoves
	// PinnedLocks adds the peer service by which a commit keeps its session's named locks from passing on. It stores nothing.
	PinnedLocks
	// PreparedCollations adds, to a prepared statement that nodes forward, the collation that it was prepared under. It stores nothing.
	PreparedCollations
	// CrashEvidence lets a record of a death say that a crash report named the statement, in a field that earlier builds ignore. It stores nothing.
	CrashEvidence
	// StrippedRows removes the fields of dropped columns from rows, and stores how far that has got.
	StrippedRows
	// LentLocks lets a forwarded session say that its client's node keeps named locks of a database, for its commits to pin. It stores nothing.
	LentLocks
	// MovedStatements has the reply to a forwarded statement say that a handover cut it short. It stores nothing.
	MovedStatements
	// PatientRelays adds the peer service by which a relay that is stopping waits for the requests that pass through it. It stores nothing.
	PatientRelays
	// AbandonedLinks adds the peer service that kills a forwarded session whose link has been lost, and gives each link an ID. It stores nothing.
	AbandonedLinks
	// Doubts lets a manifest list periods in which commits may be dated too early.
	Doubts
	// CorrectedBytes changes the answers of a few more expressions: see expr.CorrectedAgain.
	CorrectedBytes
	// ConditionCounts lets a forwarded request carry @@warning_count and @@error_count. It stores nothing.
	ConditionCounts
	// CorrectedConversions changes how a few of a table's expressions collate or convert a value: see expr.CorrectedFrom and expr.ConvertsAnew.
	CorrectedConversions
	// CountedPrefixes lets a unique index on a prefix of Unicode text have a twin, whose keys hold exactly that many characters.
	CountedPrefixes
	// WarningTallies lets one entry of a reply stand for all the warnings that were not kept. It stores nothing.
	WarningTallies
	// PlainNumbers leaves the zeros out of a generated CHAR or VARCHAR that is just a ZEROFILL column,
	// and corrects the digits that generated text is given by a floating-point number: see expr.SpellsAnew.
	PlainNumbers
	// LostPages lets a manifest list the corrupt pages that a restore should make anew.
	LostPages
	// LateSyntax lets a forwarded statement or a stored routine have the syntax of parse.Statement.HasLateSyntax.
	LateSyntax
	// DecodedLiterals has a table's expressions take a literal of bytes for text in the set of the column beside it: see expr.Builder.KeepsBytes.
	DecodedLiterals
	// StoreContests adds the peer service by which a node that is joining tells the cluster's store from a copy of it. It stores nothing.
	StoreContests

	// Release030 is every stored format and message that release 0.3.0 adds.
	Release030

	end
)

var features = [end]Feature{
	Initial:          {Release: "0.1.0", Summary: "the first formats"},
	StoredSettings:   {Release: "0.2.0", Summary: "a stored default retention, and read-only databases and clusters"},
	Quarantine:       {Release: "0.2.0", Summary: "checkpoints that go on when a page is corrupt"},
	Suspension:       {Release: "0.2.0", Summary: "suspension of accounts whose statements end nodes (already in force)"},
	OwnPlanner:       {Release: "0.2.0", Summary: "expressions computed by the new planner, invisible columns, and new syntax in views and routines", ChangesExpressions: true},
	PipelinedHotRows: {Release: "0.2.0", Summary: "a database's own setting for pipelining hot rows"},
	Shedding:         {Release: "0.2.0", Summary: "load shedding at hot rows (already in force)"},
	ResultSets:       {Release: "0.2.0", Summary: "procedures that return several result sets (already in force)"},
	TypedJSON:        {Release: "0.2.0", Summary: "JSON documents that keep the SQL types of their scalars"},
	BufferedBlobs:    {Release: "0.2.0", Summary: "cheaper updates of rows that have large values"},
	Activity:         {Release: "0.2.0", Summary: "statistics of statements across the cluster (already in force)"},
	Mirrors:          {Release: "0.2.0", Summary: "second copies of the pages that checkpoints cannot do without"},
	LongJobs:         {Release: "0.2.0", Summary: "index builds, rewrites and imports that write pages directly, and can be resumed"},
	SharedLog:        {Release: "0.2.0", Summary: "one log for a node's quiet databases"},
	StandbyPositions: {Release: "0.2.0", Summary: "standbys that keep up when listings lag (already in force)"},
	HeatMapRows:      {Release: "0.2.0", Summary: "warming a cache with rows instead of whole pages"},
	KeptLocks:        {Release: "0.2.0", Summary: "sessions that keep their locks during uploads (already in force)"},

	PreparedDatabases: {Release: "0.2.0", Summary: "prepared statements that keep their database (already in force)"},
	MemoryWaits:       {Release: "0.2.0", Summary: "forwarded transactions that give way while they wait for memory (already in force)"},
	AccountIdentities: {Release: "0.2.0", Summary: "accounts that are told from earlier ones of the same name (already in force)"},
	DurableReads:      {Release: "0.2.0", Summary: "replies that wait until what they show is durable (already in force)"},
	ConfinedImports:   {Release: "0.2.0", Summary: "imports that are confined to their staging database (already in force)"},
	Latin1Statements:  {Release: "0.2.0", Summary: "statements in latin1 (already in force)"},
	DefinersGrants:    {Release: "0.2.0", Summary: "new views and triggers that stop when their definer is dropped, or loses every privilege"},
	CorrectedValues:   {Release: "0.2.0", Summary: "indexes that are the same in every time zone, and other corrected computed values (already in force)", ChangesExpressions: true},
	GlobalLocks:       {Release: "0.2.0", Summary: "named locks that need no current database (already in force)"},
	CatalogReads:      {Release: "0.2.0", Summary: "forwarded transactions whose reads of the catalog are validated (already in force)"},
	StoredCollations:  {Release: "0.2.0", Summary: "new views, triggers and procedures that keep the collations that they were made under"},

	MaintenanceCommits: {Release: "0.2.0", Summary: "ANALYZE, OPTIMIZE and FLUSH that commit the open transaction (already in force)"},
	WholeStrings:       {Release: "0.2.0", Summary: "indexes whose keys follow the Unicode collations in full"},
	StayEnds:           {Release: "0.2.0", Summary: "shared logs in which a lost segment shuts only the databases that had commits in it"},
	Pings:              {Release: "0.2.0", Summary: "forwarding connections that are closed when they fall silent (already in force)"},
	HandoverGrace:      {Release: "0.2.0", Summary: "locks that stay exclusive across a planned move (already in force)"},
	ClientCapabilities: {Release: "0.2.0", Summary: "forwarded calls that respect how their client reads results (already in force)"},
	Summaries:          {Release: "0.2.0", Summary: "shared logs in which a corrupt last segment shuts only the databases that had commits in it"},
	StoreWitness:       {Release: "0.2.0", Summary: "nodes that fail /readyz when they alone have lost the store (already in force)"},
	PatientMoves:       {Release: "0.2.0", Summary: "planned moves that wait for long statements (already in force)"},
	PinnedLocks:        {Release: "0.2.0", Summary: "commits that cannot outlast their named locks (already in force)"},
	PreparedCollations: {Release: "0.2.0", Summary: "prepared statements that keep their collation (already in force)"},
	CrashEvidence:      {Release: "0.2.0", Summary: "suspension that ignores kills from outside (already in force)"},
	StrippedRows:       {Release: "0.2.0", Summary: "removal of dropped columns' values, which reads each table that has lost a column and writes its old rows again"},
	LentLocks:          {Release: "0.2.0", Summary: "writes under a named lock of a database on another node (already in force)"},
	MovedStatements:    {Release: "0.2.0", Summary: "long statements that outlast several planned moves (already in force)"},
	PatientRelays:      {Release: "0.2.0", Summary: "relays that wait for long statements when they stop (already in force)"},
	AbandonedLinks:     {Release: "0.2.0", Summary: "lost writes that cannot commit under a later grant of a named lock (already in force)"},
	Doubts:             {Release: "0.2.0", Summary: "restores that refuse a moment at which a frozen machine may have misdated commits"},
	CorrectedBytes:     {Release: "0.2.0", Summary: "bytes that are read as latin1 text, and other corrected computed values (already in force)", ChangesExpressions: true},
	ConditionCounts:    {Release: "0.2.0", Summary: "forwarded statements that read @@warning_count or @@error_count (already in force)"},

	CorrectedConversions: {Release: "0.2.0", Summary: "computed values that are compared and converted as in a query (already in force)", ChangesExpressions: true},
	CountedPrefixes:      {Release: "0.2.0", Summary: "unique indexes in which a combining accent counts towards a prefix"},
	WarningTallies:       {Release: "0.2.0", Summary: "counts of over 1,024 warnings from forwarded queries (already in force)"},
	PlainNumbers:         {Release: "0.2.0", Summary: "corrected digits in generated text that is just a ZEROFILL column or a floating-point number (already in force)", ChangesExpressions: true},

	LostPages:  {Release: "0.2.0", Summary: "restores that avoid a corrupt page which was met before a rename, a move or a restart"},
	LateSyntax: {Release: "0.2.0", Summary: "triggers and procedures that declare a variable BINARY or ASCII, or have INTO just before a locking clause"},

	DecodedLiterals: {Release: "0.2.0", Summary: "computed values that read a literal of bytes in the character set of a column (already in force)", ChangesExpressions: true},

	StoreContests: {Release: "0.2.0", Summary: "refusal of a node whose store is a copy of the cluster's (already in force)"},

	Release030: {Release: "0.3.0", Summary: "the formats and messages of release 0.3.0", ChangesExpressions: true},
}

const (
	// Oldest is that of the oldest store that opens, for ever. The system database keeps its formats.
	Oldest = Initial
	// OldestServed is the previous release's last. A store below it is migrated first, and a node that lacks it is
	// no peer. So no client is served below it, and neither SQL nor a message needs a gate for anything older.
	OldestServed = StoreContests
	// Latest is this build's.
	Latest = end - 1
)

// Feature describes what one cluster version adds.
type Feature struct {
	Release string // the first that has it
	Summary string // for "varve upgrade" to list
	// ChangesExpressions means that some SQL expression may answer differently than
	// before, so values that were computed and stored must be computed again.
	ChangesExpressions bool
}

// Feature describes c, which must be at most Latest.
func (c Cluster) Feature() Feature { return features[c] }

// Expressions returns the expression version that tables are stamped with at cluster
// version c, when they store generated columns or have indexes on expressions.
func (c Cluster) Expressions() int {
	expressions := 1
	for _, f := range features[Initial : c+1] {
		if f.ChangesExpressions {
			expressions++
		}
	}
	return expressions
}
