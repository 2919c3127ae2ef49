//go:build !release

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/lab/simstore/service"
)

func TestEveryFaultHasAFlagOfTheSameName(t *testing.T) {
	var faults map[string]any
	text, _ := json.Marshal(simstore.Faults{})
	if err := json.Unmarshal(text, &faults); err != nil {
		t.Fatal(err)
	}
	for name := range faults {
		if newSimstoreCommand().Flags().Lookup(name) == nil {
			t.Errorf("there is no --%s", name)
		}
	}
}

func TestSimstoreServesWithTheFaultsOfItsFlags(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	output, stdout := io.Pipe()
	cmd := newSimstoreCommand()
	cmd.SetOut(stdout)
	cmd.SetArgs([]string{"--listen", "127.0.0.1:0", "--dir", t.TempDir(),
		"--latency", "0", "--stale-listings", "1s-2s", "--late", "0.5", "--client-outages", "a=one-way"})
	done := make(chan error, 1)
	go func() {
		done <- cmd.ExecuteContext(ctx)
		stdout.Close()
	}()
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		t.Fatal(<-done)
	}
	got, err := service.Control{Endpoint: strings.Fields(line)[3]}.Faults(ctx)
	if err != nil {
		t.Fatalf("after %q: %v", line, err)
	}

	want := simstore.Typical()
	want.Latency, want.StaleListings, want.Late = simstore.Delay{}, simstore.Between(time.Second, 2*time.Second), 0.5
	want.ClientOutages = map[string]simstore.Outage{"a": simstore.OneWay}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("(-want +got)\n%s", diff)
	}
	stop()
	if err := <-done; err != nil {
		t.Error(err)
	}
}
