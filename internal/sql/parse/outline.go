package parse

// clause is the part of a statement that a token is in, as far as keywords alone can tell.
type clause uint8

const (
	inOther      clause = iota
	inSelectList        // or RETURNING
	inCondition         // WHERE or ON
	inValues
	inSet
	inLimit
	inGrouping // GROUP BY, HAVING, WINDOW or ORDER BY
)

// clauseOf returns the clause that a token begins, if it begins one.
func clauseOf(t, previous *Token) (clause, bool) {
	var lower [len("returning")]byte
	if t.Kind != Word || len(t.Text) > len(lower) {
		return inOther, t.sign() == ';'
	}
	for i := range len(t.Text) {
		lower[i] = t.Text[i] | ('a' - 'A') // which makes no letter of anything else
	}
	switch string(lower[:len(t.Text)]) {
	case "select", "returning":
		return inSelectList, true
	case "where", "on":
		return inCondition, true
	case "values":
		return inValues, previous.Kind != Symbol || previous.Is(")") // and not the function
	case "set":
		return inSet, !previous.Is("character")
	case "update":
		return inSet, previous.Is("key")
	case "limit":
		return inLimit, true
	case "group", "having", "window", "order":
		return inGrouping, true
	case "from", "join", "into", "union", "intersect", "except", "for", "lock", "with":
		return inOther, true
	}
	return 0, false
}

// sign returns a symbol of one byte, or else zero. It is quicker than Is, for what is asked of every token.
func (t *Token) sign() byte {
	if t.Kind == Symbol && len(t.Text) == 1 {
		return t.Text[0]
	}
	return 0
}

// withRoom makes room for as many more tokens as the rest of the text seems to have. Growing by a quarter at a time, as
// append does, was a third of the time of a long statement. The rest may be other statements, so it at most quadruples.
func (l *lexer) withRoom(tokens []Token) []Token {
	const usualBytes, atFirst = 4, 64
	n, rest := len(tokens), len(l.text)-l.at
	if n == 0 {
		return make([]Token, 0, min(rest/usualBytes+2, atFirst))
	}
	return append(make([]Token, 0, n+n/8+4+min(rest*n/l.at, 3*n)), tokens...)
}

// tokenize returns the tokens of the first statement of a text, outlined. Those of a routine go on
// to the end of the text, as it may have semicolons inside. It stops early at one that is too deep.
func tokenize(l *lexer, tokens []Token) ([]Token, error) {
	type level struct {
		open   int32
		clause clause
		named  bool
	}
	var few [8]level
	outer, at := few[:0], level{open: -1}
	var depth depthGauge
	defines, compound, previous := false, false, new(Token)
	for {
		if len(tokens) == cap(tokens) {
			tokens = l.withRoom(tokens)
		}
		t := &append(tokens, Token{})[len(tokens)]
		if !l.read(t) {
			break
		}
		sign := t.sign()
		if sign == ';' && len(tokens) == 0 {
			continue
		} else if sign == ';' && !compound {
			l.at = t.Start
			break
		}
		defines = defines || len(tokens) == 0 && t.Is("create", "alter")
		compound = compound || defines && t.Is("procedure", "trigger", "function", "event")
		if c, begins := clauseOf(t, previous); begins {
			at.clause = c
		}
		if sign == ')' && len(outer) > 0 {
			t.partner, tokens[at.open].partner = at.open, int32(len(tokens))
			at, outer = outer[len(outer)-1], outer[:len(outer)-1]
		}
		t.clause, t.named = at.clause, at.named || at.clause == inSelectList || at.clause == inGrouping
		t.nested = len(outer) > 0
		if sign == '(' {
			outer, at = append(outer, at), level{int32(len(tokens)), at.clause, t.named}
		}
		if !depth.add(t) {
			return nil, errTooDeep
		}
		tokens, previous = tokens[:len(tokens)+1], t
	}
	return tokens, nil
}
