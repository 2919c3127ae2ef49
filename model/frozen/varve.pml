/* One read on an owner whose machine may be frozen, with its clocks stopped, at any moments and for any time.
 *
 * The log is taken as the other models prove it: no slot is won after the seals, and a successor
 * commits only a lease after the last slot has landed. The owner cannot time that lease itself. It times it by the
 * clock of a witness, from a reading that it had heard before it sent the slot, to one that it asked for after the read arrived.
 * With no such pair, it needs a slot that it sent after the read arrived. Every message may take any time, or be lost.
 *
 * A read that another node forwards brings a reading of that node's clock. It may use an answer that came before it, if the forwarder's
 * clock shows that it arrived at most GRACE after that question was put. The lease is then timed as if it were GRACE older. */

#define NEVER 255

byte time;
byte own;                 /* the owner's clock */
byte witness, life;       /* the witness's clock, which begins anew in each of its lives */

mtype = { NONE, SENT, ANSWERED };

/* The question under way, and the last answer that has been heard. */
mtype question = NONE;
byte answer, answerLife;
bool askedAfter;
byte heard = NEVER, heardLife;
bool heardAfter, gaveUp;

/* The forwarder's clock, its last reading to have reached the owner, and that as it was when the question under way,
 * and the last that was answered, were put. Only a configuration with a GRACE has a forwarder. */
byte courier, brought = NEVER, askedBrought = NEVER, heardBrought = NEVER, arrivedAt;

/* The slot under way, and the last that has been won. */
mtype slot = NONE;
byte slotOwn, slotFrom, slotLife;
bool slotAfter;
byte leaseOwn = NEVER, leaseFrom = NEVER, leaseLife;
bool leaseAfter;

byte landed;
bool sealed, overtaken;
bool arrived, mustShow;

/* The promise. */
bool fresh = true; /* the read misses no commit that was acknowledged before it arrived */
bool unreached = true;

#ifdef EXPECTED
#define check assert(EXPECTED)
#else
#define check assert(fresh)
#endif

#define byOwnClock (leaseOwn != NEVER && own - leaseOwn < LEASE)

#ifdef BUG_IGNORE_RESTART
#define sameClock true
#else
#define sameClock (heardLife == leaseLife)
#endif
#ifdef BUG_NO_GRACE_IN_LEASE
#define young (leaseFrom != NEVER && sameClock && heard - leaseFrom < LEASE)
#else
#define young (leaseFrom != NEVER && sameClock && heard - leaseFrom + GRACE < LEASE)
#endif
#define forwarded (heardBrought != NEVER && arrivedAt - heardBrought <= GRACE)
#define witnessed ((heardAfter || forwarded) && young)

#if defined(BUG_OWN_CLOCK)
#define confirmed byOwnClock
#elif defined(BUG_SILENCE_CONFIRMS)
#define confirmed (witnessed || leaseAfter || gaveUp && byOwnClock)
#else
#define confirmed (witnessed || leaseAfter)
#endif

active proctype world() {
	do
	:: atomic { time < TICKS -> time++; witness++; own++; courier = courier + (GRACE > 0) }
	:: atomic { time < TICKS -> time++; witness++; courier = courier + (GRACE > 0) }
#ifdef BUG_FROZEN_WITH_FORWARDER
	:: atomic { time < TICKS -> time++; witness++ }
#endif
	:: atomic { GRACE > 0 -> brought = courier }
#ifdef BUG_FROZEN_TOGETHER
	:: atomic { time < TICKS -> time++ }
#endif
	:: atomic { life < RESTARTS -> life++; witness = 0 }
	:: atomic { question == SENT -> answer = witness; answerLife = life; question = ANSWERED }
	:: atomic { slot == SENT && !sealed -> landed = time; slot = ANSWERED }
	:: atomic { !sealed -> sealed = true }
	:: atomic { sealed && !overtaken && time >= landed + LEASE -> overtaken = true }
	od
}

active proctype owner() {
	do
	:: atomic { question == NONE -> question = SENT; askedAfter = arrived; askedBrought = brought }
	:: atomic { question != NONE -> question = NONE; gaveUp = askedAfter; answer = 0; answerLife = 0 }
	:: atomic { question == ANSWERED ->
		heard = answer; heardLife = answerLife; heardAfter = askedAfter;
#ifdef BUG_READING_AFTER_QUESTION
		heardBrought = brought;
#else
		heardBrought = askedBrought;
#endif
		question = NONE; answer = 0; answerLife = 0 }
	:: atomic { slot == NONE -> slot = SENT; slotOwn = own; slotFrom = heard; slotLife = heardLife; slotAfter = arrived }
	:: atomic { slot == ANSWERED ->
		slot = NONE; leaseOwn = slotOwn; leaseAfter = slotAfter;
#ifdef BUG_TIMED_FROM_WIN
		leaseFrom = heard; leaseLife = heardLife;
#else
		leaseFrom = slotFrom; leaseLife = slotLife;
#endif
		slotOwn = 0; slotFrom = 0; slotLife = 0 }
	:: atomic { !arrived ->
#ifdef BUG_SHARE_OLD_QUESTION
		askedAfter = true;
#endif
#ifdef BUG_SHARE_OLD_SLOT
		slotAfter = true;
#endif
		arrived = true; arrivedAt = courier; mustShow = overtaken }
	:: atomic { arrived && confirmed ->
		fresh = !mustShow;
#ifdef REACH
#define WithoutStore (witnessed && !leaseAfter)
#define WithoutWitness (heard == NEVER)
#define AfterShortFreeze (witnessed && !leaseAfter && own - leaseOwn < heard - leaseFrom && leaseFrom == landed)
#define WithoutAsking (witnessed && !heardAfter && !leaseAfter)
#define DuringTakeover (sealed && !leaseAfter)
		unreached = !REACH;
#endif
		check }
	od
}
