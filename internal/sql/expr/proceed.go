package expr

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
)

// Sharer is a session that shares the processors with others.
type Sharer interface {
	// Yield waits for another turn, if the statement has used up its own.
	Yield(ctx context.Context) error
	// BeginSleep is told when SLEEP keeps the statement off the processors.
	BeginSleep() (end func())
}

// Proceed is for any loop that can make a statement long. It lets other statements run, if
// they are waiting to, and returns an error if this one has been interrupted or refused. Hold no mutex.
func Proceed(ctx *sql.Context) error {
	if session, ok := ctx.Session.(Sharer); ok {
		if err := session.Yield(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}
