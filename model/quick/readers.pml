/* Those who read the log without a claim on it. */

/* ---- A follower: a standby, the feed or a backup ---- */

#if defined(BUG_FOLLOW_ONE_STORE)
#define USABLE(s) (PROOFS(s) >= 1)
#elif defined(BUG_FOLLOW_WITHOUT_MARKER)
#define USABLE(s) IN_QUORUM(s)
#else
#define USABLE(s) CERTAIN(s)
#endif

/* It may have read the segment in any store at any moment when it was there, and may act on that at any later
 * time, under any older manifest. So it can know just what the owner's replies can tell, and needs no state.
 *
 * The owner vouches for what it has won, and a segment for its base. The owner has used those records already. */
proctype follower(byte s) {
  do
  :: d_step { s > used && USABLE(s) -> printf("a follower uses slot %d\n", s); use(s) }
#ifdef BUG_VOUCH_BEYOND_BASE
  :: d_step { s - 1 > used && slot[s].landed != 0 && slot[s - 1].landed != 0 ->
              printf("a follower uses slot %d, since it has seen a later one\n", s - 1); use(s - 1) }
#endif
  od
}

/* ---- A copy of the main store, whose nodes are given production's log stores ---- */

#if WITH(COPY)

/* A log's name is its epoch's number, and the random ID of its claim. */
#ifdef BUG_NO_LOG_ID
#define LOG(number, id) (2 * (number))
#else
#define LOG(number, id) (2 * (number) + (id))
#endif
#define NUMBER(log)     ((log) / 2)
#define PRODUCTION      LOG(1, 0)
#define COPYS(number)   LOG(number, 1)

inline change(log) {
  printf("the copy creates or deletes a slot of epoch %d, with ID %d\n", NUMBER(log), log % 2);
  PROMISE(apart, log != PRODUCTION)
}

bit  inherits;   /* it was taken after production's claim, so its manifest lists that epoch */
byte copyEpoch;  /* the number of its newest claim */
byte copyTail;   /* the last segment that it has read in the inherited log */
bit  copyGap;    /* production has deleted a segment that the copy lacks */

proctype copy() {
  byte s;
  if
  :: d_step { printf("a copy dates from before production's claim\n"); copyEpoch = 1 }
  :: d_step { head.stay[QUICK].status == Open ->
              printf("the main store is copied\n");
              inherits = 1; copyTail = head.floor; copyEpoch = 2 }
  fi;
  do
     /* It keeps any segment that follows on from what it has, and stops at a gap. */
  :: atomic {
       inherits && !copyGap ->
       select (s : 1 .. SLOTS);
       d_step {
         if
         :: s > copyTail && slot[s].segments != 0 && slot[s].base <= copyTail -> copyTail = s
         :: s == copyTail + 1 && s <= head.floor && slot[s].segments == 0 -> copyGap = 1
         :: else
         fi;
         s = 0
       }
     }
  :: d_step { copyEpoch == 1 -> copyEpoch = 2 }
     /* It sends to its own logs, and seals, trims and sweeps them. */
  :: d_step { change(COPYS(copyEpoch)) }
#ifdef BUG_COPY_ENDS_INHERITED
  :: d_step { inherits -> change(PRODUCTION) }
#endif
#ifdef BUG_SWEEP_BY_NUMBER
  :: d_step { !inherits && NUMBER(PRODUCTION) < copyEpoch && slot[1].segments != 0 -> change(PRODUCTION) }
#endif
  od
}

#endif
