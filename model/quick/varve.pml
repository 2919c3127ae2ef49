/* The quick log: one epoch's slots in three log stores, of which a segment must win two. This protocol is
 * not built yet. README.md says what is left out, and why.
 *
 * Nothing is fair: any process may stop for as long as it likes, or for ever, between any two steps. That
 * is how nodes pause and crash, and how a store is cut off or destroyed.
 *
 * Each BUG_ switch removes one rule, or one thing that the stores are trusted for. */

#include "state.pml"
#include "promises.pml"
#include "store.pml"
#include "owner.pml"
#include "successor.pml"
#include "readers.pml"
#include "scenarios.pml"

#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

#if LEASE
proctype clock() {
  do
  :: d_step {
       printf("tick\n");
#ifndef BUG_LEASED_AND_FROZEN
       COUNT_DOWN(lease);
#endif
       for (i : 1 .. SLOTS) { COUNT_DOWN(slot[i].grant) }
       for (i : 0 .. SUCCESSORS - 1) { COUNT_DOWN(node[i].wait) }
       i = 0
     }
  od
}
#endif

init {
  byte n, s, x;
  atomic {
    head.stay[QUICK].status = Open;
    run owner();
    for (s : 1 .. SLOTS) {
      run replies(s);
      if :: WITH(FOLLOWER) -> run follower(s) :: else fi;
      for (x : 0 .. STORES - 1) { run requests(s, 1 << x) }
      if :: WITH(MOVE) -> run requests(s, MAIN_STORE) :: else fi
    }
    for (x : 0 .. FORGETFUL - 1) { run forgetful(1 << x) }
    for (n : 0 .. SUCCESSORS - 1) {
      run successor(n);
      for (x : 0 .. STORES - 1) { run sealer(n, QUICK, 1 << x) }
      if :: WITH(MOVE) -> run sealer(n, SLOW, MAIN_STORE) :: else fi
    }
#if WITH(COPY)
    run copy();
#endif
#if LEASE
    run clock();
#endif
#ifdef REACH
    run witness();
#endif
  }
}
