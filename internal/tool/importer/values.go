package importer

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/sql/parse"
)

// Rows are computed on any connection and in any order, and a SET is computed again on each connection.
// So no value may read a table, or what an earlier statement has left in its session, other than by SET.

var (
	// constantWords may be followed by a parenthesis. Their results depend only on their arguments and on the settings.
	constantWords = strings.Fields(`and or not xor in is between like div mod case when then else interval binary row
		cast convert char nchar decimal datetime time date timestamp float double
		if ifnull nullif coalesce greatest least abs round floor ceil ceiling truncate pow power sqrt pi
		concat concat_ws replace repeat lower upper lcase ucase trim ltrim rtrim left right lpad rpad substr substring substring_index
		length char_length reverse space format hex unhex to_base64 from_base64 md5 sha sha1 sha2 crc32 conv bin ascii
		str_to_date date_format date_add date_sub adddate subdate timestampadd from_unixtime convert_tz makedate maketime year month day
		inet_aton inet_ntoa inet6_aton inet6_ntoa uuid_to_bin bin_to_uuid point linestring polygon geomfromtext`)
	constantPrefixes = []string{"json_", "st_"}
	// volatileWords give another result each time. That suits a row, which is stored once, but not a SET.
	volatileWords = strings.Fields(`now sysdate curdate curtime current_date current_time current_timestamp localtime localtimestamp
		utc_date utc_time utc_timestamp unix_timestamp rand uuid uuid_short random_bytes`)

	// savedVariable matches those that dumps save and restore. They change only by SET.
	savedVariable = regexp.MustCompile(`^(sql_\w+|time_zone|\w+_checks|(character_set|collation)_(client|results|connection|server)|auto_increment_\w+|\w+_timeout)$`)
	// ignoredVariable matches those of transactions and replication, which are the business of whoever loads the dump.
	ignoredVariable = regexp.MustCompile(`^(autocommit|gtid_purged|gtid_slave_pos|sql_log_bin)$`)
)

// systemVariable returns the name in a token such as @@SESSION.time_zone, or else "".
func systemVariable(t parse.Token) string {
	name, ok := strings.CutPrefix(strings.ToLower(t.Text), "@@")
	if !ok || t.Kind != parse.AtName {
		return ""
	}
	return strings.Trim(name[strings.LastIndexByte(name, '.')+1:], "`'\"")
}

// checkValues refuses expressions that could give another result than they would in the dump's one session.
func checkValues(at Place, ts tokens, inRow bool) error {
	for i, t := range ts {
		known := !t.Is("select", "table", ":=", ";")
		switch word := strings.ToLower(t.Text); {
		case systemVariable(t) != "":
			known = savedVariable.MatchString(systemVariable(t))
		case t.Is(volatileWords...):
			known = inRow
		case (t.Kind <= parse.Name || strings.HasPrefix(word, `"`)) && i+1 < len(ts) && ts[i+1].Is("("):
			known = t.Is(constantWords...) || slices.ContainsFunc(constantPrefixes, func(p string) bool { return strings.HasPrefix(word, p) })
		}
		if !known {
			return badInput(at, "an import runs a dump on several connections, so it cannot take a value that uses %.40s; write a constant, or load the file with a MySQL client", t.Text)
		}
	}
	return nil
}

// set reads the rest of a SET.
func (sc *script) set(at Place, ts tokens) (kind, error) {
	var obeys, ignores bool
	before := modes{sc.modes.quoting, maps.Clone(sc.modes.saved)} // a SET computes all its values before it assigns any
	keysBefore := keyChecks{off: sc.keys.off, saved: maps.Clone(sc.keys.saved)}
	for _, assignment := range splitAtCommas(ts) {
		global := assignment.take("global", "persist", "persist_only")
		assignment.take("session", "local")
		if len(assignment) < 2 {
			return 0, badInput(at, "this SET is incomplete")
		}
		target, value := assignment[0], assignment[1:]
		assigns := value.take("=", ":=")
		if err := sc.followSaved(at, target, value); err != nil {
			return 0, err
		}
		name := systemVariable(target)
		if target.Kind != parse.AtName {
			name = strings.ToLower(target.Value())
		}
		scope, _, _ := strings.Cut(strings.ToLower(target.Text), ".")
		switch {
		case ignoredVariable.MatchString(name):
			ignores = true
			if name == "autocommit" {
				sc.setAutocommit(value)
			}
		case name == "" && len(value) == 1 && ignoredVariable.MatchString(systemVariable(value[0])): // it is only saved
			ignores = true
		case global, slices.Contains([]string{"@@global", "@@persist", "@@persist_only"}, scope), strings.HasPrefix(name, "varve_"),
			name == "password", !assigns && !target.Is("names", "character", "charset", "transaction", "read", "isolation"):
			return 0, badInput(at, "an import takes only the settings of its own session, and none of Varve's own")
		default:
			obeys = true
			sc.modes.assign(target, name, before.quotingOf(value))
			sc.keys.assign(target, name, keysBefore.turnsOff(value))
			if err := checkValues(at, value, false); err != nil {
				return 0, err
			}
		}
	}
	switch {
	case obeys && ignores:
		return 0, badInput(at, "an import ignores autocommit and the settings of replication, so set those in a statement of their own")
	case obeys:
		return setting, nil
	}
	return ignored, nil
}

func isOff(value tokens) bool {
	return slices.Contains([]string{"0", "off", "false"}, strings.ToLower(strings.Trim(value.String(), `'"`)))
}

func (sc *script) setAutocommit(value tokens) {
	sc.autocommitOff = isOff(value)
	if !sc.autocommitOff {
		sc.uncommitted = Place{}
	}
}

// splitAtCommas leaves what is in parentheses whole.
func splitAtCommas(ts tokens) (parts []tokens) {
	start, depth := 0, 0
	for i, t := range ts {
		switch {
		case t.Is("("):
			depth++
		case t.Is(")"):
			depth--
		case t.Is(",") && depth == 0:
			parts, start = append(parts, ts[start:i]), i+1
		}
	}
	return append(parts, ts[start:])
}
