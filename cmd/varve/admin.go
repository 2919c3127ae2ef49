package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"strings"

	"github.com/go-sql-driver/mysql"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/varvedb/varve/internal/base/certificate"
	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/tool/login"
	"github.com/varvedb/varve/internal/tool/watched"
)

const passwordVariable = "VARVE_PASSWORD"

// adminOptions says how an administrative command reaches a node. Each command
// is a procedure there, which any MySQL client could call as well.
type adminOptions struct {
	server, user string
	trust        certificate.Trust
}

// adminCommand completes a command that calls a node's procedures.
func adminCommand(cmd *cobra.Command, run func(admin adminOptions, args []string) (result any, text string, err error)) *cobra.Command {
	var admin adminOptions
	flags := cmd.Flags()
	flags.StringVar(&admin.server, "server", "127.0.0.1:3306", "MySQL `address` of any node")
	flags.StringVar(&admin.user, "user", account.Root, "`account` to log in as, which for most commands needs SUPER or a staff privilege; its password is $"+passwordVariable+", or for root $"+rootPasswordVariable)
	addTrustFlags(flags, &admin.trust)
	asJSON := jsonFlag(cmd)
	admin.addCompletions(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		result, text, err := run(admin, args)
		if err != nil {
			return err
		}
		return printResult(cmd, *asJSON, result, text)
	}
	return cmd
}

func addTrustFlags(flags *pflag.FlagSet, trust *certificate.Trust) {
	// Gain: the command logs in only to a node that proves who it is. Otherwise an impostor can pose as a node that has no certificate. Not measured.
	// Off because nodes have no certificate by default, and only the operator knows who signs theirs.
	// Turn it on whenever the node has --tls-cert and is reached over a network.
	// Journal: journal/bugs/certificates-went-unchecked.md.
	flags.StringVar(&trust.AuthoritiesFile, "tls-ca", "", "PEM `file` of the authorities that sign the node's certificate, which it must then have; by default, this machine's")
	// Gain: a node can be reached at an address that its certificate does not name, and one that has none can be sent a salted password. Not measured.
	// Off because an impostor would get the password.
	// Turn it on only for a node on this machine, or on a network where nobody can pose as a node.
	// Journal: journal/bugs/certificates-went-unchecked.md.
	flags.BoolVar(&trust.SkipVerify, "tls-skip-verify", false, "accept any certificate or none, and send the password to whoever asks; safe only on a network that you trust")
}

// tlsConfig returns the settings for a connection to a node's address.
func tlsConfig(trust certificate.Trust, server string) (*tls.Config, error) {
	host, _, err := net.SplitHostPort(server)
	if err != nil {
		host = server // the driver adds the usual port
	}
	config, err := trust.Config(cmp.Or(host, "localhost"))
	if err != nil {
		return nil, usageError("--tls-ca: %w", err)
	}
	return config, nil
}

func requiredFlag(cmd *cobra.Command, name, usage string) *string {
	value := cmd.Flags().String(name, "", usage+" (required)")
	cobra.CheckErr(cmd.MarkFlagRequired(name))
	return value
}

// call runs varve.name(args...), and returns each row by its columns' names.
func (o adminOptions) call(ctx context.Context, name string, args ...any) ([]map[string]string, error) {
	pool, err := o.connect(nil)
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	if err := o.logIn(ctx, pool); err != nil {
		return nil, err
	}
	placeholders := strings.TrimSuffix(strings.Repeat("?,", len(args)), ",")
	rows, err := pool.QueryContext(ctx, "CALL varve."+name+"("+placeholders+")", args...)
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if errors.Is(err, mysql.ErrInvalidConn) {
		return nil, failure{fmt.Errorf("lost the connection to %s", o.server), exitUnknown, lookFirst}
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", o.server, err)
	}
	defer rows.Close()
	columns, _ := rows.Columns()
	var all []map[string]string
	for rows.Next() {
		values := make([]any, len(columns))
		for i := range values {
			values[i] = new(string)
		}
		if err := rows.Scan(values...); err != nil {
			return nil, err
		}
		row := map[string]string{}
		for i, column := range columns {
			row[column] = *values[i].(*string)
		}
		all = append(all, row)
	}
	return all, rows.Err()
}

// callForJSON calls a procedure whose result is one JSON document.
func (o adminOptions) callForJSON(ctx context.Context, into any, name string, args ...any) error {
	rows, err := o.call(ctx, name, args...)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(rows[0]["json"]), into)
}

// logIn comes before a command, so that a failure is known to have done nothing.
func (o adminOptions) logIn(ctx context.Context, pool *sql.DB) error {
	limited, cancel := context.WithTimeout(ctx, watched.LogInLimit)
	defer cancel()
	err := pool.PingContext(limited)
	if _, answered := errors.AsType[*mysql.MySQLError](err); err == nil || answered || isUntrusted(err) || ctx.Err() != nil {
		return err
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return failure{fmt.Errorf("no login at %s within %v", o.server, watched.LogInLimit), exitUnavailable,
			"If that is a node's MySQL address, it is starting, standing by, or cut off from the store: see its log and /metrics."}
	}
	return failure{fmt.Errorf("cannot reach a node at %s: %w", o.server, err), exitUnavailable,
		`Give a node's MySQL address with --server, or start one with "varve dev".`}
}

// stockSettings undo any SET GLOBAL that would hide rows from a command that sends SQL of its own, skip its
// checks, or cut it short. Commands that only call a procedure set nothing, since that is all that a suspended root may do.
var stockSettings = map[string]string{
	"autocommit": "1", "foreign_key_checks": "1", "sql_safe_updates": "0",
	"sql_select_limit": "2147483647", "max_execution_time": "0", "wait_timeout": "28800",
}

// connect returns a pool whose sessions begin with some settings, which may be nil.
func (o adminOptions) connect(settings map[string]string) (*sql.DB, error) {
	cfg, err := o.config()
	if err != nil {
		return nil, err
	}
	cfg.Params = settings
	connector, err := login.Connector(cfg, o.trust)
	if err != nil {
		return nil, err
	}
	return sql.OpenDB(connector), nil
}

func (o adminOptions) config() (_ *mysql.Config, err error) {
	cfg := mysql.NewConfig()
	cfg.Net, cfg.Addr, cfg.Logger = "tcp", o.server, &mysql.NopLogger{}
	cfg.User, cfg.Passwd = o.user, o.password()
	cfg.MaxAllowedPacket = math.MaxInt32 // the server has its own limit
	cfg.AllowFallbackToPlaintext = o.trust.AllowsPlaintext()
	cfg.TLS, err = tlsConfig(o.trust, o.server)
	return cfg, err
}

// password never sends root's in another account's name.
func (o adminOptions) password() string {
	password, given := os.LookupEnv(passwordVariable)
	if !given && o.user == account.Root {
		return os.Getenv(rootPasswordVariable)
	}
	return password
}

func jsonFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("json", false, "print JSON") }

func printResult(cmd *cobra.Command, asJSON bool, value any, text string) error {
	if !asJSON {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), text)
		return err
	}
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
