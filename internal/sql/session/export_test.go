package session

// CutLink breaks the session's link to the node that runs its statements.
func (s *Session) CutLink() { s.router.remote.link.Close() }
