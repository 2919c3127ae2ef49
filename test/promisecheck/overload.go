package main

// startOverload adds clients that never rest, and that try again at once when they are refused.
// They are judged as all others are, so a refusal that had any effect breaks a rule.
func startOverload() {
	n := *overload / 8
	spawn(2*n, "main", 0, mix(false))
	spawn(n, "main", 0, (*worker).hot)
	spawn(n, "main", 0, (*worker).careless)
	spawn(4*n, work, 0, (*worker).flood)
}

// flood inserts rows that nobody else wants, so that it waits for cores and for the log, and never for a lock.
func (w *worker) flood() {
	if w.one(2) { // the join costs the node far more than the client, so that it is the node that saturates
		w.finish(w.do("INSERT INTO marks SELECT ?, MIN(CRC32(a.n * b.n)) MOD 1 FROM nums a, nums b", w.batch("flood", 1).ID))
		return
	}
	e := w.batch("flood in a transaction", 2)
	w.transact(w.step("INSERT INTO marks VALUES (?, 0)", e.ID), w.step("INSERT INTO marks VALUES (?, 1)", e.ID))
}
