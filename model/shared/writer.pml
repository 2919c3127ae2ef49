/* A log's writer, and its requests. The model of one log checks the rules of carrying and of the
 * window; this one checks what several members add to them. */

#define SENDS_TO(o, l)   (SERVING(o) && LOG_OF(o) == l)
#define OWN_RECORDS(o)   ((owner[o].appended >> (2 * (o)) & 1) + (owner[o].appended >> (2 * (o) + 1) & 1))
#define NEXT_RECORD(o)   (OWN_RECORDS(o) < DIGIT(RECORDS, o) -> RECORD(o, OWN_RECORDS(o)) : 0)
#define READY(o, l)      (SENDS_TO(o, l) -> NEXT_RECORD(o) : 0)
#define READY_IN(d, l)   ((READY(0, l) | READY(1, l) | READY(2, l) | READY(3, l)) & RECORDS_IN(d))

#define MAY_SEND(l) (logs[l].sent < DIGIT(SLOTS, l) && logs[l].sent < logs[l].won + WINDOW(l) && !logs[l].stopped)

/* Sends the next slot, with a new record of either database, of both or of neither. It carries
 * every part that it was handed before, whatever has become of the member. */
inline send(l, first, second) {
  j = (first -> READY_IN(0, l) : 0) | (second -> READY_IN(1, l) : 0);
  for (i : 0 .. OWNERS - 1) {
    owner[i].appended = owner[i].appended | (j & RECORDS_OF(i));
    logs[l].pending = logs[l].pending | PARTS(j & RECORDS_OF(i), owner[i].current)
  }
  i = logs[l].sent + 1;
  logs[l].put[i].fate = Flying;
  logs[l].put[i].base = logs[l].won;
  logs[l].put[i].carried = logs[l].pending;
  logs[l].put[i].through = UNWRAP(logs[l].pending) | THROUGH(l, logs[l].won);
  logs[l].put[i].grant = LEASE(l) + DRIFT;
  logs[l].sent = i;
  printf("log %d sends slot %d, carrying records %x\n", l, i, UNWRAP(logs[l].pending));
  i = 0; j = 0
}

#define USES(o, l)  (SERVING(o) && (LOG_OF(o) == l || NEXT_LOG(o) == l))
#define DESERTED(l) (!USES(0, l) && !USES(1, l) && !USES(2, l) && !USES(3, l))

#ifdef BUG_COLLECT_WHEN_DESERTED
#define ALL_ARCHIVED(l) true
#else
#define ALL_ARCHIVED(l) WITHIN(THROUGH(l, logs[l].sent), ARCHIVED)
#endif

#ifdef BUG_JOIN_COLLECTED_LOG
#define STOPS_WHEN_COLLECTED false
#else
#define STOPS_WHEN_COLLECTED true
#endif

proctype writer(byte l) {
  do
  :: d_step { MAY_SEND(l) -> send(l, false, false) }
  :: d_step { MAY_SEND(l) && READY_IN(0, l) != 0 -> send(l, true, false) }
  :: d_step { MAY_SEND(l) && READY_IN(1, l) != 0 -> send(l, false, true) }
  :: d_step { MAY_SEND(l) && READY_IN(0, l) != 0 && READY_IN(1, l) != 0 -> send(l, true, true) }

     /* A writer with no members left collects its own log, which therefore has no seals. */
  :: d_step { COLLECT && SHARED(l) && logs[l].status == Open && logs[l].sent > 0 && DESERTED(l) && ALL_ARCHIVED(l) ->
              printf("log %d is collected by its writer\n", l);
              logs[l].status = Collected;
              logs[l].last = logs[l].sent;
              logs[l].trimTo = logs[l].sent;
              logs[l].stopped = STOPS_WHEN_COLLECTED }
  od
}

/* ---- The store ---- */

/* A sealer stays above the floor of a closed log. */
#ifdef BUG_SEAL_FROM_MEMBER
#define SEALABLE(l, s) logs[l].contested
#else
#define SEALABLE(l, s) (logs[l].contested && s > logs[l].floor)
#endif

