package run

// Status returns the node's status variables, by their names in MySQL.
func (e *Engine) Status() map[string]int64 {
	all := e.processes.Status()
	all["Varve_commits"] = int64(e.counts.commits.Load())
	all["Varve_restarts"] = int64(e.counts.restarts.Load())
	all["Varve_conflicts"] = int64(e.counts.conflicts.Load())
	return all
}
