package storage

import (
	"fmt"

	"github.com/dolthub/vitess/go/mysql"
)

// These are the refusals for which go-mysql-server has no error of its own.

func errUnsupported(format string, args ...any) error {
	return mysql.NewSQLError(mysql.ERNotSupportedYet, mysql.SSClientError, "Varve does not support %s", fmt.Sprintf(format, args...))
}
