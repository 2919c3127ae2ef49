package watched

import (
	"context"
	"database/sql/driver"
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-sql-driver/mysql"
)

// deadServer refuses connections, or if refusal is nil, takes them and greets nobody.
func deadServer(t *testing.T, refusal error) driver.Connector {
	cfg := mysql.NewConfig()
	cfg.Logger = &mysql.NopLogger{}
	cfg.DialFunc = func(context.Context, string, string) (net.Conn, error) {
		near, _ := net.Pipe()
		return near, refusal
	}
	connector, err := Connector(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return connector
}

// An import logs in again after each setback, and tries once more after a net.Error.
func TestALoginToANodeThatGreetsNobodyIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := deadServer(t, nil).Connect(t.Context())
		if _, passing := errors.AsType[net.Error](err); !passing || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the login ended with %v", err)
		}
	})
}

func TestOnlySilenceEndsAWait(t *testing.T) {
	for name, wait := range map[string]func(conn, []byte) (int, error){"read": conn.Read, "write": conn.Write} {
		for _, refusal := range []error{nil, syscall.ECONNREFUSED} {
			synctest.Test(t, func(t *testing.T) {
				near, _ := net.Pipe()
				near.SetDeadline(time.Now().Add(time.Hour))
				_, err := wait(conn{near, "node", deadServer(t, refusal)}, []byte{0})
				if outlasted := errors.Is(err, os.ErrDeadlineExceeded); outlasted != (refusal != nil) {
					t.Errorf("a %s, while logins got %v, ended with %v", name, refusal, err)
				}
			})
		}
	}
}
