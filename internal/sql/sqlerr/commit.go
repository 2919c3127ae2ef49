package sqlerr

// EndingTransaction returns the error of a commit that a client has not asked for by name. Only
// its SQLSTATE can tell the client that the transaction is gone, and not just the statement.
func EndingTransaction(err error) error {
	if err == nil || EndsTransaction(err) {
		return err
	}
	refusal := Translate(err)
	return NotCommitted.New("Not committed; the transaction was rolled back, as its commit failed with error %d: %s", refusal.Num, refusal.Message)
}

// PartlyCommitted returns the error of work that has failed after an earlier part of it "was" or "may have been" committed.
func PartlyCommitted(was string, rest error) error {
	return UnknownOutcome.New("An earlier part of this work %s committed; check before running it again (the rest: %s)", was, Translate(rest).Message)
}
