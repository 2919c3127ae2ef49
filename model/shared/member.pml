/* An owner that serves: it reads, archives, changes logs and hands over. */

inline retire(o) {
  owner[o].phase = Gone;
  owner[o].appended = 0; owner[o].durable = 0;
  for (i : 0 .. STAYS - 1) { owner[o].stay[i].through = 0 }
  i = 0
}

/* ---- Changing logs: add, switch, drop ---- */

#define LISTED(o, n)    ((head[DB(o)].stays & STAY(o, n)) != 0)
#define LISTS(o, n, l)  (LISTED(o, n) && owner[o].stay[n].log == l)
#define MAY_ADD(o)      (SERVING(o) && owner[o].current < DIGIT(MOVES, o) && NEXT_LOG(o) == NO_LOG)
/* A shared log may have been closed unknown to its node. An own log is listed only once. */
#define MAY_JOIN(o, l)  (l != LOG_OF(o) && (LOCAL(o, l) || OWN(o, l) && !LISTS(o, 0, l) && !LISTS(o, 1, l)))

#ifdef BUG_SWITCH_BEFORE_ADD
#define WINS_ADD(o) true
#else
#define WINS_ADD(o) (!BEHIND(o))
#endif

inline add(o, l) {
  printf("owner %d adds a stay in log %d\n", o, l);
  owner[o].stay[owner[o].current + 1].log = l;
  if :: !BEHIND(o) -> head[DB(o)].stays = head[DB(o)].stays | STAY(o, owner[o].current + 1) :: else fi;
  if
  :: OWN(o, l) -> /* it goes on from the last slot that an earlier stay sent, which may be empty */
#ifndef BUG_RETURN_TO_OLD_FLOOR
     logs[l].floor = logs[l].sent;
#endif
     logs[l].won = logs[l].sent;
     logs[l].pending = 0;
     logs[l].lease = 0
  :: else
  fi
}

#ifdef BUG_SWITCH_SKIPS_SENT
#define SENT_AGAIN(o) 0
#else
#define SENT_AGAIN(o) (owner[o].appended & ~owner[o].durable)
#endif

inline switchLogs(o) {
  printf("owner %d switches to log %d, having appended %x\n", o, NEXT_LOG(o), owner[o].appended);
#ifdef BUG_DROP_LEAVERS_PARTS
  logs[LOG_OF(o)].pending = logs[LOG_OF(o)].pending & ~PARTS(RECORDS_OF(o), owner[o].current);
#endif
#ifdef BUG_DROP_WHEN_ACKS_ARCHIVED
  owner[o].stay[owner[o].current].through = owner[o].durable;
#else
  owner[o].stay[owner[o].current].through = owner[o].appended;
#endif
  owner[o].current++;
  logs[LOG_OF(o)].pending = logs[LOG_OF(o)].pending | PARTS(SENT_AGAIN(o), owner[o].current)
}

#ifdef BUG_DROP_BEFORE_SWITCH
#define LEFT(o, n) (n < owner[o].current || n == owner[o].current && NEXT_LOG(o) != NO_LOG && owner[o].appended == 0)
#else
#define LEFT(o, n) (n < owner[o].current)
#endif
#define MAY_DROP(o, n) (SERVING(o) && !BEHIND(o) && LISTED(o, n) && LEFT(o, n) && \
                        WITHIN(owner[o].stay[n].through, head[DB(o)].archived))

inline drop(o, n) {
  printf("owner %d drops its stay in log %d\n", o, owner[o].stay[n].log);
  head[DB(o)].stays = head[DB(o)].stays & ~STAY(o, n);
  owner[o].stay[n].through = 0
}

/* ---- Being replaced ---- */

/* A record is certainly not committed if no earlier stay can hold it, and no segment of the current
 * log has landed or still can. While that log runs on, every part that it was handed still can. */
inline refuse(o) {
  j = owner[o].appended & ~owner[o].durable;
#ifndef BUG_REFUSE_AFTER_SWITCH
  j = j & ~(owner[o].stay[0].through | owner[o].stay[1].through);
#endif
  k = LOG_OF(o);
  if
  :: k != NO_LOG ->
#ifndef BUG_REFUSE_WHILE_LOG_RUNS
     if :: !logs[k].stopped -> j = j & ~UNWRAP(logs[k].pending) :: else fi;
#endif
     for (i : 1 .. logs[k].sent) {
       if :: logs[k].put[i].fate != Rejected -> j = j & ~UNWRAP(logs[k].put[i].carried) :: else fi
     }
  :: else
  fi;
  printf("owner %d refuses records %x\n", o, j);
  reportRefused(j);
  i = 0; j = 0; k = 0
}

