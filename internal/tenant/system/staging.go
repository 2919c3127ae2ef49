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

// IsStaging reports whether a database has a StagingName.
func (d Database) IsStaging() bool { return stagingName.MatchString(d.Name) }
