package stores

import (
	"strings"
	"testing"
)

func TestAShareableURLHoldsNoSecretAndMeansTheSameEverywhere(t *testing.T) {
	for url, want := range map[string]bool{
		"s3://west/backups?region=us-west-2&endpoint=https://west.example": true,
		"file:///srv/backups/":                            true,
		"file://secret":                                   false,
		"file:///srv/backups/../secret":                   false,
		"s3://west/backups/%2e%2e/secret":                 false,
		"s3://west/backups/..%5csecret":                   false,
		"s3://west/backups#secret":                        false,
		"s3://key:secret@west/backups":                    false,
		"s3://key:se/cret@west/backups":                   false,
		"s3://west?endpoint=https://key:secret%40example": false,
	} {
		if err := CheckShareable(url); (err == nil) != want || err != nil && strings.Contains(err.Error(), "cret") {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func TestAURLIsWithinAnotherOnlyWithTheSameSettings(t *testing.T) {
	allowed := []string{"file:///srv/backups/", "s3://west/backups?region=us-west-2"}
	for url, want := range map[string]bool{
		"file:///srv/backups":                                              true,
		"s3://west/backups/shop?region=us-west-2":                          true,
		"s3://west/backups/#?region=us-west-2":                             false,
		"s3://west/backups?region=us-west-2&region=us-west-2":              false,
		"file:///srv/backups?":                                             false,
		"s3://west/backups-other?region=us-west-2":                         false,
		"s3://west/backups":                                                false,
		"s3://west/backups?region=us-west-2&endpoint=http://other.example": false,
	} {
		if err := CheckWithin(url, allowed); (err == nil) != want {
			t.Errorf("%s: %v", url, err)
		}
	}
}
