/* States that the model must be able to reach, or its promises could hold for want of anything
 * happening. With -DREACH=Name, reaching one is reported as a violation of "unreached". */

#define RECOVERED (adopted != NEVER)
#define EMPTY_ONE (marked != LOG_STORES)

/* The owner commits, and a successor takes over, while the last store hears nothing. */
#define OneStoreCutOff (won > 0 && RECOVERED && slot[1].segments == 3 && slot[2].seals == 3)

/* An acknowledged segment is left in one store, and a successor recovers it. */
#define LastCopy (won == 1 && EMPTY_ONE && slot[1].segments == 2 && head.stay[QUICK].status == Open && CLOSED(0) && node[0].last[QUICK] == 1)

/* The owner wakes after its epoch has ended, and its segment lands in two stores, of which one has forgotten its seal. */
#define FalseWin (adopted == 0 && COUNT(slot[1].segments) == 2 && refused == 1)

/* Two stores hold seals in a slot whose record is committed all the same. */
#define KeptBehindSeals (adopted == 1 && COUNT(slot[1].seals) == 2)

/* Two successors have each sealed a window in two stores, after different segments. */
#define RivalEnds (CLOSED(0) && CLOSED(1) && node[0].last[QUICK] != node[1].last[QUICK])

/* Recovery joins an archive, whose slot is gone, to a segment above the floor. That is then swept. */
#define TrimmedAndSwept (head.floor == 1 && adopted == 2 && won == 2 && slot[1].segments == 0 && slot[2].segments == 0)

/* A follower uses a record that its owner never hears of. */
#define FollowerAhead (used > won && RECOVERED)

/* Two log stores hear nothing. The owner commits in the main store, and a successor needs no log store. */
#define TwoStoresOut (border == 1 && slot[1].segments == 2 && won > 1 && head.stay[QUICK].status == Unlisted && RECOVERED)

/* A successor ends both stays, and each has records. */
#define BothStays (RECOVERED && head.stay[QUICK].last > 0 && head.stay[SLOW].last > 0)

/* The owner may still read after its epoch was ended. */
#define ReadDuringTakeover (won > 0 && lease > 0 && RECOVERED)

/* A successor serves, after the owner has renewed its lease. */
#define ServesAfterLease (won > 0 && SUCCESSOR_SERVES)

/* A copy has a record that production's history lacks. */
#define CopyAhead (RECOVERED && copyTail > adopted)

/* Production has trimmed a segment that a copy needs. */
#define CopyBehind copyGap

#ifdef REACH
proctype witness() {
  d_step { REACH -> PROMISE(unreached, false) }
}
#endif
