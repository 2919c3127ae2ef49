package s3

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/varvedb/varve/internal/objstore/remote"
)

// location is what a store's URL says.
type location struct {
	name      string
	prefix    string // empty, or ends in a slash
	endpoint  string
	region    string
	profile   string
	pathStyle *bool
	sse       types.ServerSideEncryption
	kmsKey    *string
	checksum  bool
}

func parseLocation(rawURL string) (loc location, err error) {
	loc.checksum = true
	loc.name, loc.prefix, err = remote.ParseURL(rawURL, "s3://BUCKET/PREFIX, with the endpoint and credentials in AWS_* variables", loc.set)
	if err != nil {
		return location{}, err
	}
	if loc.Zone() != "" && (loc.sse != "" || loc.kmsKey != nil) {
		return location{}, errors.New("store URL: a directory bucket takes no sse or sse-kms-key: set its default encryption instead")
	}
	if loc.kmsKey != nil {
		switch loc.sse {
		case "":
			loc.sse = types.ServerSideEncryptionAwsKms
		case types.ServerSideEncryptionAes256:
			return location{}, errors.New("store URL: sse-kms-key needs sse=aws:kms")
		}
	}
	return loc, nil
}

func (l *location) set(key, value string) (err error) {
	switch key {
	case "endpoint":
		if !strings.HasPrefix(value, "http://") && !strings.HasPrefix(value, "https://") {
			return errors.New("want an http:// or https:// URL")
		}
		l.endpoint = value
	case "region":
		l.region = value
	case "profile":
		l.profile = value
	// Gain: it reaches a store that has no host name for each bucket. Not measured.
	// Off because Amazon's endpoints have such names. With a custom endpoint it is on already.
	// Turn it on when the bucket's host name does not resolve, or does not match the certificate.
	// Journal: none; see docs/stores.md.
	case "path-style":
		l.pathStyle = new(bool)
		*l.pathStyle, err = strconv.ParseBool(value)
	// Gain: with this or sse-kms-key, the store encrypts each object as asked. Varve itself encrypts nothing at rest.
	// Not measured.
	// Off because stores differ in what they support, and without it the bucket's own default applies.
	// Turn it on when that default is not the encryption or the key that is wanted.
	// Journal: none; see docs/stores.md.
	case "sse":
		l.sse = types.ServerSideEncryption(value)
		if !slices.Contains(l.sse.Values(), l.sse) {
			return errors.New("want AES256, aws:kms or aws:kms:dsse")
		}
	case "sse-kms-key":
		l.kmsKey = &value
	// The opt-in is checksum=false.
	// Gain: it works with a store that refuses the checksum's header. Not measured.
	// Off because an object that is corrupted during its upload then goes unnoticed until it is read.
	// Turn it on only for such a store.
	// Journal: none; see docs/stores.md.
	case "checksum":
		l.checksum, err = strconv.ParseBool(value)
	default:
		return errors.New("unknown setting; there are endpoint, region, profile, path-style, sse, sse-kms-key and checksum")
	}
	return err
}
