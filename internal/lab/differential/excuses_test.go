package differential

import (
	"regexp"
	"slices"
)

// excuse is one reason why a call's answer differs from MySQL 8.4's. Each of its expressions must match: the
// call's pattern, the constant and its column's type, and the two answers, as in ("1") but (NULL).
type excuse struct{ pattern, value, answers string }

const (
	huge        = `^(-?\d{19}|1e30)`
	temporal    = `as (date|time)`
	bytes       = `^(binary|unhex|b')`
	onlyWeTake  = `but refused$`
	weGiveNull  = `^\(NULL\) but`
	mySQLIsNull = `but \(NULL\)$`
)

var excuses = []excuse{
	// MySQL refuses these, and Varve does the obvious thing: bytes or a number where text is wanted.
	{``, bytes, onlyWeTake},
	{`^json_(quote|unquote|object)`, `^[\d.]+e-?\d+ `, onlyWeTake},
	{`^json_(length|depth)`, `^null int`, onlyWeTake},
	{`^strcmp`, temporal, onlyWeTake},
	{`^round\(1250`, huge, onlyWeTake},

	// MySQL's own bugs, where a number wraps round or loses its upper bits. Varve gives NULL with a warning, or the nearest value.
	{`\$t|\$d|interval`, `^18446744073709551615`, weGiveNull},
	{`^c41 \+ interval`, huge, weGiveNull},
	{`^format\(\$n, \$i`, huge + `|^4294967296|as datetime`, `^\("7\.250{28}"\) but \("7"\)`},
	{`^conv`, `^-9223372036854775808`, `but \("0"\)`},
	{`^extract\(week`, ``, `but \("61356675\d"\)`},
	{`^json_array`, `^cast\('-100:`, `-04:02:03`},
	{`^subdate`, `^'0001-01-01`, `0000-00-00`},

	// MySQL's own bugs, where it contradicts itself. A constant and a column that hold one value get different answers,
	{`^(is_ipv[46]|json_valid)\(`, `^null int`, weGiveNull},
	{`^strcmp`, `^\d{19,} bigint`, `but \("1"\)`},
	{`^(timestamp\('|addtime|subtime)`, `as date`, weGiveNull},
	{`^extract\(day_second`, `as date.*\) $`, ``},
	// or IF sends the bytes of a BIT where COALESCE sends its number, or INSERT counts bytes to see whether a position is past the end,
	{`^(if|nullif)\(`, `bit\(8\)`, `but \("A"\)`},
	{`^insert`, `^'ß'`, `ßabcab`},
	// or the start of a date is read as minutes and seconds, if it has no time or a T before that.
	{`^extract\((day_second|minute_micro)|^(subtime|timediff)\(\$d`, `^'(\d+-\d\d-\d\d( junk)?|2020-02-09T10:11|2020-01-01 24:00:00)'|^20200229 `, ``},

	// Nothing defines what is made of a value that is no date or no time. Each server gives NULL for some, and a guess for others.
	{`\$d`, `^(0\.049|1e-20|0\.25e0|200) `, weGiveNull},
	{`^(day|dayofmonth|month|quarter|year|extract)\(|^date_format`, `^(0|\(1 = 0\)) `, weGiveNull},
	{`>= c37`, `^'256\.1\.1\.1'`, ``},
	{`^soundex`, `^unhex`, ``},
	// Nor does anything define how a date, a TIME or a literal of bits rounds, or how a TIME or a date compares with something else.
	{`^(round|format)\(`, `^b'|\.(5|250)' as `, `^\("(70|102031|19\.991.*)"\)`},
	{`^least\(\$n|^\$s < c27`, `\.(5|250)' as `, ``},

	// The same value is spelled otherwise: MySQL shows the sign of a zero, and an exponent in a document from 1e15.
	{``, ``, `^\("0"\) but \("-0"\)`},
	{`^json_array`, `^4503599627370497e0`, `e15`},

	// The same value has another type. MySQL makes a DOUBLE of a date, a time or bits that are used as a number,
	{`^(abs|ceil|ceiling|floor|round|truncate)\(|^-\$n`, temporal + `|^b'`, `^(INT|DECIMAL) but DOUBLE`},
	// a DECIMAL wherever an integer might not do, a YEAR of YEAR(), text of what NULLIF is given, and bytes of NULL.
	{`^-\$n`, `^-\d+ $`, `^INT but DECIMAL`},
	{`^(ifnull|greatest)`, `bit\(8\)`, `^INT but DECIMAL`},
	{`^unix_timestamp`, `^('|binary|unhex).* $`, `^INT but DECIMAL`},
	{`^year\(`, ``, `^INT but YEAR`},
	{`^nullif`, temporal + `|year`, `but TEXT`},
	{``, `^null $`, `^TEXT but BINARY`},
	{`^group_concat\(distinct`, `bit\(8\)`, `^TEXT but BINARY`},
	// It keeps text, and so refuses what is not UTF-8, if bytes are quoted or used as a format.
	{`^(quote|date_format)\(`, bytes, `^BINARY but TEXT`},
}

