package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Opening says whether a client means the statements that follow some text to be in a transaction.
type Opening uint8

// The openings. Each asks for more care than the one before.
const (
	OpensNothing Opening = iota
	// MayOpen is a CALL, or anything else whose text does not tell.
	MayOpen
	// OpensOne is BEGIN and its like.
	OpensOne
	// OpensAll turns autocommit off.
	OpensAll
)

// OpeningOf returns what the statements of a text would have left open. It goes by their words, since they may not parse.
func OpeningOf(text string, options sqlparser.ParserOptions) Opening {
	var transaction, autocommit Opening
	for l := newLexer(text, options); ; {
		first, ok := l.next()
		if !ok {
			return max(transaction, autocommit)
		} else if first.Is(";") {
			continue
		}
		switch words := l.restOfStatement(first); {
		case words.compound: // the semicolons that follow may be its body's
			return max(transaction, autocommit, MayOpen)
		case first.Is("begin"), words.begins:
			transaction = OpensOne
		case first.Is("commit", "rollback") && !words.toSavepoint:
			transaction = OpensNothing
		case first.Is("call", "execute"):
			transaction = max(transaction, MayOpen)
		case words.setsAutocommit:
			autocommit = words.autocommit
		}
	}
}

// openingWords is what one statement says about transactions.
type openingWords struct {
	begins, compound, toSavepoint, setsAutocommit bool
	autocommit                                    Opening
}

func (l *lexer) restOfStatement(first Token) (words openingWords) {
	var name, value Token
	last := first
	for t, ok := l.next(); ok && !t.Is(";"); t, ok = l.next() {
		switch {
		case first.Is("start", "xa"):
			words.begins = words.begins || t.Is("transaction", "start", "begin")
		case first.Is("commit", "rollback"):
			words.begins = words.begins || t.Is("chain") && !last.Is("no")
			words.toSavepoint = words.toSavepoint || t.Is("to")
		case first.Is("create"):
			words.compound = words.compound || t.Is("begin")
		case first.Is("set") && last.Is("=", ":=") && namesAutocommit(name):
			words.setsAutocommit, words.autocommit, value = true, max(words.autocommit, openingOfAutocommit(t.Value())), t
		case words.setsAutocommit && last == value && !t.Is(","): // that only began an expression
			words.autocommit = max(words.autocommit, MayOpen)
		}
		name, last = last, t
		if name.Is("global", "persist") { // whose variable is not the session's
			last = Token{}
		}
	}
	return words
}

func namesAutocommit(t Token) bool {
	switch strings.ToLower(t.Value()) {
	case "autocommit", "@@autocommit", "@@session.autocommit", "@@local.autocommit":
		return true
	}
	return false
}

func openingOfAutocommit(value string) Opening {
	switch strings.ToLower(value) {
	case "0", "off", "false":
		return OpensAll
	case "1", "on", "true":
		return OpensNothing
	}
	return MayOpen
}

// MayLeaveOpen reports whether a procedure that runs to its end may leave a transaction open, or autocommit off.
func MayLeaveOpen(body sqlparser.Statement) bool {
	steps := sqlparser.Statements{body}
	if block, ok := body.(*sqlparser.BeginEndBlock); ok {
		steps = block.Statements
	}
	open, lasts := false, false
	for _, step := range steps {
		if _, ends := withOptions(step).(*End); ends {
			open = false
		}
		Inspect(step, func(node any) {
			switch node := node.(type) {
			case Begin, sqlparser.Begin:
				open = true
			case End:
				open = open || node.Chain
			case sqlparser.Leave: // perhaps past the COMMIT
				lasts = lasts || open
			case sqlparser.Set:
				lasts = lasts || traitsOfSet(&node)&MayCommit != 0
			case sqlparser.Call, sqlparser.Execute:
				lasts = true
			}
		})
	}
	return open || lasts
}
