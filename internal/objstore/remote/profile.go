package remote

import (
	"fmt"
	"os"
	"strings"

	"github.com/varvedb/varve/internal/objstore"
)

// OfProfile returns the value of the environment variable that takes the place of another for a URL with profile=NAME.
// A profile that this machine lacks is an error, so that no other credentials are used by mistake.
func OfProfile(variable, profile string) (string, error) {
	variable += "_" + strings.ToUpper(profile)
	if value := os.Getenv(variable); value != "" {
		return value, nil
	}
	return "", fmt.Errorf("%w for that profile: set %s", objstore.ErrNoCredentials, variable)
}
