/* Commits that are dated ahead (internal/engine/wal/dates.go).
 *
 * The log and its takeover are taken as the other models prove them: commits become durable in order, and a
 * successor inherits a prefix that has all the acknowledged ones. Clocks are right, and time passes in ticks.
 * Each commit may have any lead. Any process may stop for any time between two steps. */

#define LEASE 3
#ifdef BUG_LEAD_OUTLASTS_LEASE
#define MAX_LEAD (LEASE + 1)
#else
#define MAX_LEAD 2
#endif

byte now;
byte date[COMMITS + 1];
byte appended, durable;
byte due;      /* what the owner's timer has found, which may be late */
byte lastSent; /* when the last commit was appended */
bool stopped;

#define min(a, b) (a < b -> a : b)
#ifdef BUG_VISIBLE_ONCE_DURABLE
#define visible durable
#elif defined(BUG_VISIBLE_ONCE_DUE)
#define visible due
#else
#define visible min(durable, due)
#endif

/* The promises. Together they say that each answer is the state that a restore gives for some moment of its request. */
bool kept = true;    /* what is shown is in the store */
bool timely = true;  /* nothing is shown before its date */
bool current = true; /* a reader misses no commit whose date had come when it began */
bool unreached = true;

#ifdef EXPECTED
#define check assert(EXPECTED)
#else
#define check assert(kept && timely && current)
#endif

inline answer(seq) {
	kept = (seq <= durable);
	timely = (date[seq] <= now);
	check
}

inline advance() {
	do
	:: due < appended && date[due + 1] <= now -> due++
	:: else -> break
	od
}

active proctype clock() {
	do
	:: atomic { now < TICKS -> now++ }
	od
}

active proctype owner() {
	byte lead, shown;
	do
	:: atomic { !stopped && appended < COMMITS ->
		select(lead : 0 .. MAX_LEAD);
		date[appended + 1] = now + lead;
#ifndef BUG_DATES_FALL_WITH_LEAD
		if
		:: date[appended + 1] < date[appended] -> date[appended + 1] = date[appended]
		:: else
		fi;
#endif
		appended++; lastSent = now; lead = 0 }
	:: atomic { !stopped && durable < appended -> durable++ }
	:: atomic { advance() }
	:: atomic { shown = visible; answer(shown); shown = 0 } /* COMMIT returns */
	:: atomic { /* a manifest archives the log, for a checkpoint, a branch or a restore */
#ifdef BUG_ARCHIVE_DURABLE
		answer(durable)
#else
		shown = visible; answer(shown); shown = 0
#endif
		}
	od
}

active proctype reader() {
	byte snapshot, seq;
	atomic { !stopped ->
#ifndef BUG_READER_TRUSTS_TIMER
		advance();
#endif
#ifdef BUG_READER_TAKES_VISIBLE
		snapshot = visible;
#else
		snapshot = due;
#endif
		for (seq : snapshot + 1 .. appended) { current = current && date[seq] > now }
#ifdef REACH
#define QuickRead (snapshot > 0 && snapshot <= visible && snapshot < durable)
#define WaitingRead (snapshot > durable)
		unreached = !REACH;
#endif
		check }
	atomic { snapshot <= visible -> answer(snapshot) }
}

/* It compares no date with a clock, so it may be a build that knows nothing of leads. */
active proctype successor() {
	if
	:: atomic { /* a handover */
#ifdef BUG_HAND_OVER_DURABLE
		durable == appended ->
#else
		visible == appended ->
#endif
		stopped = true }
	:: stopped = true; now >= lastSent + LEASE /* a takeover */
	fi;
	atomic { answer(durable) }
}
