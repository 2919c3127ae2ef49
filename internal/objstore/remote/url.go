package remote

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// ParseURL splits SCHEME://BUCKET/PREFIX?SETTINGS, and passes each setting to set. The prefix is empty, or ends in a slash.
// The form is what an error asks for, and begins with the scheme. No error repeats the URL, which may hold a secret.
func ParseURL(rawURL, form string, set func(key, value string) error) (bucket, prefix string, _ error) {
	u, err := url.Parse(rawURL)
	if err != nil {
		return "", "", fmt.Errorf("store URL: %w", errors.Unwrap(err))
	}
	if !strings.HasPrefix(form, u.Scheme+"://") || u.Host == "" || u.Port() != "" || u.User != nil {
		return "", "", errors.New("store URL: want " + form)
	}
	if prefix = strings.Trim(u.Path, "/"); prefix != "" {
		prefix += "/"
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return "", "", fmt.Errorf("store URL: %w", err)
	}
	for key := range query {
		if err := set(key, query.Get(key)); err != nil {
			return "", "", fmt.Errorf("store URL: %s: %w", key, err)
		}
	}
	return u.Host, prefix, nil
}
