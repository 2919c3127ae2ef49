/* A takeover: claim the database, see the log of every stay ended, replay, wait, and serve. */

#define LAST_STAY    (STAYS * OWNERS - 1)
#define HAS(set, x)  (((set) >> (x) & 1) != 0)

inline startWait(o, l) {
  owner[o].wait = MAX(owner[o].wait, LEASE(l) + DRIFT)
}

/* The claim inherits every stay, and adds one in the successor's own log. It also freezes the floors
 * of the database's earlier own logs, which are in the database's manifest. */
inline claim(o) {
  printf("owner %d claims database %d\n", o, DB(o));
  head[DB(o)].claimant = o;
  owner[o].phase = TakingOver;
  owner[o].appended = head[DB(o)].archived;
  owner[o].inherited = head[DB(o)].stays;
#ifdef BUG_TAKE_ONLY_LAST_STAY
  do
  :: (owner[o].inherited & (owner[o].inherited - 1)) != 0 -> owner[o].inherited = owner[o].inherited & (owner[o].inherited - 1)
  :: else -> break
  od;
#endif
  for (i : 0 .. LAST_STAY) {
    if
    :: HAS(owner[o].inherited, i) ->
       k = LOG_OF_STAY(i);
       owner[o].unended = owner[o].unended | 1 << k;
#ifdef BUG_WAIT_FROM_CLAIM
       startWait(o, k);
#endif
       if :: !SHARED(k) && logs[k].status == Open -> close(k) :: else fi
    :: else
    fi
  }
  i = 0; k = 0;
  owner[o].stay[0].log = OWN_LOG(o);
  if :: OWN_LOG(o) != NO_LOG -> head[DB(o)].stays = head[DB(o)].stays | STAY(o, 0) :: else fi
}

/* ---- The wait ---- */

#if defined(BUG_WAIT_FROM_CLAIM)
#define WAITS_FOR(l) false
#elif defined(BUG_NO_WAIT_IF_ENDED)
#define WAITS_FOR(l) (logs[l].status == Closed)
#elif defined(BUG_NO_WAIT_IF_COLLECTED)
#define WAITS_FOR(l) (logs[l].status != Collected)
#else
#define WAITS_FOR(l) true
#endif

/* It has read a log manifest that is no longer open, so the floor's slot was sent before now. */
inline seeClosed(o, l) {
  printf("owner %d sees that log %d is closed at floor %d\n", o, l, logs[l].floor);
  owner[o].sealing = l;
  owner[o].cursor = (logs[l].status == Closed -> logs[l].floor : logs[l].last);
  if :: WAITS_FOR(l) -> startWait(o, l) :: else fi
}

#define SEALING(o) logs[owner[o].sealing]

/* The recorded end stands, whoever found it. The wait runs from when this owner first saw that slot. */
inline seeEnd(o) {
  k = owner[o].sealing;
  printf("owner %d sees that log %d ends at slot %d\n", o, k, logs[k].last);
#ifndef BUG_WAIT_FROM_OWN_END
  if :: owner[o].cursor != logs[k].last -> startWait(o, k) :: else fi;
#endif
  owner[o].unended = owner[o].unended & ~(1 << k);
  owner[o].sealing = NO_LOG;
  owner[o].cursor = 0;
  k = 0
}

/* ---- Replay ---- */

/* Scratch, as i, j and k are. */
int  parts;
byte recovered;
bit  failed;
bit  stale;  /* it read the log manifests before any collector wrote to them */

#define LOOKS_COLLECTED(l) (logs[l].status == Collected && !(stale && logs[l].contested))

/* Follows bases from the end of log k down to its floor, and gathers their parts. If the chain is broken,
 * it takes the parts of every segment that is left, and the last of them says how far each stay's records go. */
inline readChain() {
  parts = 0;
  j = logs[k].last;
  do
  :: j > logs[k].floor && logs[k].slot[j] == SEGMENT -> parts = parts | logs[k].put[j].carried; j = logs[k].put[j].base
  :: else -> break
  od;
#ifndef BUG_MISSING_MEANS_IDLE
  if
  :: j > logs[k].floor ->
     for (j : 1 .. MAX_SLOTS) {
       if :: j > logs[k].floor && j <= logs[k].last && logs[k].slot[j] == SEGMENT -> parts = parts | logs[k].put[j].carried :: else fi
     }
     failed = failed || logs[k].slot[logs[k].last] != SEGMENT ||
              !WITHIN(THROUGH(k, logs[k].last) & RECORDS_OF(i / STAYS), (recovered | (UNWRAP(parts) & RECORDS_OF(i / STAYS))))
  :: else
  fi
#endif
}

