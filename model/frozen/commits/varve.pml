/* One write and its commit, on an owner whose machine may be frozen, with its clocks stopped, at any moments and for any time.
 *
 * The owner has a copy of the accounts, which it may use for MAX_AGE. An operator revokes the writer's privilege or drops its
 * account. That returns once the owner has read the change, or once its copy must have lapsed. Nobody takes the database over,
 * so no seal stops the commit. Names, read-only modes and locks lapse as the accounts do.
 *
 * The witness is taken as ../varve.pml proves it: an answer tells the true time at some moment after its question was put.
 * The write waits for no answer, and nor does the append. The record does, and so does any reply but a plain OK. */

#define NEVER 255

byte time, own;

/* The change, and the owner's copy. */
bool changed, dropped, returned;
bool copyChanged;
byte copyTime, copyOwn;

/* The question under way, and the last answer. Each remembers how far the transaction had got when it was put. */
#define IDLE     0
#define ARRIVED  1
#define WRITTEN  2
#define TOLD     3
#define APPENDED 4
#define SENT     5
#define WITHHELD 6
byte stage = IDLE;
bool asking;
byte askedAt, answer = NEVER;
byte heardAt, heard;

/* The warrant names the copy that the transaction has relied on. */
byte warrantTime;
bool warrantChanged;

bool writeTooLate, appendTooLate, toldOK, laterAppended;

/* The promises. */
bool honoured = true; /* no record is sent that was written, or appended by a dropped account, after the change had returned */
bool secret = true;   /* a write that arrives after the change has returned is told no more than a plain OK */
bool ordered = true;  /* no record is sent behind one that is withheld */
bool unreached = true;

#ifdef EXPECTED
#define check assert(EXPECTED)
#else
#define check assert(honoured && secret && ordered)
#endif

#define usable (own - copyOwn < MAX_AGE && heard < copyTime + MAX_AGE)
#define byClock (heard < warrantTime + MAX_AGE)
#ifdef BUG_COMPARE_WITH_OLD_COPY
#define byVersion (copyChanged == warrantChanged)
#else
#define byVersion (usable && copyChanged == warrantChanged)
#endif
#define holds (byClock || byVersion)

#if defined(BUG_SEND_UNASKED)
#define askedInTime true
#elif defined(BUG_QUESTION_BEFORE_APPEND)
#define askedInTime (heardAt >= WRITTEN)
#else
#define askedInTime (heardAt >= APPENDED)
#endif

#ifdef BUG_ANY_REPLY_UNASKED
#define mayTellMore true
#else
#define mayTellMore (heardAt >= ARRIVED && holds)
#endif

#ifdef BUG_SEND_LATER_RECORD
#define laterMayGo (stage >= SENT)
#else
#define laterMayGo (stage == SENT)
#endif

#define SentByClock (stage == SENT && changed && !byVersion)
#define SentByVersion (stage == SENT && !byClock)
#define FalseOKWithheld (stage == WITHHELD && writeTooLate && toldOK)

inline judge() {
#ifdef REACH
	unreached = !REACH;
#endif
	check
}

active proctype world() {
	do
	:: atomic { time < TICKS -> time++; own++ }
	:: atomic { time < TICKS -> time++ }
	:: atomic { asking && answer == NEVER -> answer = time }
	:: atomic { !changed -> changed = true }
	:: atomic { !changed -> changed = true; dropped = true }
	:: atomic { changed && !returned && (copyChanged || time >= copyTime + MAX_AGE) -> returned = true }
	od
}

active proctype owner() {
	do
	:: atomic { copyChanged = changed; copyTime = time; copyOwn = own }
	:: atomic { !asking -> asking = true; askedAt = stage }
	:: atomic { asking && answer != NEVER -> heard = answer; heardAt = askedAt; asking = false; answer = NEVER; askedAt = 0 }

	:: atomic { stage == IDLE -> stage = ARRIVED; writeTooLate = returned }
	:: atomic { stage == ARRIVED && usable && !copyChanged -> stage = WRITTEN; warrantTime = copyTime }
	:: atomic { stage == WRITTEN -> stage = TOLD; toldOK = true }
	:: atomic { stage == WRITTEN && mayTellMore -> stage = TOLD; secret = !writeTooLate; judge() }

	/* A commit checks that its account exists, and not its privileges again. */
	:: atomic { stage == TOLD && usable && !(copyChanged && dropped) ->
#ifdef BUG_WARRANT_OF_COMMIT
		warrantTime = copyTime; warrantChanged = copyChanged;
#endif
		stage = APPENDED; appendTooLate = returned && dropped }
	:: atomic { stage == APPENDED && askedInTime && holds -> stage = SENT; honoured = !writeTooLate && !appendTooLate; judge() }
	:: atomic { stage == APPENDED && askedInTime && !holds -> stage = WITHHELD; judge() }

	:: atomic { stage >= APPENDED -> laterAppended = true }
	:: atomic { laterAppended && laterMayGo -> ordered = stage == SENT; judge() }
	od
}
