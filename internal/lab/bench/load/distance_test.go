package load

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestDistanceHoldsEachRequestOnce(t *testing.T) {
	const roundTrip, requests = 2 * time.Millisecond, 5
	distance, err := NewDistance(roundTrip, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer distance.Close()
	near, server := net.Pipe()
	client := distance.Wrap(near)
	defer client.Close()
	go func() {
		var request [3]byte
		for err := error(nil); err == nil; _, err = server.Write(request[:1]) {
			io.ReadFull(server, request[:])
		}
	}()
	for range requests {
		for range 3 {
			client.Write([]byte{0})
		}
		if _, err := client.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	if trips := distance.trips.Load(); trips != requests {
		t.Errorf("%d requests were held %d times", requests, trips)
	}
	if mean := distance.Mean(); mean < roundTrip-earlyBy {
		t.Errorf("requests were held for only %v", mean)
	}
}
