/* Closing a log, ending it and collecting it. Anyone may do any of these, at any time: a successor,
 * one that was overtaken long ago, or a collector that has found the log in a listing. */

/* Slots that the writer will never reach are as good as sealed. */
#define SEALED(l, s)      ((s) > DIGIT(SLOTS, l) || logs[l].slot[s] == SEAL)
#define RUN_AFTER(l, s)   (SEALED(l, s + 1) && (WINDOW(l) < 2 || SEALED(l, s + 2)))

/* Where a run of seals may start: at the floor that closing froze, or at a segment above it. */
#ifdef BUG_SEAL_FROM_MEMBER
#define STARTS_RUN(l, s)  (s <= logs[l].floor || logs[l].slot[s] == SEGMENT)
#else
#define STARTS_RUN(l, s)  (s == logs[l].floor || s > logs[l].floor && logs[l].slot[s] == SEGMENT)
#endif

#ifdef BUG_LAST_END_WINS
#define MAY_END(l) logs[l].contested
#else
#define MAY_END(l) (logs[l].status == Closed)
#endif

/* The members' own manifests must show all their parts archived. An old one can only show less. */
#ifdef BUG_COLLECT_FOR_ONE_MEMBER
#define MAY_COLLECT(l) (logs[l].status == Ended && WITHIN(THROUGH(l, logs[l].last) & RECORDS_IN(1), ARCHIVED))
#else
#define MAY_COLLECT(l) (logs[l].status == Ended && WITHIN(THROUGH(l, logs[l].last), ARCHIVED))
#endif

/* A successor closes the shared logs that its claim lists, and a collector any that has been used. */
#define WANTED(l)    (((owner[2].unended | owner[3].unended) >> l & 1) != 0)
#define MAY_CLOSE(l) (SHARED(l) && logs[l].status == Open && (WANTED(l) || COLLECT && logs[l].sent > 0))

inline close(l) {
  printf("log %d is closed at floor %d\n", l, logs[l].floor);
  logs[l].status = Closed;
  logs[l].contested = 1
}

proctype closer(byte l) {
  byte s;
  do
  :: d_step { MAY_CLOSE(l) -> close(l) }
  :: atomic {
       MAY_END(l) ->
       select (s : 0 .. MAX_SLOTS);
       d_step {
         if
         :: STARTS_RUN(l, s) && RUN_AFTER(l, s) ->
            printf("log %d ends at slot %d\n", l, s);
            logs[l].status = Ended;
            logs[l].last = s
         :: else
         fi;
         s = 0
       }
     }
  :: d_step { COLLECT && SHARED(l) && MAY_COLLECT(l) ->
              printf("log %d is collected\n", l);
              logs[l].status = Collected;
              logs[l].swept = 1 }
  od
}
