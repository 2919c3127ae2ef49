package movein

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Problems are all the reasons why a source cannot be moved as it is.
type Problems []string

func (p *Problems) Error() string {
	return "the source cannot be imported as it is:\n  " + strings.Join(*p, "\n  ")
}

func (p *Problems) add(format string, args ...any) { *p = append(*p, fmt.Sprintf(format, args...)) }

// check returns what the source's settings, its account or its tables' engines lack.
func (s *source) check(ctx context.Context, follow bool) (problems Problems, _ error) {
	held, err := s.privileges(ctx)
	if err != nil {
		return nil, err
	}
	// Without one of the first five, the source would hide some objects, and give no error. Each has its alternatives.
	const all = "ALL PRIVILEGES"
	needed := [][]string{{"SELECT", all}, {"SHOW VIEW", all}, {"TRIGGER", all}, {"EVENT", all}, {"SELECT ON *.*", "SHOW_ROUTINE", "EXECUTE", all}, {"RELOAD", "FLUSH_TABLES"}}
	if follow {
		needed = append(needed, []string{"REPLICATION SLAVE"}, []string{"REPLICATION CLIENT", "BINLOG MONITOR"})
		if s.isMariaDB() {
			needed = append(needed, []string{"SLAVE MONITOR"})
		} else {
			needed = append(needed, []string{"XA_RECOVER_ADMIN"})
		}
		s.checkLog(ctx, &problems)
	}
	for _, choices := range needed {
		if !held[all+" ON *.*"] && !slices.ContainsFunc(choices, func(p string) bool { return held[p] }) {
			problems.add("account %s: it needs the privilege %s", s.login.User, choices[0])
		}
	}
	tables, err := s.texts(ctx, `SELECT TABLE_NAME, IF(TABLE_TYPE = 'BASE TABLE', ENGINE, TABLE_TYPE) FROM information_schema.TABLES
		WHERE TABLE_SCHEMA = ? AND TABLE_TYPE <> 'VIEW' AND (ENGINE <> 'InnoDB' OR TABLE_TYPE <> 'BASE TABLE')`, s.database)
	for _, t := range tables {
		problems.add("table %s: it is %s, and only an ordinary InnoDB table can be copied from a snapshot", t[0], t[1])
	}
	return problems, err
}

var neededSettings = [][2]string{
	{"log_bin", "ON"}, {"binlog_format", "ROW"}, {"binlog_row_image", "FULL"}, {"binlog_row_value_options", ""}, {"binlog_alter_two_phase", "OFF"},
}

func (s *source) checkLog(ctx context.Context, problems *Problems) {
	for _, needed := range neededSettings {
		if is, exists := s.variables[needed[0]]; exists && is != needed[1] {
			problems.add("setting %s: it is '%s', and must be '%s'", needed[0], is, needed[1])
		}
	}
	if status, err := s.logStatus(ctx); err == nil { // otherwise it lacks a log or a privilege, and that has been said
		if status[2] != "" || status[3] != "" { // they go by a session's current database, so even another's name can hide DDL
			problems.add("settings binlog_do_db and binlog_ignore_db: they must be empty")
		}
	}
	compressed, err := s.texts(ctx, "SELECT TABLE_NAME, COLUMN_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = ? AND COLUMN_TYPE LIKE '%COMPRESSED*/'", s.database)
	if err != nil {
		problems.add("the list of columns: %v", err)
	}
	for _, c := range compressed {
		problems.add("table %s: its column %s is COMPRESSED, and so cannot be read from the log", c[0], c[1])
	}
	if channels, err := s.channels(ctx); err != nil {
		problems.add("SHOW REPLICA STATUS: %v", err)
	} else if len(channels) > 0 && s.variables["log_slave_updates"] == "OFF" {
		problems.add("setting log_slave_updates: it is 'OFF', and must be 'ON' in a replica")
	}
}

var grant = regexp.MustCompile("^GRANT (.+?) ON (\\*|`(?:[^`]|``)+`)\\.\\* TO ")

// privileges returns those that the account has on the whole database. A global one is also there with " ON *.*".
func (s *source) privileges(ctx context.Context) (map[string]bool, error) {
	rows, err := s.texts(ctx, "SHOW GRANTS")
	held := map[string]bool{}
	wildcards := strings.NewReplacer(`\\_`, "_", `\\%`, "%", "_", ".", "%", ".*")
	for _, row := range rows {
		parts := grant.FindStringSubmatch(row[0])
		if parts == nil {
			continue
		}
		covers, _ := regexp.MatchString("(?i)^"+wildcards.Replace(regexp.QuoteMeta(parts[2]))+"$", "`"+s.database+"`")
		for name := range strings.SplitSeq(parts[1], ",") {
			name = strings.TrimSpace(name)
			if parts[2] == "*" {
				held[name], held[name+" ON *.*"] = true, true
			} else if covers {
				held[name] = true
			}
		}
	}
	return held, err
}
