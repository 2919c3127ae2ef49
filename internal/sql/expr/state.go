package expr

// states holds what nodes keep during one execution. Most statements have a few such nodes, and ask for
// them in each row, so the first are in a list, which is quicker to search than a map and cheaper to make.
type states struct {
	first []nodeState
	rest  map[any]any
}

type nodeState struct{ node, kept any }

const listedStates = 8

// State returns what a node keeps during one execution. It is zero at first.
func State[T any](env *Env, node any) *T {
	s := &env.state
	for i := range s.first {
		if s.first[i].node == node {
			return s.first[i].kept.(*T)
		}
	}
	if kept, ok := s.rest[node]; ok {
		return kept.(*T)
	}
	fresh := new(T)
	s.add(node, fresh)
	return fresh
}

func (s *states) add(node, kept any) {
	switch {
	case len(s.first) < listedStates:
		s.first = append(s.first, nodeState{node, kept})
	case s.rest == nil:
		s.rest = map[any]any{node: kept}
	default:
		s.rest[node] = kept
	}
}

func (s *states) reset() {
	if len(s.first) == 0 {
		return
	}
	clear(s.first)
	clear(s.rest)
	s.first = s.first[:0]
}