/* A delete hits whatever the name holds when it arrives. */
#ifdef BUG_SWEEP_SEALS
#define DOOMED(l, s) (s <= logs[l].trimTo || logs[l].swept)
#else
#define DOOMED(l, s) (s <= logs[l].trimTo || logs[l].swept && logs[l].put[s].fate == Landed)
#endif

/* A request that was ever sent may be applied at any later time, any number of times, or never. */
proctype requests(byte l, s) {
  do
  :: d_step {
       (logs[l].put[s].fate == Flying || logs[l].put[s].fate == Landed) && logs[l].slot[s] == EMPTY ->
       printf("slot %d of log %d lands\n", s, l);
       logs[l].slot[s] = SEGMENT;
       logs[l].put[s].fate = Landed;
       landed = landed | UNWRAP(logs[l].put[s].carried);
       checkHistories()
     }
  :: d_step {
       SEALABLE(l, s) && logs[l].slot[s] == EMPTY ->
       printf("slot %d of log %d is sealed\n", s, l);
       logs[l].slot[s] = SEAL
     }
  :: d_step {
       DOOMED(l, s) && logs[l].slot[s] != EMPTY ->
       printf("slot %d of log %d is deleted\n", s, l);
       logs[l].slot[s] = EMPTY
     }
  od
}

/* ---- Replies, and the floor ---- */

/* The writer knows that a record is archived once its member has won a manifest that says so. */
#if defined(BUG_FLOOR_FOR_ONE_MEMBER)
#define MAY_BE_FLOOR(l, s) WITHIN(THROUGH(l, s) & RECORDS_IN(1), ARCHIVED)
#elif defined(BUG_FLOOR_FORGETS_LEAVER)
#define IF_MEMBER(o, l)    (SENDS_TO(o, l) -> RECORDS_OF(o) : 0)
#define MAY_BE_FLOOR(l, s) WITHIN(THROUGH(l, s) & (IF_MEMBER(0, l) | IF_MEMBER(1, l)), ARCHIVED)
#else
#define MAY_BE_FLOOR(l, s) WITHIN(THROUGH(l, s), ARCHIVED)
#endif

inline raiseFloor(l, s) {
  printf("log %d proposes floor %d\n", l, s);
  if :: logs[l].status == Open -> logs[l].floor = s :: else fi;
  logs[l].trimTo = s
}

#ifdef BUG_CLOSING_LEAVES_FLOOR
#define MAY_TRIM(l) TRIM
#else
#define MAY_TRIM(l) (TRIM && logs[l].status == Open)
#endif

proctype replies(byte l, s) {
  do
  :: d_step { /* a win acknowledges each member's records, and renews every member's lease */
       s > logs[l].won && logs[l].put[s].fate == Landed ->
       printf("log %d learns that it won slot %d\n", l, s);
       PROMISE(fresh, logs[l].staleFrom == 0 || s < logs[l].staleFrom);
       logs[l].won = s;
       logs[l].pending = logs[l].pending & ~logs[l].put[s].carried;
       logs[l].lease = logs[l].put[s].grant;
       for (i : 1 .. s) { logs[l].put[i].grant = 0 }
       j = UP_TO(UNWRAP(logs[l].put[s].carried));
       for (i : 0 .. OWNERS - 1) {
         if :: SERVING(i) -> owner[i].durable = owner[i].durable | (j & RECORDS_OF(i)) :: else fi
       }
       reveal(j);
       i = 0; j = 0
     }
  :: d_step {
       logs[l].put[s].fate == Flying && logs[l].slot[s] == SEAL ->
       printf("log %d finds slot %d sealed\n", l, s);
       logs[l].put[s].fate = Rejected;
       logs[l].put[s].grant = 0;
       logs[l].stopped = 1
     }
  :: d_step {
       MAY_TRIM(l) && s <= logs[l].won && logs[l].put[s].fate == Landed && MAY_BE_FLOOR(l, s) &&
       s > MAX(logs[l].floor, logs[l].trimTo) ->
       raiseFloor(l, s)
     }
  od
}
