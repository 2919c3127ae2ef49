/* The manifest chain. Names are consecutive, never deleted, and told apart by a nonce, so a create
 * wins exactly when its author has read the newest manifest. Only that one, head, is kept; a node
 * that built on an older one is "behind". */

/* Whether node n believes that its next create won. A collected name can be won again. */
#ifdef BUG_DELETE_MANIFESTS
#define WINS_MANIFEST(n) true
#else
#define WINS_MANIFEST(n) (!node[n].behind)
#endif

/* Node n has just made head what it is. */
inline created(n) {
  for (i : 0 .. NODES - 1) { node[i].behind = (i != n && node[i].phase != Idle) }
  i = 0
}

#ifdef BUG_FORGET_DEBT
#define INHERITED_DEBT 0
#else
#define INHERITED_DEBT head.debt
#endif

/* The claim lists every epoch that has not ended, and owes the longest of their leases. */
inline createClaim(n) {
  head.debt = INHERITED_DEBT;
  for (i : 0 .. head.current) {
    if
#ifdef BUG_FORGET_EPOCHS
    :: head.epoch[i].status == Open && i < head.current ->
       head.epoch[i].status = Ended; head.epoch[i].last = head.epoch[i].floor
#endif
    :: head.epoch[i].status == Open ->
       logs[i].contested = 1;
#ifdef BUG_OWN_LEASE
       head.debt = MAX(head.debt, LEASE(n))
#else
       head.debt = MAX(head.debt, LEASE(i))
#endif
    :: else
    fi
  }
  head.current++;
  printf("node %d claims epoch %d, with a debt of %d\n", n, head.current, head.debt);
  head.epoch[head.current].status = Open;
  node[n].lease = LEASE(n) + DRIFT; /* it counts from when the claim was sent, which is now at the latest */
  created(n)
}

inline createEnds(n) {
  for (i : 0 .. node[n].epoch - 1) {
    if
    :: head.epoch[i].status == Open ->
       head.epoch[i].status = Ended; head.epoch[i].last = node[n].cursor[i];
       printf("node %d ends epoch %d at slot %d\n", n, i, head.epoch[i].last)
    :: else
    fi
  }
#ifdef BUG_CLEAR_DEBT_EARLY
  head.debt = 0;
#endif
  created(n)
}

/* The archives now hold records, which covers all earlier epochs and n's own up to newFloor. */
inline createMerge(n, records, newFloor) {
  for (i : 0 .. node[n].epoch - 1) {
    head.epoch[i].status = Merged; head.epoch[i].last = 0
  }
  head.epoch[node[n].epoch].floor = newFloor;
  head.archived = head.archived | records;
  head.debt = 0;
  created(n)
}

inline createRelease(n) {
  printf("node %d releases its epoch at slot %d\n", n, node[n].won);
  head.epoch[node[n].epoch].status = Ended;
  head.epoch[node[n].epoch].last = node[n].won;
  head.debt = 0;
  created(n)
}
