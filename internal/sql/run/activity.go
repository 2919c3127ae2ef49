package run

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/tenant/activity"
)

// An ActivitySource reports on the whole cluster.
type ActivitySource func(context.Context, activity.Request) activity.Report

// maxActivityReads bounds the reports that are being put together at once, which no session has yet paid for.
const maxActivityReads = 4

// activityReader gathers the reports behind the VARVE tables of information_schema.
type activityReader struct {
	source   ActivitySource // nil to report on this node alone
	recorder *activity.Recorder
	reading  *semaphore.Weighted
}

func (a *activityReader) read(ctx context.Context, request activity.Request, waits base.StallObserver) (report activity.Report, _ error) {
	waits.StallBegan()
	defer waits.StallEnded()
	if err := a.reading.Acquire(ctx, 1); err != nil {
		return report, err
	}
	defer a.reading.Release(1)
	if a.source != nil {
		return a.source(ctx, request), ctx.Err()
	}
	report = a.recorder.Report(request, time.Now())
	report.Trim(request.Limit)
	return report, nil
}

// Recorder returns the statistics of the statements that this node has run.
func (e *Engine) Recorder() *activity.Recorder { return e.recorder }
