package record

import (
	"regexp"
	"time"
)

var doubtText = regexp.MustCompile(`commit times around (\S+) are in doubt.*? or exactly (\S+) for`)

// DoubtedMoment returns the moment that an error refuses as being in doubt. A commit's own time never is.
func DoubtedMoment(code uint16, text string) (_ Stamp, ok bool) {
	const codeOutOfRange = 1210
	times := doubtText.FindStringSubmatch(text)
	if code != codeOutOfRange || times == nil || times[1] == times[2] {
		return 0, false
	}
	at, err := time.Parse(time.RFC3339Nano, times[1])
	return Stamp(at.UnixMicro()), err == nil
}
