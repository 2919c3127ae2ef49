/* What clients have been told, and the promises that are checked against it. */

#define NEVER 255

byte used;              /* the last record that was acknowledged, or that a follower used */
byte refused = NEVER;   /* the first record that was reported as not committed */
byte adopted = NEVER;   /* the history that successors have recovered */

/* Each promise is a variable so that a counterexample names it. */
bit durable  = 1;  /* a successor's history has all that was acknowledged, and all successors agree */
bit readable = 1;  /* the stores hold all that was acknowledged, and all that a successor needs */
bit fenced   = 1;  /* a replaced owner acknowledges nothing that its successor lacks */
bit honest   = 1;  /* a refused record is in no history */
bit settled  = 1;  /* no follower uses a record that the final history lacks */
bit fresh    = 1;  /* the owner has no lease once a successor serves */
bit apart    = 1;  /* a copy neither creates nor deletes anything in production's log */
bit unreached = 1; /* see scenarios.pml */

/* A removed rule may break several promises, and the search is for the one that checks.sh names. */
#ifdef EXPECTED
#define PROMISE(name, holds) name = (holds); assert(EXPECTED); name = 1
#else
#define PROMISE(name, holds) name = (holds); assert(name)
#endif

inline checkHistories() {
  PROMISE(settled, used <= adopted);
  PROMISE(honest, refused > MAX(used, (adopted == NEVER -> 0 : adopted)))
}

inline use(history) {
  used = MAX(used, history);
  checkHistories()
}

inline adopt(history) {
  PROMISE(durable, history >= won && (adopted == NEVER || adopted == history));
  adopted = history;
  checkHistories()
}

/* Follows bases down from slot i to the archives. It leaves in i a slot that no store holds, or else zero. */
inline findLoss() {
  do
  :: (RECORDS(i) & ~head.archived) == 0 -> i = 0; break
  :: else ->
     if
     :: slot[i].segments == 0 -> break
     :: else -> i = slot[i].base
     fi
  od
}

/* Two emptied stores may take records with them. Every other promise must hold even then. */
#define EXCUSED (STORES - COUNT(marked) > 1)

inline checkStored() {
  i = won;
  findLoss();
  PROMISE(readable, i == 0 || EXCUSED);
  i = FINAL;
  findLoss();
  PROMISE(readable, i == 0 || EXCUSED);
  i = 0
}
