/* Sizes. check.sh sets them for each configuration. */
#ifndef SLOTS
#define STORES     3       /* log stores */
#define EMPTIED    1       /* how many of them may come back empty, each any number of times */
#define SLOTS      2       /* how many slots the owner may send, at most 4 */
#define WINDOW     2       /* its W, at most 2 */
#define SUCCESSORS 1       /* at most 2 */
#define LEASE      0       /* in ticks. 0 leaves out time and reads: writes must be safe with any clocks */
#define PROOF      READ
#define PARTS      TRIM
#endif

/* PROOF says when a win in two log stores counts. */
#define READ        1  /* once the marker has been read in both. A win in all three needs no read */
#define ALWAYS_READ 2  /* the same, without that exception */
#define BENCH       3  /* as READ, and at once if the manifest has benched the third store */
#define LEASED      4  /* as READ, and at once under the lease */
#define GUARDED     5  /* at once, since a store refuses a segment if it lacks its marker */
#define FOURTH      6  /* not at all: there are four stores and no markers, and a win or a seal needs three */

/* PARTS is a sum of these. */
#define TRIM     1   /* the floor rises, and slots are deleted */
#define STRAYS   2   /* seals land one at a time, anywhere above the floor */
#define FOLLOWER 4
#define MOVE     8   /* the owner changes to a log in the main store, for its last slot at the latest */
#define COPY     16
#define REFUSAL  32  /* the owner may say "not committed" */
#define SHARED   64  /* the log is shared, so its successors do not overtake each other, and the first end recorded wins */
#define WITH(part) ((PARTS) & (part))

#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* ---- The stores ---- */

/* A store is a bit, so counterexamples call the log stores 1, 2 and 4. Most variables are sets of stores. */
#define LOG_STORES ((1 << STORES) - 1)
#define MAIN_STORE 16
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define QUORUM     (STORES / 2 + 1)

/* The log stores are alike, so it may as well be the first that forgets. */
#if defined(BUG_ZONAL_ALONE)
#define FORGETFUL 1
#elif defined(BUG_TWO_EMPTIED)
#define FORGETFUL 2
#else
#define FORGETFUL EMPTIED
#endif
/* A read of the marker in one of the other stores can only succeed, so it is not a step. */
#define RELIABLE (LOG_STORES >> FORGETFUL << FORGETFUL)

/* Slot s appends record s, and carries every record after those of its base. So a history is a number. */
typedef Slot {
  byte segments, seals;  /* the stores that hold each now */
  byte landed;           /* the stores in which the segment has ever been, as a reply or a read may tell at any later time */
  byte proven;           /* those of them whose marker was read afterwards */
  byte base;             /* the highest slot known won when it was sent */
  byte grant             /* ticks of lease that winning it would still give */
}
Slot slot[SLOTS + 1];    /* numbered from 1 */
byte marked = LOG_STORES;  /* the stores that hold the marker which the epoch names */

/* The epoch's stays: in the log stores, and then perhaps in the main store. */
#define QUICK 0
#define SLOW  1

mtype = { Unlisted, Open, Ended }

typedef Stay {
  mtype status = Unlisted;
  byte  last               /* once ended: its last segment, or zero */
}

/* The newest manifest. A create of the next one wins exactly when nobody has claimed since its author did. */
typedef Manifest {
  byte claims;             /* how many successors have claimed */
  Stay stay[2];
  byte floor;
  byte archived;           /* the set of records that are in archives */
  byte benched             /* the log store that successors must not count, if any */
}
Manifest head;

#define RECORDS(history) ((1 << (history)) - 1)
#define ALL_ENDED        (head.stay[QUICK].status != Open && head.stay[SLOW].status != Open)
#define FINAL            MAX(head.floor, MAX(head.stay[QUICK].last, head.stay[SLOW].last))

/* ---- The owner ---- */

byte sent, won;        /* the highest slot sent, and known won */
byte border = SLOTS;   /* slots above this are those of the stay in the main store */
byte lease = LEASE;    /* ticks left. The claim gave the first lease */

#define HOMES(s) ((s) > border -> MAIN_STORE : LOG_STORES)

/* ---- A successor ---- */

mtype = { Idle, Sealing, Waiting, Serving }

typedef Node {
  mtype phase = Idle;
  byte  last[2];   /* by stay: the highest segment that it has read, or where the stay begins */
  byte  sealed;    /* the stores in which it has sealed the window after that */
  byte  proven;    /* those of them whose marker it has read since */
  byte  wait       /* ticks until the owner's lease has run out */
}
Node node[SUCCESSORS];

/* Whether successor n can create the next manifest. */
#define NEWEST(n) (WITH(SHARED) || head.claims == (n) + 1)

byte i;    /* scratch: zero between steps */