#ifdef BUG_NO_STAY_NUMBER
#define IN_STAY(x) (UNWRAP(parts) & RECORDS_OF((x) / STAYS))
#else
#define IN_STAY(x) (OF_STAY(parts, (x) % STAYS) & RECORDS_OF((x) / STAYS))
#endif

#ifdef BUG_READ_COLLECTED_LOG
#define HAS_SLOTS(l) true
#else
#define HAS_SLOTS(l) (!LOOKS_COLLECTED(l))
#endif

/* The log manifest's positions, at the floor or, once it is collected, at the end. */
#define POSITIONS(l) THROUGH(l, (LOOKS_COLLECTED(l) -> logs[l].last : logs[l].floor))

/* Replays stay i. */
inline replayStay() {
  k = LOG_OF_STAY(i);
  if
  :: HAS_SLOTS(k) -> readChain(); recovered = recovered | IN_STAY(i)
  :: else
  fi;
  failed = failed || UP_TO(recovered) != recovered;
#ifndef BUG_IGNORE_POSITIONS
  failed = failed || !WITHIN(POSITIONS(k) & RECORDS_OF(i / STAYS), recovered)
#endif
}

/* Serving needs no manifest, so even an owner that has been overtaken may begin to. */
inline serve(o) {
  printf("owner %d serves\n", o);
  head[DB(o)].served = MAX(head[DB(o)].served, o);
  owner[o].durable = owner[o].appended;
  owner[o].phase = Serving;
  adoptHistory(o)
}

/* A failure is damage only for the newest claimant. */
inline finishReplay(o) {
  printf("owner %d recovers records %x\n", o, recovered);
  PROMISE(readable, !failed || BEHIND(o));
  owner[o].appended = recovered;
  owner[o].inherited = 0; owner[o].unended = 0;
  if
  :: failed -> retire(o); owner[o].wait = 0; owner[o].phase = Overtaken
  :: !failed && CLOCK -> owner[o].phase = Waiting
  :: else -> serve(o)
  fi;
#ifdef BUG_DROP_STAYS_BEFORE_WAIT
  if
  :: !BEHIND(o) -> head[DB(o)].archived = owner[o].appended; head[DB(o)].stays = head[DB(o)].stays & STAYS_OF(o)
  :: else
  fi
#endif
}

/* A log may be collected while the newest claimant reads it, if that one has no parts there. So after
 * a failure it reads the log manifests again. */
#ifdef BUG_NO_SECOND_LOOK
#define LOOKS_AGAIN false
#else
#define LOOKS_AGAIN (failed && stale)
#endif

inline replay(o, early) {
  stale = early;
  recovered = owner[o].appended;
  for (i : 0 .. LAST_STAY) { if :: HAS(owner[o].inherited, i) -> replayStay() :: else fi }
  if :: LOOKS_AGAIN :: else -> finishReplay(o) fi;
  i = 0; j = 0; k = 0; parts = 0; recovered = 0; failed = 0; stale = 0
}

/* Without a clock it does not matter when an end was seen. */
#define OVER(o, l)   (!HAS(owner[o].unended, l) || logs[l].status == Ended || logs[l].status == Collected)
#define ALL_ENDED(o) (OVER(o, 0) && OVER(o, 1) && OVER(o, 2) && OVER(o, 3))
#define MAY_REPLAY(o) (owner[o].phase == TakingOver && (owner[o].unended == 0 || !CLOCK && ALL_ENDED(o)))

proctype successor(byte o) {
  byte s;
  /* The successors of one database are numbered in the order of their claims. */
  d_step { o == 2 || DB(2) != DB(3) || owner[2].phase != Idle -> claim(o) };

  /* The seals land in writer.pml, and the log manifests are written in closer.pml. */
  do
  :: atomic {
       CLOCK && owner[o].unended != 0 && owner[o].sealing == NO_LOG ->
       select (s : 0 .. LOGS - 1);
       d_step { if :: HAS(owner[o].unended, s) && logs[s].status != Open -> seeClosed(o, s) :: else fi; s = 0 }
     }
  :: atomic { /* what its own sealing finds matters only for when its wait starts */
       CLOCK && owner[o].sealing != NO_LOG ->
       select (s : 1 .. MAX_SLOTS);
       d_step {
         k = owner[o].sealing;
         if :: s > owner[o].cursor && logs[k].slot[s] == SEGMENT -> owner[o].cursor = s; startWait(o, k) :: else fi;
         s = 0; k = 0
       }
     }
  :: d_step { owner[o].sealing != NO_LOG && SEALING(o).status != Closed -> seeEnd(o) }
  :: d_step { MAY_REPLAY(o) -> replay(o, false) }
  :: d_step { MAY_REPLAY(o) && COLLECT -> replay(o, true) }
  :: d_step { owner[o].phase == Waiting && owner[o].wait == 0 -> serve(o) }
  od
}
