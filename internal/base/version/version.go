// Package version says which build of Varve this is, and which stored formats and
// messages between nodes a cluster may use.
//
// The technique is a cluster version with explicit finalisation, as in CockroachDB
// and etcd. Each release's formats and messages have a number, a Cluster. The store
// records the highest that has been finalised, and until a change is finalised every
// node behaves as the previous release does, so that nodes can be replaced one at a
// time and put back.
//
// Invariants:
//   - The store's cluster version never falls, and rises only when no node that is too
//     old for it can still act on the store.
//   - A node's Gate is never above the store's cluster version. It may be below it
//     for a moment, so a Gate decides only what to write. Every build reads every
//     format that it knows, whatever its Gate says.
package version

import "runtime/debug"

// Release is the release that this source is, or is on its way to becoming.
const Release = "0.5.0"

// archived is the name that scripts/release has the linker give to a build.
var archived string

// String names this build: Release, and unless it is a release archive, the commit that it was built from.
func String() string {
	if archived != "" {
		return archived
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Release + "-dev+" + setting.Value[:min(len(setting.Value), 7)]
			}
		}
	}
	return Release + "-dev"
}
