package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime/debug"
	"syscall"

	"github.com/go-sql-driver/mysql"
	"github.com/spf13/cobra"

	"github.com/varvedb/varve/internal/base/certificate"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/login"
)

const (
	exitFailed      = 1
	exitUsage       = 2
	exitUnavailable = 3
	exitDenied      = 4
	exitUnknown     = 5
	exitInterrupted = 130
)

func newExitCodesTopic() *cobra.Command {
	return &cobra.Command{
		Use:   "exit-codes",
		Short: "What a command's exit status means",
		Long: `  0    It worked.
  1    It failed, or found something wrong: damage, a wrong answer, a store that is unfit.
  2    The command line or one of its values is wrong. Nothing was done.
  3    A node or the store did not answer. The same command may work later.
  4    A node refused the login, or the store refused the credentials or the bucket.
  5    The answer was lost, so it may or may not have been done. Look before trying again.
  130  It was interrupted.

Results go to standard output, as JSON with --json. Progress and errors go to standard error.`,
	}
}

// failure is an error with the exit status that it deserves, and the user's next step.
type failure struct {
	error
	status int
	advice string
}

func (f failure) Unwrap() error { return f.error }

func usageError(format string, args ...any) error {
	return failure{error: fmt.Errorf(format, args...), status: exitUsage}
}

func advise(err error, advice string) error {
	f := classify(err)
	f.advice = advice
	return f
}

const lookFirst = `It may or may not have been done: look with "varve status" or "varve history" first.`

func classify(err error) failure {
	if f, ok := errors.AsType[failure](err); ok {
		return failure{err, f.status, f.advice}
	}
	if answer, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return classifyAnswer(err, answer)
	}
	_, network := errors.AsType[*net.OpError](err)
	_, badAddress := errors.AsType[*net.AddrError](err)
	switch {
	case errors.Is(err, wal.ErrLogStores):
		return failure{err, exitUnavailable, "The last commits are only there. See docs/quick-log.md."}
	case errors.Is(err, context.Canceled):
		return failure{errors.New("interrupted"), exitInterrupted, ""}
	case errors.Is(err, objstore.ErrRejected):
		return failure{err, exitDenied, askDoctor}
	case errors.Is(err, login.ErrWithheld):
		return failure{err, exitDenied, "No password was sent. Give the node --tls-cert and this command --tls-ca or, on a network that you trust, give --tls-skip-verify."}
	case isUntrusted(err):
		return failure{err, exitDenied, "No password was sent. Give the authority that signed the certificate with --tls-ca, or ?tls-ca=FILE for a source, and use an address that the certificate names."}
	case errors.Is(err, mysql.ErrInvalidConn):
		return failure{err, exitUnknown, lookFirst}
	case errors.Is(err, syscall.EADDRINUSE):
		return failure{err, exitFailed, "Stop whatever has that port, or choose another."}
	case badAddress:
		return failure{err, exitUsage, "An address is HOST:PORT, or :PORT to listen on every interface."}
	case network || errors.Is(err, context.DeadlineExceeded):
		return failure{err, exitUnavailable, ""}
	}
	return failure{err, exitFailed, ""}
}

// isUntrusted reports whether a server has failed to prove who it is.
func isUntrusted(err error) bool {
	return certificate.IsRefusal(err) || errors.Is(err, mysql.ErrNoTLS) || errors.Is(err, login.ErrWithheld)
}

// classifyAnswer goes by the codes of docs/errors.md.
func classifyAnswer(err error, answer *mysql.MySQLError) failure {
	const (
		accessDenied, needsPrivilege               = 1045, 1227
		databaseExists, unknownDatabase, wrongName = 1007, 1049, 1102
		noProcedure, wrongArguments                = 1305, 1210
		unknownOutcome                             = 50002
	)
	said := errors.New(answer.Message)
	switch code := answer.Number; {
	case code == accessDenied || code == needsPrivilege:
		return failure{said, exitDenied, "Set " + rootPasswordVariable + " to root's password, or give --user an account that has the privilege and set " + passwordVariable + "."}
	case code == unknownDatabase:
		return failure{said, exitFailed, `"varve history" lists the databases, dropped ones too.`}
	case code == noProcedure:
		return failure{err, exitFailed, "That server is not Varve, or is older than this program. Check --server."}
	case code == databaseExists:
		return failure{said, exitFailed, "Choose another name, or rename that database first."}
	case code == wrongArguments || code == wrongName:
		return failure{said, exitUsage, ""}
	case code == unknownOutcome:
		return failure{said, exitUnknown, lookFirst}
	case string(answer.SQLState[:2]) == "40":
		return failure{said, exitUnavailable, "Try again. If this lasts, see the node's log."}
	}
	return failure{said, exitFailed, ""}
}

// abortOnCrash has a crash end the process with SIGABRT. Go's own status is exitUsage, after which a supervisor rightly gives up.
// No core is dumped unless GOTRACEBACK asks, as that would hold rows and secrets, and delay the restart.
func abortOnCrash() error {
	if os.Getenv("GOTRACEBACK") == "crash" {
		return nil
	}
	debug.SetTraceback("crash")
	return syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{})
}
