/* The owner: it commits, reads, archives, and may change to a log in the main store.
 *
 * It never notices a claim, and goes on sending after it has met a seal. The real one stops, which is only safer. */

#define UNCLAIMED (head.claims == 0)

/* ---- What counts as a win ---- */

#define IN_MAIN(s)   (slot[s].landed & MAIN_STORE)
#define IN_QUORUM(s) (COUNT(slot[s].landed) >= QUORUM)
#define PROOFS(s)    COUNT(slot[s].landed & (slot[s].proven | RELIABLE))

#if PROOF == ALWAYS_READ
#define IN_ALL(s) false
#else
#define IN_ALL(s) (slot[s].landed == LOG_STORES)
#endif

/* Every successor will find this segment, or one that carries its records. */
#define CERTAIN(s) (IN_MAIN(s) || IN_ALL(s) || PROOFS(s) >= QUORUM)

#if defined(BUG_WIN_IN_ONE)
#define WINS(s) (PROOFS(s) >= 1)
#elif defined(BUG_WIN_WITHOUT_MARKER) || PROOF == GUARDED || PROOF == FOURTH
#define WINS(s) (IN_MAIN(s) || IN_QUORUM(s))
#elif defined(BUG_ONE_MARKER)
#define WINS(s) (IN_QUORUM(s) && PROOFS(s) >= 1)
#elif PROOF == BENCH
#define WINS(s) (CERTAIN(s) || (slot[s].landed | head.benched) == LOG_STORES)
#elif PROOF == LEASED
#define WINS(s) (CERTAIN(s) || IN_QUORUM(s) && lease > 0)
#else
#define WINS(s) CERTAIN(s)
#endif

/* A win acknowledges all that the segment holds, and renews the lease from when it was first sent. */
inline win(s) {
  printf("the owner wins slot %d, and acknowledges its records\n", s);
  won = s;
  PROMISE(fenced, won <= adopted);
  use(won);
  lease = MAX(lease, slot[s].grant);
  for (i : 1 .. s) { slot[i].landed = 0; slot[i].proven = 0; slot[i].grant = 0 }
  checkStored()
}

/* The owner takes no news from a stay that it has dropped. */
#define AWAITED(s) (s > won && (s > border || head.stay[QUICK].status != Unlisted))

/* What the owner does about one slot. */
proctype replies(byte s) {
  do
  :: d_step { AWAITED(s) && WINS(s) -> win(s) }
#ifdef BUG_RENEW_WITHOUT_MARKER
  :: d_step { AWAITED(s) && IN_QUORUM(s) ->
              printf("the owner renews its lease with slot %d\n", s);
              lease = MAX(lease, slot[s].grant) }
#endif
#if WITH(MOVE)
  :: d_step { /* The manifest comes first. The owner may send a few more slots before it moves. */
#ifdef BUG_MOVE_BEFORE_MANIFEST
       border == SLOTS && s > sent ->
#else
       border == SLOTS && s > sent && UNCLAIMED ->
       head.stay[SLOW].status = Open;
#endif
       printf("the owner will send slot %d and later ones to the main store\n", s);
       border = s - 1
     }
#endif
  od
}

/* ---- The rest ---- */

/* A stay's window opens where the stay begins. */
#define IN_WINDOW (sent < MAX(won, (sent >= border -> border : 0)) + WINDOW)

#define LAST_SLOT (WITH(MOVE) && border == SLOTS -> SLOTS - 1 : SLOTS)

#ifdef BUG_DROP_EARLY
#define DRAINED (head.floor == won)
#else
#define DRAINED (head.floor >= border)
#endif

/* The owner may read the manifest that ends its epoch at any later time. */
#if defined(BUG_REFUSE_FROM_SEALS)
#define MAY_REFUSE (sent == SLOTS && won < sent && COUNT(slot[sent].seals & ~slot[sent].landed) >= QUORUM)
#define FIRST_LOST sent
#elif defined(BUG_REFUSE_FROM_ONE_STAY)
#define MAY_REFUSE (head.stay[QUICK].status == Ended && sent > MAX(won, FINAL))
#define FIRST_LOST MAX(won, FINAL) + 1
#else
#define MAY_REFUSE (ALL_ENDED && sent > FINAL)
#define FIRST_LOST FINAL + 1
#endif

#define SUCCESSOR_SERVES (node[0].phase == Serving || node[SUCCESSORS - 1].phase == Serving)

proctype owner() {
  do
  :: d_step {
       sent < LAST_SLOT && IN_WINDOW ->
       sent++;
       printf("the owner sends slot %d, on base %d\n", sent, won);
       slot[sent].base = won;
       slot[sent].grant = LEASE
     }
#if WITH(REFUSAL)
  :: d_step {
       refused == NEVER && MAY_REFUSE ->
       refused = FIRST_LOST;
       printf("the owner says that record %d is not committed\n", refused);
       checkHistories()
     }
#endif
#if LEASE
  :: d_step { lease > 0 -> printf("the owner answers a read\n"); PROMISE(fresh, !SUCCESSOR_SERVES) }
#endif
#if WITH(TRIM | MOVE)
  :: d_step {
       UNCLAIMED && won > head.floor ->
       printf("the owner archives its records, and raises the floor to %d\n", won);
       head.floor = won;
       head.archived = RECORDS(won)
     }
#endif
#if WITH(MOVE)
  :: d_step {
       UNCLAIMED && head.stay[QUICK].status == Open && head.stay[SLOW].status == Open && sent >= border && DRAINED ->
       printf("the owner drops its stay in the log stores\n");
       head.stay[QUICK].status = Unlisted
     }
#endif
#if PROOF == BENCH
     /* The owner relies on a bench from when one manifest has won, until it sends the next. */
  :: d_step { UNCLAIMED && head.benched == 0 -> printf("the owner benches store 1\n"); head.benched = 1 }
  :: d_step { UNCLAIMED && head.benched == 0 -> printf("the owner benches store 4\n"); head.benched = 4 }
  :: d_step { UNCLAIMED && head.benched != 0 -> printf("the owner clears the bench\n"); head.benched = 0 }
#endif
  od
}
