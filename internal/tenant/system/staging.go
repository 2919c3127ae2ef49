package system

import (
	"fmt"
	"regexp"
)

// StagingName is what a database is called while a dump is imported into it. The fingerprint is twelve hexadecimal digits.
func StagingName(name, fingerprint string) string {
	return fmt.Sprintf("%.40s_import_%s", name, fingerprint)
}

var stagingName = regexp.MustCompile(`_import_[0-9a-f]{12}$`)

// FinalName returns the name for which a StagingName was made, as far as that holds it, and any other name as it is.
func FinalName(name string) string { return stagingName.ReplaceAllString(name, "") }
