//go:build !release

package main

import "github.com/spf13/cobra"

// labCommands try, test and measure Varve. A release leaves them out, and with them an etcd server and much else.
func labCommands() []*cobra.Command {
	return []*cobra.Command{newDevCommand(), newBenchCommand(), newVerifyCommand(), newSoakCommand(), newSimstoreCommand(), newEtcdCommand()}
}
