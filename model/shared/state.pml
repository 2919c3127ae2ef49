/* Sizes. check.sh sets them for each configuration: one decimal digit for each owner or log. */
#ifndef DBS
#define DBS       1212  /* each owner's database, 1 or 2; or 9 if there is no such owner */
#define NODES     1123  /* its node */
#define RECORDS   1100  /* how many records it may append: at most 2 */
#define MOVES     1100  /* how often it may change logs: at most twice */
#define WRITERS   1159  /* each log's writer: node 1 to 3 if it is shared, 5 + o if it is owner o's own; or 9 */
#define SLOTS     2110  /* how many slots its writer may send */
#define WINDOWS   2111  /* its W: at most 2 */
#define LEASES    1111  /* its lease, in ticks */
#define CLOCK     0     /* 0 leaves out time and reads: writes must be safe with any clocks */
#define DELETES   3     /* 1 lets floors rise, 2 lets logs be collected, and 3 does both */
#define MAX_SLOTS 2     /* the largest digit of SLOTS */
#endif

#define OWNERS 4
#define LOGS   4
#define STAYS  3  /* of each owner */
#define ABSENT 9
#define TRIM    (DELETES & 1)
#define COLLECT (DELETES >> 1)
#define NO_LOG LOGS

#define DIGIT(x, n) ((x) / ((n) == 0 -> 1000 : ((n) == 1 -> 100 : ((n) == 2 -> 10 : 1))) % 10)
#define EXISTS(o)   (DIGIT(DBS, o) != ABSENT)
#define DB(o)       (DIGIT(DBS, o) - 1)
#define SHARED(l)   (DIGIT(WRITERS, l) < 5)
#define LOCAL(o, l) (DIGIT(WRITERS, l) == DIGIT(NODES, o))
#define OWN(o, l)   (DIGIT(WRITERS, l) == 5 + (o))
#define OWN_LOG(o)  (OWN(o, 1) -> 1 : (OWN(o, 2) -> 2 : (OWN(o, 3) -> 3 : NO_LOG)))
#define WINDOW(l)   DIGIT(WINDOWS, l)
#define LEASE(l)    (CLOCK * DIGIT(LEASES, l))
#define MAX(a, b)   ((a) > (b) -> (a) : (b))

/* Every lease lasts DRIFT ticks longer than its holder thinks, and a successor allows for that. */
#define DRIFT CLOCK

/* A record is a bit and a history is a set of them. Each owner has two. */
#define RECORD(o, k)     (1 << (2 * (o) + (k)))
#define RECORDS_OF(o)    (3 << (2 * (o)))
#define IF_IN(d, o)      (DB(o) == (d) -> RECORDS_OF(o) : 0)
#define RECORDS_IN(d)    (IF_IN(d, 0) | IF_IN(d, 1) | IF_IN(d, 2) | IF_IN(d, 3))
#define WITHIN(a, b)     (((a) & ~(b)) == 0)
/* Records are acknowledged in order, so an owner's second stands for its first too. */
#define UP_TO(records)   ((records) | ((records) & 170) >> 1)

/* A part is a record and the number of the stay that it was sent in. A set of parts has a byte for
 * each number. */
#define PARTS(records, n)  ((records) << (8 * (n)))
#define OF_STAY(parts, n)  ((parts) >> (8 * (n)) & 255)
#define UNWRAP(parts)      (OF_STAY(parts, 0) | OF_STAY(parts, 1) | OF_STAY(parts, 2))

/* A stay is a bit too. Their order is that of a manifest's list. */
#define STAY(o, n)  (1 << (STAYS * (o) + (n)))
#define STAYS_OF(o) (7 << (STAYS * (o)))

/* ---- A log ---- */

#define EMPTY   0
#define SEAL    1
#define SEGMENT 2

/* What became of a segment, as the store knows it. */
mtype = {
  Flying,    /* sent, perhaps several times; it has not landed yet */
  Landed,    /* it has been in its slot, whether or not the writer knows */
  Rejected   /* its one and only attempt was answered "sealed" */
}

typedef Put {
  mtype fate;
  byte  base;                /* the highest slot known won when it was sent */
  int   carried;             /* the parts in it */
  byte  through;             /* its records and all before them: the members' positions at this slot */
  byte  grant                /* ticks of lease that winning it would still give */
}

mtype = { Open, Closed, Ended, Collected }

typedef Log {
  /* In the store. */
  byte  slot[MAX_SLOTS + 1]; /* numbered from 1 */
  bit   contested;           /* it has been closed, so seals may be on their way */
  byte  trimTo;              /* deletes may be on their way for slots up to here, */
  bit   swept;               /* and for every slot that was ever seen to hold a segment */

  /* Its newest manifest. Each is a compare-and-swap on the one before. For a database's own log
   * these are fields of the database's manifest. */
  mtype status = Open;
  byte  floor;
  byte  last;                /* once ended: its last segment, or the floor */

  /* In its writer's memory. */
  Put   put[MAX_SLOTS + 1];
  byte  sent, won;           /* the highest slot sent, and known won */
  int   pending;             /* the parts that it has been handed, and that are not yet durable */
  bit   stopped;             /* it has seen a seal, or has collected the log */
  byte  lease;               /* ticks left */
  byte  staleFrom            /* if a stale read awaits its proof: the lowest slot that would give it */
}
Log logs[LOGS];

#define THROUGH(l, s) logs[l].put[s].through

/* ---- A database ---- */

/* Its newest manifest. Only the newest claimant can create the next. */
typedef Manifest {
  byte  claimant;            /* the owner of the newest epoch */
  byte  archived;            /* the records that are in archives */
  short stays;               /* the stays whose logs may hold more, and whose leases may be running */
  byte  served               /* not stored: the newest owner that has begun to serve */
}
Manifest head[2];

#define ARCHIVED  (head[0].archived | head[1].archived)
#define BEHIND(o) (head[DB(o)].claimant != (o))

mtype = { Idle, TakingOver, Waiting, Serving, Gone, Overtaken }

typedef Stay {
  byte log = NO_LOG;
  byte through               /* once it has been left: the records cut by then */
}

typedef Owner {
  mtype phase = Idle;
  byte  appended, durable;   /* its history, and how much of it is known to be in the store */
  Stay  stay[STAYS];
  byte  current;             /* the stay that it sends to. The next may have been added already. */

  short inherited;           /* during a takeover: the stays that its claim lists, */
  byte  unended;             /* the set of their logs whose end it has not seen, */
  byte  sealing = NO_LOG;    /* the one that it is looking at, */
  byte  cursor;              /* the last segment that it has found there, */
  byte  wait                 /* and ticks until the old leases have run out */
}
Owner owner[OWNERS];

#define LOG_OF(o)      owner[o].stay[owner[o].current].log
#define NEXT_LOG(o)    (owner[o].current < STAYS - 1 -> owner[o].stay[owner[o].current + 1].log : NO_LOG)
#define LOG_OF_STAY(x) owner[(x) / STAYS].stay[(x) % STAYS].log
#define SERVING(o)     (owner[o].phase == Serving)

byte i, j, k;                /* scratch: zero between steps */
