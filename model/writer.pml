/* A node that has taken over: it commits, reads, merges and at last hands over. */

#ifdef BUG_NO_WINDOW
#define IN_WINDOW(n) true
#else
#define IN_WINDOW(n) (node[n].sent < node[n].won + WINDOW(n))
#endif

#ifdef BUG_SEND_AFTER_SEAL
#define STOPPED(n) false
#else
#define STOPPED(n) node[n].fenced
#endif

#define MAY_SEND(n)    (node[n].sent < DIGIT(SLOTS, n) && IN_WINDOW(n) && !STOPPED(n))
#define OWN_RECORDS(n) SIZE(APPENDED(n) & RECORDS_OF(n))

/* Sends the next slot, with one more record or, to renew the lease or close a quiet log, with none. */
inline send(n, record) {
  i = node[n].sent + 1;
  node[n].put[i].fate = Flying;
  node[n].put[i].history = APPENDED(n) | record;
#ifdef BUG_NO_CARRY
  node[n].put[i].base = node[n].sent;
#else
  node[n].put[i].base = node[n].won;
#endif
  node[n].put[i].grant = LEASE(n) + DRIFT;
  node[n].sent = i;
  printf("node %d sends slot %d, carrying records %x\n", n, i, CARRIED(n, i));
  i = 0;
#ifdef BUG_ACK_EARLY
  reveal(APPENDED(n))
#endif
}

/* Once fenced, the writer refuses each record that only rejected segments carry. */
inline refuse(n) {
  j = APPENDED(n) & ~DURABLE(n);
#ifndef BUG_REFUSE_IN_FLIGHT
  for (i : 1 .. node[n].sent) {
    if :: node[n].put[i].fate != Rejected -> j = j & ~CARRIED(n, i) :: else fi
  }
#endif
  printf("node %d is fenced, and refuses records %x\n", n, j);
  reportRefused(j);
  i = 0; j = 0
}

/* Archives the records and creates a manifest with the new floor. Only if that wins may the
 * collector start on the slots that it frees. */
inline merge(n, records, newFloor) {
  printf("node %d archives records %x and proposes floor %d\n", n, records, newFloor);
  if :: !node[n].behind -> createMerge(n, records, newFloor) :: else fi;
#ifndef BUG_DELETE_BEFORE_MANIFEST
  if
  :: !WINS_MANIFEST(n)
  :: else ->
#endif
     logs[node[n].epoch].collectTo = MAX(logs[node[n].epoch].collectTo, newFloor);
     for (i : 0 .. node[n].epoch - 1) { logs[i].collectSegments = 1 }
     i = 0
#ifndef BUG_DELETE_BEFORE_MANIFEST
  fi
#endif
}

/* Slots were sent in order, so those whose lease would cover this moment are the highest. */
inline awaitProof(n) {
  printf("node %d reads stale records %x, and waits for a lease\n", n, DURABLE(n));
  node[n].staleFrom = node[n].won + 1;
#ifndef BUG_ANY_WIN_CONFIRMS
  for (i : node[n].won + 1 .. node[n].sent) {
    if :: node[n].put[i].grant == 0 && node[n].staleFrom == i -> node[n].staleFrom++ :: else fi
  }
  i = 0
#endif
}

#ifdef BUG_SERVE_AFTER_RELEASE
#define SERVES_READS(n) (node[n].phase == Serving || node[n].phase == Released)
#else
#define SERVES_READS(n) (node[n].phase == Serving)
#endif

#ifdef BUG_NO_LEASE
#define LEASED(n) true
#else
#define LEASED(n) (node[n].lease > 0)
#endif

#ifdef BUG_RELEASE_UNDRAINED
#define DRAINED(n) true
#else
#define DRAINED(n) (DURABLE(n) == APPENDED(n))
#endif

#define SERVING(n) (node[n].phase == Serving)

