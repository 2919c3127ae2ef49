package write

import (
	"regexp"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// LOAD DATA stores what it can of a time that is not quite one, so a file has to be read just as MySQL reads it.
// These are the forms for which a test shows that it is. MySQL takes 2024-03-04T05:06:07 for the TIME 00:20:24.
var (
	knownMoment = regexp.MustCompile(`^\s*(` + strings.Join([]string{
		`([^\d\s].*)?`,                   // no date
		`\d\d?[-/]\d\d?[-/][1-9]\d{3}.*`, // nor is one that ends in its year
		`\d{1,8}|\d{10}|(\d{6}|\d{8}T?)\d{6}(\.\d*)?|\d{1,4}[-/]\d\d?`,
		dayForm + `\s*`,
		dayForm + `[ T]\d\d?(:\d\d?)?( ?[AaPp][Mm])?`,
		dayForm + `[ T]\d\d?:\d\d?:\d\d?(\.\d*)?([\sA-Za-z,].*|[-+]\d+|[-+]\d\d:\d\d\s*)?`,
	}, "|") + `)$`)
	knownSpan = regexp.MustCompile(`^\s*([^-\d.\s].*|-?((\d\d? )?\d{1,3}(:\d\d?){1,2}(\.\d*)?( ?[AaPp][Mm])?|\d{0,8}(\.\d*)?)\s*)$`)
)

const dayForm = `(\d{1,4}[-/:]\d\d?[-/:]\d\d?|(\d\d){1,2}\.\d\d?\.\d\d?)`

// timeInFile returns the text to store in a column of dates or times, and whether that gives what MySQL gives.
func timeInFile(text string, column sql.Type) (_ string, known bool) {
	trimmed := strings.TrimSpace(text)
	if _, err := time.Parse(time.DateTime, trimmed); err == nil {
		return text, true
	} else if !types.IsTime(column) {
		return text, knownSpan.MatchString(text)
	}
	known = knownMoment.MatchString(text)
	if local, ok := strings.CutSuffix(trimmed, "Z"); ok { // which MySQL does not take for UTC
		text = local + " Z"
	}
	return text, known
}
