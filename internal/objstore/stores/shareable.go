package stores

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
)

// CheckShareable returns an error unless a URL is fit to be stored, logged, and opened by any node.
// The error never repeats the URL, which may hold a secret.
func CheckShareable(rawURL string) error {
	if dir, ok := strings.CutPrefix(rawURL, "file://"); ok {
		if !path.IsAbs(dir) || path.Clean(dir) != strings.TrimSuffix(dir, "/") {
			return errors.New("store URL: want the absolute and shortest path of a directory")
		}
		return nil
	}
	u, err := url.Parse(rawURL)
	if err != nil || slices.Contains(strings.Split(u.Path, "/"), "..") {
		return errors.New("store URL: it is malformed")
	}
	if endpoint := u.Query().Get("endpoint"); u.User != nil || strings.ContainsAny(endpoint, "@?") {
		return errors.New("store URL: it must hold no credentials; a node uses its own")
	}
	return nil
}

// CheckWithin returns an error unless a shareable URL is one of some others, or is below one and has the same settings.
func CheckWithin(rawURL string, allowed []string) error {
	place, settings, _ := strings.Cut(rawURL, "?")
	for _, other := range allowed {
		top, same, _ := strings.Cut(other, "?")
		if settings == same && strings.HasPrefix(place+"/", strings.TrimSuffix(top, "/")+"/") {
			return nil
		}
	}
	return fmt.Errorf("store URL: it is not within %s", strings.Join(allowed, " or "))
}
