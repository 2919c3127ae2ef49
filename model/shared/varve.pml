/* Logs that several databases share, as in docs/shared-log.md. README.md says what is left out.
 *
 * An owner is one epoch of one database. Owners 0 and 1 begin as the members of log 0, and owners
 * 2 and 3 are successors. As in the model of one log, nothing is fair: any process may stop for
 * ever between any two steps, which is how nodes pause and crash.
 *
 * Each BUG_ switch removes one rule. */

#include "state.pml"
#include "promises.pml"
#include "writer.pml"
#include "member.pml"
#include "closer.pml"
#include "successor.pml"
#include "scenarios.pml"

#if CLOCK
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

proctype clock() {
  do
  :: d_step {
       printf("tick\n");
       for (i : 0 .. OWNERS - 1) { COUNT_DOWN(owner[i].wait) }
       for (i : 0 .. LOGS - 1) {
         COUNT_DOWN(logs[i].lease);
         for (j : 1 .. MAX_SLOTS) { COUNT_DOWN(logs[i].put[j].grant) }
       }
       i = 0; j = 0
     }
  od
}
#endif

init {
  byte n, s;
  atomic {
    for (n : 0 .. OWNERS - 1) {
      if
      :: EXISTS(n) && n < 2 ->
         owner[n].phase = Serving; owner[n].stay[0].log = 0;
         head[DB(n)].stays = STAY(n, 0); head[DB(n)].claimant = n;
         run member(n)
      :: EXISTS(n) && n >= 2 -> run successor(n); run member(n)
      :: else
      fi
    }
    for (n : 0 .. LOGS - 1) {
      if :: DIGIT(WRITERS, n) != ABSENT -> run writer(n); run closer(n) :: else fi;
      for (s : 1 .. DIGIT(SLOTS, n)) { run requests(n, s); run replies(n, s) }
    }
#if CLOCK
    run clock();
#endif
#ifdef REACH
    run witness();
#endif
  }
}
