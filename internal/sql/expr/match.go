package expr

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/sql/value"
)

// Corpus is the documents of one FULLTEXT index. Corpora are compared with ==.
type Corpus interface {
	Splitter() *fulltext.Splitter
	// Weights returns those of a query's terms. They stay the same throughout an execution.
	Weights(env *Env, q *fulltext.Query) ([]float64, error)
}

// Match is MATCH ... AGAINST. It reads the text of its row, so its value does not depend on how that row was found.
type Match struct {
	Corpus  Corpus
	Columns []Expr // in the order of the index
	Against Expr   // it has one value throughout an execution
	Mode    fulltext.Mode
	// Truth says that it is a condition. That needs no weights, and so depends on no other row.
	Truth bool
}

// matching is what a Match keeps during an execution.
type matching struct {
	query    *fulltext.Query
	evidence *fulltext.Evidence
	weights  []float64
	texts    []string
}

// ParseSearch evaluates what follows AGAINST. NULL is a query without words.
func ParseSearch(env *Env, s *fulltext.Splitter, against Expr, mode fulltext.Mode) (*fulltext.Query, error) {
	text, err := evalText(env, against)
	if err != nil {
		return nil, err
	}
	return s.Parse(text, mode)
}

func evalText(env *Env, e Expr) (string, error) {
	v, err := e.Eval(env)
	if err != nil || v.IsNull() {
		return "", err
	}
	return fetchString(env, v)
}

func (m *Match) Eval(env *Env) (_ value.Value, err error) {
	kept := State[matching](env, m)
	if err := m.read(env, kept); err != nil {
		return value.Null, err
	}
	matches := kept.evidence.Matches()
	if m.Truth {
		return value.Bool(matches), nil
	} else if !matches {
		return value.Float(0), nil
	}
	if kept.weights == nil {
		if kept.weights, err = m.Corpus.Weights(env, kept.query); err != nil {
			return value.Null, err
		}
	}
	relevance, _ := kept.evidence.Relevance(kept.weights)
	return value.Float(float64(relevance)), nil
}

func (m *Match) read(env *Env, kept *matching) error {
	if kept.query == nil {
		query, err := ParseSearch(env, m.Corpus.Splitter(), m.Against, m.Mode)
		if err != nil {
			return err
		}
		*kept = matching{query: query, evidence: query.NewEvidence(), texts: make([]string, len(m.Columns))}
	}
	defer clear(kept.texts)
	for i, c := range m.Columns {
		text, err := evalText(env, c)
		if err != nil {
			return err
		}
		kept.texts[i] = text
	}
	return kept.evidence.Read(env.Ctx, kept.texts)
}

func (m *Match) Type() sql.Type {
	if m.Truth {
		return truthType
	}
	return types.Float64
}

func (m *Match) Nullable() bool   { return true } // it never is, but MySQL says so
func (m *Match) Children() []Expr { return append(slices.Clip(m.Columns), m.Against) }

func (m *Match) WithChildren(children []Expr) Expr {
	other := *m
	other.Columns, other.Against = children[:len(m.Columns)], children[len(m.Columns)]
	return &other
}

func (m *Match) String() string {
	mode := [...]string{fulltext.Boolean: " in boolean mode"}[m.Mode]
	return fmt.Sprintf("match (%s) against (%s%s)", spellAll(m.Columns, ", "), m.Against, mode)
}

func (m *Match) isLike(other *Match) bool {
	return m.Corpus == other.Corpus && m.Mode == other.Mode && m.Truth == other.Truth
}

func (m *Match) lacksText(isNull func(ColumnID) bool) bool {
	return !slices.ContainsFunc(m.Columns, func(c Expr) bool { return !yieldsNull(c, isNull) })
}
