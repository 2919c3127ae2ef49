package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/varvedb/varve/internal/base/clock"
)

const progressEvery = 2 * time.Second

// showProgress prints what describe says, unless that is nothing, until stop is called.
// On a terminal each line takes the place of the last. Work that is quick prints no line.
func showProgress(cmd *cobra.Command, describe func(context.Context) string) (stop func()) {
	const eraseLine = "\r\x1b[K"
	stderr, isFile := cmd.ErrOrStderr().(*os.File)
	before, after := "", "\n"
	if isFile && term.IsTerminal(int(stderr.Fd())) {
		before, after = eraseLine, ""
	}
	ctx, cancel := context.WithCancel(cmd.Context())
	var shower sync.WaitGroup
	shower.Go(func() {
		defer cmd.PrintErr(before)
		for began := time.Now(); clock.Sleep(ctx, progressEvery) == nil; {
			if text := describe(ctx); text != "" && ctx.Err() == nil {
				cmd.PrintErrf("%s%v: %s%s", before, time.Since(began).Round(time.Second), text, after)
			}
		}
	})
	return func() {
		cancel()
		shower.Wait()
	}
}

func progressBar(done, total int64) string {
	const width = 20
	share := min(float64(done)/float64(max(total, 1)), 1)
	return fmt.Sprintf("[%-*s] %3.0f%%", width, strings.Repeat("=", int(share*width)), 100*share)
}
