package remote

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// URL is SCHEME://BUCKET/PREFIX?SETTINGS. Whatever opens one, or decides whether it may be opened, goes by these fields.
type URL struct {
	Scheme, Bucket string
	Prefix         string // empty, or ending in a slash
	Settings       map[string]string
}

// ErrCredentials refuses a URL that holds some.
var ErrCredentials = errors.New("store URL: it must hold no credentials")

// SplitURL refuses any part that it would otherwise ignore. No error repeats the URL, which may hold a secret.
func SplitURL(rawURL string) (URL, error) {
	u, err := url.Parse(rawURL)
	switch _, badEscape := errors.AsType[url.EscapeError](err); {
	case badEscape:
		return URL{}, errors.New("store URL: invalid URL escape")
	case err != nil:
		return URL{}, errors.New("store URL: it is malformed")
	case u.User != nil:
		return URL{}, ErrCredentials
	case strings.Contains(rawURL, "#"):
		return URL{}, errors.New("store URL: write a # as %23")
	}
	parts := URL{u.Scheme, u.Host, strings.Trim(u.Path, "/"), map[string]string{}}
	if parts.Prefix != "" {
		parts.Prefix += "/"
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return URL{}, fmt.Errorf("store URL: %w", err)
	}
	for key, values := range query {
		if len(values) > 1 {
			return URL{}, fmt.Errorf("store URL: %s is given twice", key)
		}
		parts.Settings[key] = values[0]
	}
	return parts, nil
}

// ParseURL is SplitURL for a driver, and passes each setting to set. The form is what an error asks for, and begins with the scheme.
func ParseURL(rawURL, form string, set func(key, value string) error) (bucket, prefix string, _ error) {
	u, err := SplitURL(rawURL)
	if err != nil {
		return "", "", fmt.Errorf("%w; want %s", err, form)
	} else if !strings.HasPrefix(form, u.Scheme+"://") || u.Bucket == "" || strings.Contains(u.Bucket, ":") {
		return "", "", errors.New("store URL: want " + form)
	}
	for key, value := range u.Settings {
		if err := set(key, value); err != nil {
			return "", "", fmt.Errorf("store URL: %s: %w", key, err)
		}
	}
	return u.Bucket, u.Prefix, nil
}
