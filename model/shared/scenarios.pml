/* States that the model must be able to reach, or its promises could hold for want of anything
 * happening. With -DREACH=Name, reaching one is reported as a violation of "unreached". */

#define SEEN_FROM(o)   ((seen & RECORDS_OF(o)) != 0)
#define LANDED_IN(l)   (logs[l].put[1].fate == Landed && (UNWRAP(logs[l].put[1].carried) & RECORDS_OF(0)) != 0)

/* Two successors recover a record each from one log. */
#define BothTaken (SERVING(2) && owner[2].appended != 0 && SERVING(3) && owner[3].appended != 0 && ARCHIVED == 0)

/* One member is taken by force, and the other then commits in a new log. */
#define BystanderGoesOn (SERVING(2) && owner[1].current == 1 && SEEN_FROM(1) && logs[0].last == 0)

/* A successor recovers a record that is in both logs. */
#define RecordInTwoLogs (LANDED_IN(0) && LANDED_IN(1) && SERVING(2) && owner[2].appended != 0)

/* The old log acknowledges a record after the switch. */
#define LateAcknowledgment (owner[0].stay[0].through != 0 && SEEN_FROM(0) && logs[1].sent == 0 && logs[0].won > 0)

#define Refusal (refused != 0 && SEEN_FROM(1))

/* A claim inherits two stays in one shared log, and one in the database's own log between them. */
#define ThreeStays (owner[2].inherited == STAYS_OF(0))

/* The database's own log acknowledges a record above a floor that is an empty slot. */
#define OwnLogAgain (owner[0].current == 2 && logs[0].floor > 0 && logs[0].put[logs[0].floor].fate == Flying && \
                     logs[0].won > logs[0].floor && SEEN_FROM(0))

#define CollectedBySelf (logs[0].status == Collected && !logs[0].contested && SEEN_FROM(0) && SERVING(2))

#define CollectedAndSwept (logs[0].swept && LANDED_IN(0) && logs[0].slot[1] == EMPTY && logs[0].floor == 0)

/* The first successor is so slow that the second has had the log collected. */
#define OvertakenFails (owner[2].phase == Overtaken && SERVING(3) && logs[0].swept)

/* A successor has to wait for the leases of two logs. */
#define TwoLeasesRunning (owner[2].unended == 3 && logs[0].lease > 0 && logs[1].lease > 0)

/* A successor on the same node sends to the log that it has had ended. */
#define JoinsClosedLog (SERVING(2) && owner[2].current == 1 && OF_STAY(logs[0].pending, 1) != 0)

#ifdef REACH
proctype witness() {
  d_step { REACH -> PROMISE(unreached, false) }
}
#endif
