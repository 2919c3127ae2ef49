package movein

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/varvedb/varve/internal/base/certificate"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/tool/watched"
)

// PasswordVariable is the environment variable that holds the source's password.
const PasswordVariable = "VARVE_SOURCE_PASSWORD"

// ErrBadURL means that a source's URL is wrong.
var ErrBadURL = errors.New("the source must be mysql://USER@HOST:PORT/DATABASE, perhaps with ?tls-ca=FILE, and its password in " + PasswordVariable)

// SourceError is an error that came from the source, and not from Varve.
type SourceError struct{ error }

func (e SourceError) Error() string { return "the source: " + e.error.Error() }
func (e SourceError) Unwrap() error { return e.error }

func ofSource(err error) error {
	if _, already := errors.AsType[SourceError](err); err == nil || already {
		return err
	}
	return SourceError{err}
}

// source is the server that the database comes from.
type source struct {
	server
	url       string
	login     *mysql.Config
	variables map[string]string // the global ones, as they were at first
	ahead     time.Duration     // how far its clock is of this machine's

	acceptsMySQLsJSON bool
}

func parseURL(from, password string) (*mysql.Config, error) {
	u, err := url.Parse(from)
	if err != nil {
		return nil, ErrBadURL
	}
	options := u.Query()
	trust := certificate.Trust{AuthoritiesFile: options.Get("tls-ca"), SkipVerify: options.Get("tls-skip-verify") == "true"}
	options.Del("tls-ca")
	options.Del("tls-skip-verify")
	if _, hasPassword := u.User.Password(); hasPassword || u.Scheme != "mysql" || u.User.Username() == "" || u.Hostname() == "" || len(u.Path) < 2 || len(options) > 0 {
		return nil, ErrBadURL
	}
	login := mysql.NewConfig()
	login.Net, login.Addr, login.Timeout = "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "3306")), 10*time.Second
	login.User, login.Passwd, login.DBName, login.Logger = u.User.Username(), password, u.Path[1:], &mysql.NopLogger{}
	login.AllowFallbackToPlaintext = trust.AllowsPlaintext()
	login.TLS, err = trust.Config(u.Hostname())
	return login, err
}

func openSource(ctx context.Context, from, password string) (_ *source, err error) {
	s := &source{url: from, variables: map[string]string{}}
	if s.login, err = parseURL(from, password); err != nil {
		return nil, err
	}
	s.server, err = openServer(s.login.DBName, func(settings map[string]string) (*sql.DB, error) {
		login := s.login.Clone()
		login.Params = settings
		settings["sql_quote_show_create"] = "1 /*!50708 , max_execution_time = 0 */ /*!80003 , information_schema_stats_expiry = 0 */ /*M! , max_statement_time = 0 */"
		settings["group_concat_max_len"] = "4294967295" // for typesQuery
		connector, err := watched.Connector(login)
		return sql.OpenDB(connector), err
	})
	if err != nil {
		return nil, err
	}
	return s, ofSource(s.introduce(ctx))
}

func (s *source) introduce(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, query := range []string{"SHOW GLOBAL VARIABLES", "SHOW SESSION STATUS LIKE 'Ssl_version'", "SELECT 'now', UNIX_TIMESTAMP(NOW(6))"} {
		rows, err := s.texts(ctx, query)
		if err != nil {
			return err
		}
		for _, row := range rows {
			s.variables[row[0]] = row[1]
		}
	}
	now, err := strconv.ParseFloat(s.variables["now"], 64)
	s.ahead = time.Until(time.UnixMicro(int64(now * 1e6)))
	return err
}

func (s *source) isMariaDB() bool { return strings.Contains(s.variables["version"], "MariaDB") }

func (s *source) identity(follows bool) inbound.Source {
	return inbound.Source{URL: s.url, Server: cmp.Or(s.variables["server_uuid"], s.variables["server_id"]) + "/" + s.database, Follows: follows, AcceptsMySQLsJSON: s.acceptsMySQLsJSON}
}

// isOurs reports whether a name is that of the database that is moving.
func (s *source) isOurs(name string) bool {
	return name == s.database || strings.EqualFold(name, s.database) && s.variables["lower_case_table_names"] != "0"
}

// channels returns a row of SHOW REPLICA STATUS for each server that the source is a replica of.
func (s *source) channels(ctx context.Context) ([][]string, error) {
	if !s.isMariaDB() {
		return s.texts(ctx, "SHOW REPLICA STATUS")
	}
	const extraColumns = 2
	rows, err := s.texts(ctx, "SHOW ALL REPLICAS STATUS")
	for i := range rows {
		rows[i] = rows[i][extraColumns:]
	}
	return rows, err
}

// logStatus returns the file, the offset, and the lists of the databases that are and are not logged.
func (s *source) logStatus(ctx context.Context) ([]string, error) {
	query := "SHOW BINARY LOG STATUS"
	if version := s.variables["version"]; s.isMariaDB() || version >= "5" && version < "8.2" {
		query = "SHOW MASTER STATUS"
	}
	rows, err := s.texts(ctx, query)
	if len(rows) == 0 {
		return nil, ofSource(cmp.Or(err, errors.New("it has no binary log")))
	}
	return rows[0], nil
}

// end returns where the log ends now, but not when its file was created.
func (s *source) end(ctx context.Context) (inbound.Position, error) {
	status, err := s.logStatus(ctx)
	if err != nil {
		return inbound.Position{}, err
	}
	offset, err := strconv.ParseUint(status[1], 10, 32)
	if err != nil { // a huge transaction has just ended, and a new file is about to begin
		err = fmt.Errorf("%w: %w", errTryAgain, err)
	}
	return inbound.Position{File: status[0], Offset: uint32(offset)}, err
}
