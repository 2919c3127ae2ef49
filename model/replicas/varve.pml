/* One read on a replica (internal/engine/db/stream.go and replica.go).
 *
 * The log, the lease and the dates are taken as the other models prove them. Commits become durable, and due, in order.
 * A successor inherits all that is durable, and serves only once the old owner can no longer confirm its lease.
 * It gives the next number to a commit of its own. The replica may go on listening to the old owner for any time. */

#define min(a, b) (a < b -> a : b)
#define max(a, b) (a > b -> a : b)

/* Each has one entry for the first owner, and one for its successor. */
byte appended[2], durable[2], due[2], checkpoint[2];
#define visible(o) min(durable[o], due[o])
bit writer;
byte inherited = COMMITS; /* the last commit that both owners mean by its number */

byte commitOf[CHECKPOINTS + 1];
byte ingested; /* the checkpoint that has an index's pages. Every later commit relies on them. */
byte collected; /* the checkpoints before this one are gone */

bit source; /* the owner that the replica listens to */
byte held, tree;
bool fromFirst; /* its log has a commit of the first owner's that is not durable */
bool holding = true; /* its source holds what it may be reading */

mtype = { NONE, SENT, HEARD, ANSWERED };
mtype question = NONE;
byte index, indexIngested;
bool arrived, shares, reading;
byte mustShow, readTree;

/* The promises. */
bool kept = true;    /* what is shown is in the store */
bool timely = true;  /* nothing is shown before its date */
bool current = true; /* the read misses no commit whose date had come when it arrived */
bool whole = true;   /* it has the pages that its commit relies on */
bool spared = true;  /* they are not collected while its source is the writer */
bool unreached = true;

#ifdef EXPECTED
#define check assert(EXPECTED)
#else
#define check assert(kept && timely && current && whole && spared)
#endif

#define needed (reading -> readTree : tree)

active proctype owners() {
	do
	:: atomic { appended[writer] < COMMITS -> appended[writer]++ }
	:: atomic { durable[writer] < appended[writer] -> durable[writer]++ }
	:: atomic { due[writer] < appended[writer] -> due[writer]++ }
	:: atomic { checkpoint[writer] < CHECKPOINTS ->
		checkpoint[writer]++;
		commitOf[checkpoint[writer]] = visible(writer);
		if
		:: ingested == 0 && visible(writer) == appended[writer] -> ingested = checkpoint[writer]
		:: skip
		fi }
#ifdef BUG_NO_HOLD
	:: atomic { collected = checkpoint[writer] }
#else
	:: atomic { collected = max(collected, (holding && source == writer -> needed : checkpoint[writer])) }
#endif
	:: atomic { writer == 0 ->
		writer = 1; inherited = durable[0];
		appended[1] = inherited; durable[1] = inherited; due[1] = inherited; checkpoint[1] = checkpoint[0];
		fromFirst = (held > inherited); mustShow = min(mustShow, inherited) /* the rest never committed */ }
	:: atomic { question == SENT ->
#ifdef BUG_INDEX_IS_VISIBLE
		index = visible(source);
#else
		index = due[source];
#endif
		question = HEARD }
#ifdef BUG_NO_LEASE
	:: atomic { question == HEARD && index <= visible(source) ->
#else
	:: atomic { question == HEARD && index <= visible(source) && source == writer ->
#endif
		index = max(index, commitOf[checkpoint[source]]);
		indexIngested = (ingested <= checkpoint[source] -> ingested : 0);
		question = ANSWERED }
	od
}

active proctype replica() {
	byte shown;
	do
#ifdef BUG_STREAM_APPENDED
	:: atomic { held < appended[source] -> held++ }
#else
	:: atomic { held < durable[source] -> held++ }
#endif
	:: atomic { tree < checkpoint[source] -> tree = checkpoint[source]; held = max(held, commitOf[tree]) }
	:: atomic { source < writer -> source = 1; holding = false; question = NONE; shares = false }
	:: atomic { !holding && collected <= needed -> holding = true }
	:: atomic { question == NONE -> question = SENT; shares = arrived } /* perhaps for other reads */
	:: atomic { !arrived ->
#ifdef BUG_SHARE_OLD_QUESTION
		shares = true;
#endif
		arrived = true; mustShow = due[writer] }
	:: atomic { question == ANSWERED && !shares -> question = NONE }
#ifdef BUG_IGNORE_INGESTION
	:: atomic { question == ANSWERED && shares && !reading && commitOf[tree] <= index && index <= held ->
#else
	:: atomic { question == ANSWERED && shares && !reading && commitOf[tree] <= index && index <= held && indexIngested <= tree ->
#endif
#ifdef BUG_READ_ALL_HELD
		shown = held;
#else
		shown = index;
#endif
		reading = true; readTree = tree;
		kept = (shown <= durable[writer] && !(fromFirst && shown > inherited));
		timely = (shown <= due[writer]);
		current = (shown >= mustShow);
		whole = (ingested <= tree || shown <= commitOf[ingested]);
		check }
	:: atomic { reading -> /* it fetches a page. If that is gone, the read fails, and shows nothing. */
		spared = (collected <= readTree || !holding || source != writer);
#ifdef REACH
#define Lingering (shown > 0 && readTree < checkpoint[source] && commitOf[checkpoint[source]] < shown)
#define AfterTakeover (source == 1 && shown > inherited)
#define Collected (collected > readTree)
		unreached = !REACH;
#endif
		check }
	od
}