// placeholderExcuses are for the calls whose awkward value is sent for a placeholder. Each excuses
// only the answer that Varve gives for that value as a literal, which is itself compared with MySQL's,
// or else the one that testdata/placeholder-answers.txt has for that very call.
var placeholderExcuses = []excuse{
	// MySQL's own bugs, none of which it has with the same value as a literal. A TIME that is read as a number loses its sign, and read as a date it has none,
	{``, `^cast\('-100:02:03`, ``},
	{`\$d|c37`, `as time\(1\)`, ``},
	// a double that no integer holds wraps round, and a decimal is cut to a signed integer,
	{`\$i|^hex|signed\)`, `^1e30`, ``},
	{`^rand`, huge, `but \("0\.1552204276949`},
	{`as unsigned`, huge, `but \("9223372036854775807"\)`},
	// a date without a month or a day is computed with,
	{`\$d|c37`, `^(0|200|1e6|0\.049|1e-20|0\.25e0|'0000-00-00') `, ``},
	// a time that could be a date, as 10:11:12 could, is taken for that day's midnight,
	{`^(cast\(\$t|hour|minute|second|microsecond|time\(|time_format|extract)`, ``, `but \("(0|00:00:00(\.0+)?|00 12 00 00 .*)"\)`},
	{`^(cast\(\$t|hour|time\(|time_format|extract)`, `^'25:00:00\.000001'`, `but \("0?1`},
	// a time that came with a date wraps round at midnight,
	{`^(add|sub)time`, `as date|^'?[\d/-]{6,}[ T\d]`, `^\("(-|2[45]:)`},
	// any bytes pass for valid JSON,
	{`^json_valid`, bytes, `but \("1"\)`},
	// CONV reads the hexadecimal digits 1e6 as a million, and CONVERT takes a number's digits for UTF-16.
	{`^conv\(\$`, `^'?-?1e`, ``},
	{`using utf16`, `^[^']`, ``},

	// Nothing defines what is made of text that only begins as a number or a time does, that is too large for any type, or that is not UTF-8.
	{`/|^field`, `^' 2\.7x'`, ``},
	{`\$t|^(subtime|extract)`, `^-?[\d.]+e-?\d+ `, mySQLIsNull},
	{``, `^'1e400'`, ``},
	{`like|^(lower|lcase|upper|ucase|quote)|as char`, `^unhex`, ``},

	// Nor does anything define how a seed is rounded.
	{`^rand`, `^2\.50 `, `but \("0\.9057697559760`},

	// MySQL refuses these, and Varve does the obvious thing.
	{`^json_(valid|object|quote|unquote)`, ``, onlyWeTake},
	// MySQL folds the bytes of a string, and Varve the bits of its number, as both do with a literal.
	{`^bit_(and|or|xor)`, ``, ``},
	// The same value is spelled otherwise, or NULL has another type.
	{`^coercibility`, `^null`, `but \("4"\)`},
	{`^format`, `^-0\.001`, `but \("-0,0"\)`},
	{`^json_array`, bytes, `type251.* but .*type15`},
}

// excuseFor returns the position of an excuse, or -1.
func excuseFor(excuses []excuse, pattern string, v awkward, ours, theirs string) int {
	matches := func(expression, text string) bool { return regexp.MustCompile(expression).MatchString(text) }
	return slices.IndexFunc(excuses, func(e excuse) bool {
		return matches(e.pattern, pattern) && matches(e.value, v.constant+" "+v.column) && matches(e.answers, ours+" but "+theirs)
	})
}
