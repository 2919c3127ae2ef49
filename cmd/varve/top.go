package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/varvedb/varve/internal/server/status"
)

// These are a terminal's escape sequences.
const (
	enterFullScreen = "\x1b[?1049h\x1b[?25l\x1b[?7l" // with no cursor, and with long lines cut and not wrapped
	leaveFullScreen = "\x1b[?7h\x1b[?25h\x1b[?1049l"
	cursorHome      = "\x1b[H"
	clearBelow      = "\x1b[J"
	inverse, plain  = "\x1b[7m", "\x1b[0m"
)

type topOptions struct {
	database         string
	rows             int
	every            time.Duration
	once, sinceStart bool
}

func newTopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top [DB]",
		Short: "Watch the heaviest statements, lock waits, hot rows and jobs",
		Long: `Watch what the whole cluster, or one database, is doing: the statements that take the most time, the
latest slow ones, who is waiting for whom, the rows that are waited for most, and long jobs.

Statements are grouped by shape, which is their text without its values. Their figures are over the last
10 to 20 seconds. RUNNING is the mean number of calls under way; EXAMINED, RETURNED, TRIPS (to the store),
LOCKS and RETRIES are for a mean call. See docs/slow-queries.md.

On a terminal it repeats until q is pressed, and t switches to the totals since each node started.
Otherwise it prints once.`,
		Example: `  varve top
  varve top shop --once --since-start
  varve top --json | jq -r '.lock_waits[].blocker.connection'`,
		Args: cobra.MaximumNArgs(1),
	}
	var o topOptions
	flags := cmd.Flags()
	flags.IntVar(&o.rows, "rows", 30, "most statements to list")
	flags.DurationVar(&o.every, "every", 2*time.Second, "time between updates")
	flags.BoolVar(&o.once, "once", false, "print once, even on a terminal")
	flags.BoolVar(&o.sinceStart, "since-start", false, "list the statements since each node started, not the recent ones")
	return adminCommand(cmd, func(admin adminOptions, args []string) (any, string, error) {
		if o.rows < 1 || o.every <= 0 {
			return nil, "", usageError("--rows and --every must be positive")
		}
		o.database = strings.Join(args, "")
		screen, err := o.fetch(cmd.Context(), admin)
		asJSON, _ := flags.GetBool("json")
		out, isFile := cmd.OutOrStdout().(*os.File)
		if err != nil || o.once || asJSON || !isFile || !term.IsTerminal(int(out.Fd())) {
			return screen, screen.String(), err
		}
		screen = o.watch(cmd.Context(), admin, out, screen)
		return screen, screen.String(), nil // so that the last of it stays on the terminal
	})
}

func (o *topOptions) fetch(ctx context.Context, admin adminOptions) (status.Screen, error) {
	screen := status.Screen{Database: o.database, SinceStart: o.sinceStart}
	if err := admin.callForJSON(ctx, &screen.Top, "top", o.database, strconv.Itoa(o.rows)); err != nil {
		return screen, err
	}
	return screen, admin.callForJSON(ctx, &screen.Status, "status")
}

// watch redraws the terminal until it is told to stop, and returns the last screen. It outlasts the node's failures.
func (o *topOptions) watch(ctx context.Context, admin adminOptions, out *os.File, screen status.Screen) status.Screen {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	toggled := make(chan struct{})
	if before, err := term.MakeRaw(int(os.Stdin.Fd())); err == nil {
		defer term.Restore(int(os.Stdin.Fd()), before)
		go readKeys(ctx, os.Stdin, stop, toggled)
	}
	io.WriteString(out, enterFullScreen)
	defer io.WriteString(out, leaveFullScreen)
	for trouble := ""; ; {
		draw(out, trouble+screen.String())
		select {
		case <-ctx.Done():
			return screen
		case <-toggled:
			o.sinceStart = !o.sinceStart
			screen.SinceStart = o.sinceStart
		case <-time.After(o.every):
			next, err := o.fetch(ctx, admin)
			if err == nil {
				screen, trouble = next, ""
			} else {
				trouble = fmt.Sprintf("NOT UP TO DATE: %q\n", err)
			}
		}
	}
}

func readKeys(ctx context.Context, in io.Reader, quit func(), toggled chan<- struct{}) {
	const controlC = 3 // a raw terminal sends no signal for it
	defer quit()
	key := make([]byte, 1)
	for {
		_, err := in.Read(key)
		if err != nil || key[0] == 'q' || key[0] == controlC {
			return
		}
		if key[0] == 't' {
			select {
			case toggled <- struct{}{}:
			case <-ctx.Done():
			}
		}
	}
}

// draw shows as much of text as fits. A line that follows an empty one is the heading of a table.
func draw(out *os.File, text string) {
	width, height, err := term.GetSize(int(out.Fd()))
	if err != nil || width == 0 || height == 0 {
		width, height = 80, 24
	}
	lines := strings.Split(text, "\n")
	lines = lines[:min(len(lines), height)]
	shown := make([]string, len(lines))
	for i, line := range lines {
		shown[i] = fmt.Sprintf("%.*s", width, line)
		if i > 0 && lines[i-1] == "" && line == strings.ToUpper(line) {
			shown[i] = fmt.Sprintf("%s%-*.*s%s", inverse, width, width, line, plain)
		}
	}
	io.WriteString(out, cursorHome+clearBelow+strings.Join(shown, "\r\n"))
}