/* A last record, which the log has been handed but has not yet sent. */
inline handOneMore(o) {
  logs[LOG_OF(o)].pending = logs[LOG_OF(o)].pending | PARTS(NEXT_RECORD(o), owner[o].current);
  owner[o].appended = owner[o].appended | NEXT_RECORD(o)
}

#define MAY_LOSE(o) (SERVING(o) && BEHIND(o) && DIGIT(RECORDS, o) > 0)

inline lose(o) {
  printf("owner %d loses a manifest\n", o);
  refuse(o);
#ifdef BUG_DROP_LOSERS_PARTS
  logs[LOG_OF(o)].pending = logs[LOG_OF(o)].pending & ~PARTS(RECORDS_OF(o), owner[o].current);
#endif
  retire(o)
}

/* ---- Reading ---- */

#define REPLACED(o) (head[DB(o)].served > o)

/* The log whose lease owner o reads under. */
#ifdef BUG_KEEP_OLD_LEASE
#define LEASE_LOG(o) owner[o].stay[0].log
#else
#define LEASE_LOG(o) LOG_OF(o)
#endif

/* Without a lease a read waits for a win that covers this moment. Slots were sent in order, so
 * those whose lease would cover it are the highest. */
inline readStale(l) {
  PROMISE(fresh, logs[l].lease == 0);
  logs[l].staleFrom = logs[l].won + 1;
  for (i : logs[l].won + 1 .. logs[l].sent) {
    if :: logs[l].put[i].grant == 0 && logs[l].staleFrom == i -> logs[l].staleFrom++ :: else fi
  }
  i = 0
}

#define INHERITS(o)   ((head[DB(o)].stays & ~STAYS_OF(o)) != 0)
#define UNARCHIVED(o) (!WITHIN(owner[o].durable, head[DB(o)].archived))
#define HAS_HEIR(o)   (o < 2 && DB(2) == DB(o) || o < 3 && DB(3) == DB(o))

#ifdef BUG_RELEASE_UNDRAINED
#define DRAINED(o) true
#else
#define DRAINED(o) (owner[o].durable == owner[o].appended)
#endif

proctype member(byte o) {
  byte target;
  do
     /* Only a read that comes after a successor has begun to serve can do harm. */
  :: d_step { CLOCK && SERVING(o) && REPLACED(o) && LEASE_LOG(o) != NO_LOG && logs[LEASE_LOG(o)].staleFrom == 0 ->
              k = LEASE_LOG(o);
              printf("owner %d has been replaced, and reads under the lease of log %d\n", o, k);
              readStale(k);
              k = 0 }

     /* A merge. The first also drops the stays that the claim inherited. */
  :: d_step { SERVING(o) && !BEHIND(o) && (UNARCHIVED(o) || INHERITS(o)) ->
              printf("owner %d archives %x\n", o, owner[o].durable);
              head[DB(o)].archived = owner[o].durable;
              head[DB(o)].stays = head[DB(o)].stays & STAYS_OF(o) }

  :: atomic {
       MAY_ADD(o) && WINS_ADD(o) ->
       select (target : 0 .. LOGS - 1);
       d_step { if :: MAY_JOIN(o, target) -> add(o, target) :: else fi; target = 0 }
     }
  :: d_step { SERVING(o) && NEXT_LOG(o) != NO_LOG -> switchLogs(o) }
  :: d_step { MAY_DROP(o, 0) -> drop(o, 0) }
  :: d_step { MAY_DROP(o, 1) -> drop(o, 1) }

     /* A planned handover, which closes and seals nothing. */
  :: d_step { SERVING(o) && !BEHIND(o) && HAS_HEIR(o) && DRAINED(o) ->
              printf("owner %d archives %x and hands over\n", o, owner[o].durable);
              head[DB(o)].archived = owner[o].durable;
              head[DB(o)].stays = 0;
              retire(o) }

  :: d_step { MAY_LOSE(o) -> lose(o) }
  :: d_step { MAY_LOSE(o) && NEXT_RECORD(o) != 0 && LOG_OF(o) != NO_LOG -> handOneMore(o); lose(o) }
  od
}
