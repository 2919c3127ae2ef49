package version

// An expression version is stamped on each table that stores generated columns, or has indexes on
// expressions. It says whose answers those hold. The numbers are stored, and never change. Release 0.1.0 has 1.
const (
	// OwnPlanner evaluates expressions without go-mysql-server's planner.
	OwnPlanner int = 2
	// CorrectedValues changes the answers of a few expressions: see expr.Corrected, and expr.Env.ForIndex.
	CorrectedValues int = 3
	// CorrectedBytes changes those of a few more: see expr.CorrectedAgain.
	CorrectedBytes int = 4
	// CorrectedConversions changes how a few collate or convert a value: see expr.CorrectedFrom and expr.ConvertsAnew.
	CorrectedConversions int = 5
	// PlainNumbers corrects the digits of generated text that is just a number: see expr.SpellsAnew.
	PlainNumbers int = 6
	// DecodedLiterals takes a literal of bytes for text in the set of the column beside it. It is the last of release 0.2.0.
	DecodedLiterals int = 7
	// LatestExpressions is this build's, and is stamped once Release040 is finalised. Raise it in each release that changes an answer.
	// Release 0.3.0 has 8.
	LatestExpressions int = 9
)
