/* What clients have been told, and the promises that are checked against it. */

byte seen;     /* records that were acknowledged */
byte refused;  /* records reported as not committed */
byte kept;     /* records that are seen, or in some successor's history */
byte dropped;  /* records of earlier epochs that some successor's history leaves out */
byte landed;   /* records that a standby may have read in a slot */

/* Each promise is a variable so that a counterexample names it. */
bit durable  = 1;  /* nothing seen is ever lost, and all successors agree on the past */
bit honest   = 1;  /* a refused record is in no history */
bit fresh    = 1;  /* no read is answered once a successor serves */
bit readable = 1;  /* the newest claimant finds every segment that it needs, without gaps */
bit settled  = 1;  /* a record that has been in a slot is in every later history */
bit unreached = 1; /* see scenarios.pml */

/* A missing rule often breaks several promises. check.sh names the one that it wants to see broken. */
#ifdef EXPECTED
#define PROMISE(name, holds) name = (holds); assert(EXPECTED)
#else
#define PROMISE(name, holds) name = (holds); assert(name)
#endif

inline checkHistories() {
  PROMISE(durable, (kept & dropped) == 0);
  PROMISE(honest, (kept & refused) == 0);
  PROMISE(settled, (landed & dropped) == 0)
}

inline reveal(records) {
  seen = seen | records;
  kept = kept | records;
  checkHistories()
}

inline reportRefused(records) {
  refused = refused | records;
  checkHistories()
}

/* Owner o's history is now fixed for all earlier epochs, even for records not yet appended. */
inline adoptHistory(o) {
  kept = kept | owner[o].appended;
  dropped = dropped | ((RECORD(o, 0) - 1) & RECORDS_IN(DB(o)) & ~owner[o].appended);
  checkHistories()
}
