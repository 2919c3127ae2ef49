package simstore

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
)

// Habit is the service whose way of dating replies and objects is simulated. The zero Habit is S3.
type Habit string

const (
	// S3 rounds the dates of its successes and of its objects up. The dates of its errors are up to a second old.
	S3 Habit = "s3"
	// GCS rounds every date down, as MinIO does too.
	GCS Habit = "gcs"
	// Azure gives every reply a date that is up to a second old. It rounds the dates of its objects down.
	Azure Habit = "azure"
)

// Habits lists them all.
var Habits = []Habit{S3, GCS, Azure}

func (h Habit) validate() error {
	switch h {
	case "", S3, GCS, Azure:
		return nil
	}
	return fmt.Errorf("dates %q: want %s, %s or %s", h, S3, GCS, Azure)
}

// Server returns the header by which the service names itself.
func (h Habit) Server() string {
	switch h {
	case GCS:
		return "UploadServer"
	case Azure:
		return "Windows-Azure-Blob/1.0 Microsoft-HTTPAPI/2.0"
	}
	return "AmazonS3"
}

// ReplyDate returns the date of a reply that is written at a time.
func (h Habit) ReplyDate(now time.Time, success bool) clock.Date {
	age := time.Duration(rand.NewPCG(uint64(now.UnixNano()), 0).Uint64() % uint64(time.Second)) // the same in each run on a virtual clock
	stale := now.Add(-age).Truncate(time.Second)
	switch {
	case h == GCS:
		return clock.Date{Time: h.ObjectDate(now), Dating: clock.Unknown, Success: success}
	case h == Azure:
		return clock.Date{Time: stale, Dating: clock.Stale, Success: success}
	case success:
		return clock.Date{Time: h.ObjectDate(now), Dating: clock.ClaimsAmazon, Success: true}
	}
	return clock.Date{Time: stale, Dating: clock.ClaimsAmazon}
}

// ObjectDate returns the Last-Modified of an object that is written at a time.
func (h Habit) ObjectDate(written time.Time) time.Time {
	if h == GCS || h == Azure {
		return written.Truncate(time.Second)
	}
	return written.Truncate(time.Second).Add(time.Second)
}
