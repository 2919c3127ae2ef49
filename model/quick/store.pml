/* The stores and the requests on their way to them: one process for each slot in each store.
 *
 * A request that was ever sent may be applied at any later time, any number of times, or never.
 * That covers retries, lost requests, and requests that outlive their sender. */

#define VACANT(s, store) (((slot[s].segments | slot[s].seals) & (store)) == 0)

#if PROOF == GUARDED
#define ADMITS(store) ((marked | MAIN_STORE) & (store))
#else
#define ADMITS(store) true
#endif

/* Whether a sweep may have read a segment in this slot of this store. The model forgets where the
 * slots up to the highest won one have landed, so it lets a sweep delete those anywhere. */
#ifdef BUG_SWEEP_EVERYWHERE
#define WAS_READ(s, store) (s <= won || slot[s].landed != 0)
#else
#define WAS_READ(s, store) (s <= won || (slot[s].landed & (store)))
#endif

#ifdef BUG_SWEEP_BEFORE_END
#define SWEEPING (head.claims > 0)
#else
#define SWEEPING (ALL_ENDED && (RECORDS(FINAL) & ~head.archived) == 0)
#endif

/* A delete hits whatever the name holds when it arrives. */
#define DOOMED(s, store) (s <= head.floor || SWEEPING && WAS_READ(s, store))

inline erase(s, store) {
  slot[s].segments = slot[s].segments & ~store;
  slot[s].seals = slot[s].seals & ~store
}

proctype requests(byte s, store) {
  do
  :: d_step { /* the owner's create */
       s <= sent && (HOMES(s) & store) && VACANT(s, store) && ADMITS(store) ->
       printf("slot %d lands in store %d\n", s, store);
       slot[s].segments = slot[s].segments | store;
       if :: s > won -> slot[s].landed = slot[s].landed | store :: else fi
     }
#if WITH(STRAYS)
  :: d_step { /* some successor's create: far ahead, or long out of date */
       head.claims > 0 && s > head.floor && (HOMES(s) & store) && VACANT(s, store) ->
       printf("slot %d is sealed in store %d\n", s, store);
       slot[s].seals = slot[s].seals | store
     }
#endif
#if WITH(TRIM)
  :: d_step {
       DOOMED(s, store) && !VACANT(s, store) ->
       printf("slot %d is deleted in store %d\n", s, store);
       erase(s, store);
       checkStored()
     }
#endif
#ifdef BUG_EMPTIED_GRADUALLY
  :: d_step {
       !(RELIABLE & store) && !VACANT(s, store) ->
       printf("store %d loses slot %d, and still has its marker\n", store, s);
       erase(s, store)
     }
#endif
  od
}

#ifdef BUG_STALE_MARKER
#define SHOWS_MARKER(store) true
#else
#define SHOWS_MARKER(store) (marked & (store))
#endif

/* The wins that a read of the marker counts for: those whose replies had come when it was sent. */
#ifdef BUG_READ_BESIDE_CREATE
#define PRECEDES_READ(s, store) (s > won && s <= sent)
#else
#define PRECEDES_READ(s, store) (slot[s].landed & (store))
#endif

/* A store that may come back empty. */
proctype forgetful(byte store) {
  do
  :: d_step {
       printf("store %d comes back empty\n", store);
       marked = marked & ~store;
       for (i : 1 .. SLOTS) { erase(i, store) }
       checkStored()
     }
  :: d_step { /* The owner's read, or a follower's. A 404, stale or not, changes nothing. */
       SHOWS_MARKER(store) ->
       printf("the marker is read in store %d\n", store);
       for (i : 1 .. SLOTS) {
         if :: PRECEDES_READ(i, store) -> slot[i].proven = slot[i].proven | store :: else fi
       }
       i = 0
     }
#ifdef BUG_MARKER_SENT_TWICE
  :: d_step { printf("a create of the marker lands in store %d\n", store); marked = marked | store }
#endif
  od
}
