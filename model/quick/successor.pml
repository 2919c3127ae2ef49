/* A takeover: claim, seal, read the markers, archive, record the ends, wait, serve.
 *
 * A successor that has been overtaken goes on sealing. It only fails to create its next manifest. */

#ifdef BUG_SEAL_BELOW_FLOOR
#define START(k) (k == SLOW -> border : 0)
#else
#define START(k) (k == SLOW -> MAX(border, head.floor) : head.floor)
#endif

#define STORES_OF(k)  (k == SLOW -> MAIN_STORE : LOG_STORES)
#define SEALING(n, k) (node[n].phase == Sealing && (head.stay[k].status == Open || !NEWEST(n) || WITH(SHARED)))

/* ---- Sealing ---- */

/* The stay's slot that is d after the last segment found. One that the owner will never reach is as
 * good as sealed. Slot 0, which stays empty, stands for those. */
#define AHEAD(n, k, d) (d <= WINDOW && node[n].last[k] + d <= (k == SLOW -> SLOTS : border) -> node[n].last[k] + d : 0)

/* A create of a seal loses to a segment. The successor then reads that, and asks again after a 404, which is stale. */
#ifdef BUG_SEALER_TRUSTS_404
#define BLOCKS(s, store) false
#elif defined(BUG_DROP_LONE_SEGMENT)
#define BLOCKS(s, store) ((slot[s].segments & (store)) && (slot[s].seals == 0))
#else
#define BLOCKS(s, store) (slot[s].segments & (store))
#endif

inline sealAhead(n, k, d, store) {
  i = AHEAD(n, k, d);
  if :: i > 0 && VACANT(i, store) -> slot[i].seals = slot[i].seals | store :: else fi;
  i = 0
}

/* Any segment counts, even in a store that has lost its marker. It moves the window in every store. */
inline find(n, k, s, store) {
  printf("successor %d finds slot %d in store %d\n", n, s, store);
  node[n].last[k] = s;
#ifdef BUG_DIFFERENT_WINDOWS
  node[n].sealed = node[n].sealed & ~store;
#else
  node[n].sealed = node[n].sealed & ~STORES_OF(k);
#endif
  node[n].proven = node[n].proven & node[n].sealed;
#ifndef BUG_WAIT_FROM_CLAIM
  node[n].wait = LEASE
#endif
}

#define HOLDS(n, k, s, store) (s <= SLOTS && s > node[n].last[k] && (slot[(s <= SLOTS -> s : 0)].segments & (store)))

/* If the owner may skip the marker under its lease, a successor's read counts only after that lease. */
#if PROOF == LEASED && !defined(BUG_LEASED_WITHOUT_WAIT)
#define MAY_PROVE(n) (node[n].wait == 0)
#define UNREAD       0
#elif PROOF == FOURTH || defined(BUG_SEAL_WITHOUT_MARKER)
#define MAY_PROVE(n) false
#define UNREAD       LOG_STORES
#else
#define MAY_PROVE(n) true
#define UNREAD       RELIABLE
#endif

#ifdef BUG_MARKER_BEFORE_SEALS
#define TO_PROVE(n) (~node[n].proven & ~UNREAD & LOG_STORES)
#else
#define TO_PROVE(n) (node[n].sealed & ~node[n].proven & ~UNREAD & LOG_STORES)
#endif

/* What successor n does about stay k in one store. */
proctype sealer(byte n, k, store) {
  do
  :: d_step { SEALING(n, k) && HOLDS(n, k, 1, store) -> find(n, k, 1, store) }
  :: d_step { SEALING(n, k) && HOLDS(n, k, 2, store) -> find(n, k, 2, store) }
  :: d_step { SEALING(n, k) && HOLDS(n, k, 3, store) -> find(n, k, 3, store) }
  :: d_step { SEALING(n, k) && HOLDS(n, k, 4, store) -> find(n, k, 4, store) }
  :: d_step {
       SEALING(n, k) && !(node[n].sealed & store) && !BLOCKS(AHEAD(n, k, 1), store) && !BLOCKS(AHEAD(n, k, 2), store) ->
       printf("successor %d seals the window after slot %d in store %d\n", n, node[n].last[k], store);
       sealAhead(n, k, 1, store);
       sealAhead(n, k, 2, store);
       node[n].sealed = node[n].sealed | store
     }
  :: d_step {
       SEALING(n, k) && (TO_PROVE(n) & store) && MAY_PROVE(n) && SHOWS_MARKER(store) ->
       printf("successor %d reads the marker in store %d\n", n, store);
       node[n].proven = node[n].proven | store
     }
  od
}

