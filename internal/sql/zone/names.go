package zone

import (
	"slices"
	"strings"
)

// irregularParts are the parts of zones' names, between slashes, that do not simply begin each word with a capital.
var irregularParts = strings.Fields(`
	ACT BajaNorte BajaSur CET CST6CDT ComodRivadavia Dar_es_Salaam DeNoronha DumontDUrville EET EST EST5EDT EasterIsland GB GB-Eire
	GMT HST Isle_of_Man Knox_IN LHI MET MST MST7MDT McMurdo NSW NZ NZ-CHAT PRC PST8PDT Port-au-Prince Port_of_Spain ROC ROK UCT US
	UTC W-SU WET`)

// Spelled returns the name of a zone in the case that the time zone database has it in. SQL takes
// it in any case, but Go finds only the exact name, and cannot list the names that it knows.
func Spelled(name string) string {
	parts := strings.Split(name, "/")
	for i, part := range parts {
		if at := slices.IndexFunc(irregularParts, func(known string) bool { return strings.EqualFold(known, part) }); at >= 0 {
			parts[i] = irregularParts[at]
		} else if upper := strings.ToUpper(part); upper == "SYSTEM" || strings.HasPrefix(upper, "GMT") {
			parts[i] = upper
		} else {
			parts[i] = capitalized(part)
		}
	}
	return strings.Join(parts, "/")
}

func capitalized(words string) string {
	letters := []byte(strings.ToLower(words))
	for i, c := range letters {
		if 'a' <= c && c <= 'z' && (i == 0 || letters[i-1] == '_' || letters[i-1] == '-') {
			letters[i] -= 'a' - 'A'
		}
	}
	return string(letters)
}
