package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/clock"
)

const progressEvery = 2 * time.Second

// showProgress prints what describe says, unless that is nothing, until stop is
// called. Work that is quick prints no line.
func showProgress(cmd *cobra.Command, describe func(context.Context) string) (stop func()) {
	ctx, cancel := context.WithCancel(cmd.Context())
	var shower sync.WaitGroup
	shower.Go(func() {
		for began := time.Now(); clock.Sleep(ctx, progressEvery) == nil; {
			if text := describe(ctx); text != "" {
				cmd.PrintErrln(fmt.Sprintf("%v: %s", time.Since(began).Round(time.Second), text))
			}
		}
	})
	return func() {
		cancel()
		shower.Wait()
	}
}
