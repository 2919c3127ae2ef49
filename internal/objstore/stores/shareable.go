package stores

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"strings"

	"github.com/varvedb/varve/internal/objstore/remote"
)

// split reads a URL as Open does. A directory has no settings, and is taken as it is written.
func split(rawURL string) (remote.URL, error) {
	if dir, ok := strings.CutPrefix(rawURL, "file://"); ok {
		return remote.URL{Scheme: "file", Prefix: strings.TrimSuffix(dir, "/") + "/"}, nil
	}
	return remote.SplitURL(rawURL)
}

// CheckShareable returns an error unless a URL is fit to be stored, logged, and opened by any node.
// The error never repeats the URL, which may hold a secret.
func CheckShareable(rawURL string) error {
	switch u, err := split(rawURL); {
	case err != nil:
		return err
	case u.Scheme == "file" && (!path.IsAbs(u.Prefix) || path.Clean(u.Prefix)+"/" != u.Prefix):
		return errors.New("store URL: want the absolute and shortest path of a directory")
	case strings.Contains("/"+strings.ReplaceAll(u.Prefix, `\`, "/"), "/../"): // some stores take a backslash for a slash
		return errors.New("store URL: it is malformed")
	case strings.ContainsAny(u.Settings["endpoint"], "@?"):
		return remote.ErrCredentials
	}
	return nil
}

// CheckAllShareable is CheckShareable for each of some URLs.
func CheckAllShareable(urls []string) error {
	for _, url := range urls {
		if err := CheckShareable(url); err != nil {
			return err
		}
	}
	return nil
}

// CheckWithin returns an error unless a shareable URL is one of some others, or is below one and has the same settings.
func CheckWithin(rawURL string, allowed []string) error {
	u, err := split(rawURL)
	if err != nil {
		return err
	}
	for _, other := range allowed {
		top, err := split(other)
		if err == nil && u.Scheme == top.Scheme && u.Bucket == top.Bucket && strings.HasPrefix(u.Prefix, top.Prefix) && maps.Equal(u.Settings, top.Settings) {
			return nil
		}
	}
	return fmt.Errorf("store URL: it is not within %s", strings.Join(allowed, " or "))
}