proctype writer(byte n) {
  do
  :: d_step { SERVING(n) && MAY_SEND(n) && OWN_RECORDS(n) < DIGIT(RECORDS, n) ->
              send(n, RECORD(n, OWN_RECORDS(n))) }
  :: d_step { SERVING(n) && MAY_SEND(n) -> send(n, 0) }

     /* The strictest read begins at the moment when it checks the lease. */
  :: d_step { CLOCK && SERVES_READS(n) && LEASED(n) ->
              printf("node %d answers a read with records %x\n", n, DURABLE(n));
              PROMISE(fresh, WITHIN(seen, DURABLE(n)));
              reveal(DURABLE(n)) }
     /* Without a lease it waits for a win that covers this moment. Only a stale one can do harm. */
  :: d_step { CLOCK && SERVES_READS(n) && !WITHIN(seen, DURABLE(n)) && node[n].staleFrom == 0 ->
              awaitProof(n) }

     /* Manifests that leave the floor alone: a merge, and a checkpoint, which only clears the debt. */
  :: d_step { SERVING(n) -> merge(n, DURABLE(n), head.epoch[node[n].epoch].floor) }
  :: d_step { SERVING(n) && !node[n].behind && head.debt > 0 -> head.debt = 0; created(n) }

     /* A planned handover. */
  :: d_step { SERVING(n) && DRAINED(n) && !node[n].behind && n < NODES - 1 ->
              createRelease(n); node[n].phase = Released }
  od
}

/* Whether the writer can learn that slot s is its own: from a reply, or by comparing after a 412. */
#ifdef BUG_412_IS_MINE
#define IS_MINE(n, s) (node[n].put[s].fate == Landed || s <= node[n].sent && TARGET(n, s) != EMPTY)
#else
#define IS_MINE(n, s) (node[n].put[s].fate == Landed)
#endif

/* A segment that has landed meets a seal only on a second attempt. That answer proves nothing, and
 * only stops the writer, which it is free to do at any time. */
#ifdef BUG_REFUSE_AFTER_RETRY
#define REJECTABLE(n, s) (node[n].put[s].fate == Flying || node[n].put[s].fate == Landed)
#else
#define REJECTABLE(n, s) (node[n].put[s].fate == Flying)
#endif

#ifdef BUG_FLOOR_UNARCHIVED
#define ARCHIVE_FOR(n, s) RECOVERED(n)
#else
#define ARCHIVE_FOR(n, s) node[n].put[s].history
#endif

/* What the writer does about one slot. */
proctype replies(byte n, s) {
  do
  :: d_step { /* a win acknowledges all that the segment holds, even after a seal was seen */
       s > node[n].won && IS_MINE(n, s) ->
       printf("node %d learns that it won slot %d\n", n, s);
       PROMISE(fresh, node[n].staleFrom == 0 || s < node[n].staleFrom);
       node[n].won = s;
       reveal(DURABLE(n));
#ifdef BUG_LEASE_FROM_REPLY
       node[n].lease = LEASE(n) + DRIFT;
#else
       node[n].lease = node[n].put[s].grant;
#endif
       for (i : 1 .. s) { node[n].put[i].grant = 0 }
       i = 0
     }
  :: d_step {
       REJECTABLE(n, s) && TARGET(n, s) == SEAL ->
       printf("node %d finds slot %d sealed\n", n, s);
       node[n].put[s].fate = Rejected;
       node[n].put[s].grant = 0;
       node[n].fenced = 1;
       refuse(n)
     }
  :: d_step { /* a won slot becomes the floor */
       SERVING(n) && s <= node[n].won && node[n].put[s].fate == Landed &&
       s > head.epoch[node[n].epoch].floor ->
       merge(n, ARCHIVE_FOR(n, s), s)
     }
#ifdef BUG_LEASE_FROM_RETRY
  :: d_step { s > node[n].won && s <= node[n].sent -> node[n].put[s].grant = LEASE(n) + DRIFT }
#endif
  od
}