/* ---- Recording the ends ---- */

#ifdef BUG_IGNORE_BENCH
#define COUNTED(n) (node[n].sealed & (node[n].proven | UNREAD))
#else
#define COUNTED(n) (node[n].sealed & (node[n].proven | UNREAD) & ~head.benched)
#endif

#ifdef BUG_SEAL_IN_ONE
#define CLOSED(n) (COUNT(COUNTED(n)) >= 1)
#else
#define CLOSED(n) (COUNT(COUNTED(n)) >= QUORUM)
#endif

/* The records up to the end that the successor puts into the main store first. If the log is
 * shared, every second record may be that of another member. */
#if defined(BUG_END_BEFORE_ARCHIVE)
#define SAVED(history) 0
#elif defined(BUG_ARCHIVE_ONE_MEMBER)
#define SAVED(history) (RECORDS(history) & 5)
#else
#define SAVED(history) RECORDS(history)
#endif

inline recordEnd(n, k) {
  printf("successor %d ends stay %d at slot %d\n", n, k, node[n].last[k]);
  head.stay[k].status = Ended;
  head.stay[k].last = (node[n].last[k] > START(k) -> node[n].last[k] : 0);
  checkStored()
}

/* The successor has the last segment in memory, and must read those that it builds on. */
inline endQuickStay(n) {
#ifdef BUG_READ_LAST_AGAIN
  i = node[n].last[QUICK];
#else
  i = slot[node[n].last[QUICK]].base;
#endif
  findLoss();
  PROMISE(readable, i == 0 || EXCUSED);
  if
  :: i == 0 -> head.archived = head.archived | SAVED(node[n].last[QUICK]); recordEnd(n, QUICK)
  :: else -> i = 0
  fi
}

/* The successor's history is i. */
inline beginWait(n) {
  printf("successor %d has recovered %d records\n", n, i);
  adopt(i);
#if WITH(SHARED) && !defined(BUG_LOSER_KEEPS_WAIT)
  /* Another member's successor has recorded an end that this one has not seen, and that may have renewed the lease. */
  if :: node[n].last[QUICK] != i -> node[n].wait = LEASE :: else fi;
#endif
  i = 0;
  node[n].phase = Waiting;
  node[n].last[QUICK] = 0; node[n].last[SLOW] = 0;
  node[n].sealed = 0; node[n].proven = 0
}

#define MAY_END(n, k) (NEWEST(n) && head.stay[k].status == Open)

proctype successor(byte n) {
  /* A claim built on a stale manifest loses and changes nothing, so only the last try is a step. */
  d_step {
    head.claims == n ->
    printf("successor %d claims\n", n);
    head.claims++;
    node[n].phase = Sealing;
    node[n].last[QUICK] = START(QUICK);
    node[n].last[SLOW] = START(SLOW);
    node[n].wait = LEASE
  }
  do
  :: d_step { MAY_END(n, QUICK) && CLOSED(n) -> endQuickStay(n) }
  :: d_step { MAY_END(n, SLOW) && (node[n].sealed & MAIN_STORE) -> recordEnd(n, SLOW) }
  :: d_step { node[n].phase == Sealing && NEWEST(n) && ALL_ENDED -> i = FINAL; beginWait(n) }
#ifdef BUG_SEALS_DECIDE
  :: d_step { node[n].phase == Sealing && CLOSED(n) -> i = node[n].last[QUICK]; beginWait(n) }
#endif
#if LEASE
  :: d_step { node[n].phase == Waiting && node[n].wait == 0 -> printf("successor %d serves\n", n); node[n].phase = Serving }
#endif
  od
}
