// Package gcs is a Bucket on Google Cloud Storage, by its JSON API.
package gcs

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"cloud.google.com/go/auth/credentials"
	"cloud.google.com/go/auth/httptransport"
	"google.golang.org/api/option"

	// Google's larger client is a layer over this one, which never retries unasked. See journal/gcs-and-azure.md.
	storage "google.golang.org/api/storage/v1"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

// Open returns the Bucket at gs://BUCKET/PREFIX. It sends the store nothing. It uses Application Default
// Credentials, or none if STORAGE_EMULATOR_HOST names an emulator. The URL's query may add:
//
//	kms-key=NAME    the Cloud KMS key with which the store encrypts new objects
//	profile=NAME    use the credentials in the file that GOOGLE_APPLICATION_CREDENTIALS_NAME names
//
// A URL cannot name an endpoint. Whoever may start a backup could otherwise have the node's token sent to it.
func Open(ctx context.Context, rawURL string) (_ objstore.Bucket, err error) {
	b := new(bucket)
	b.name, b.prefix, err = remote.ParseURL(rawURL, "gs://BUCKET/PREFIX, with credentials in GOOGLE_APPLICATION_CREDENTIALS or from the machine", b.set)
	if err != nil {
		return nil, err
	}
	switch emulator := os.Getenv("STORAGE_EMULATOR_HOST"); {
	case emulator == "":
		return b.connect(ctx, "https://storage.googleapis.com", true)
	case strings.Contains(emulator, "://"):
		return b.connect(ctx, strings.TrimSuffix(emulator, "/"), false)
	default:
		return b.connect(ctx, "http://"+emulator, false)
	}
}

func (b *bucket) set(key, value string) error {
	if key == "profile" {
		b.profile = value
		return nil
	}
	// Gain: the store encrypts each object with the customer's key. Not measured.
	// Off because without it the bucket's own default applies.
	// Turn it on when that default is not the key that is wanted.
	// Journal: journal/gcs-and-azure.md.
	if key != "kms-key" {
		return errors.New("unknown setting; there are kms-key and profile")
	}
	b.kmsKey = value
	return nil
}

func (b *bucket) connect(ctx context.Context, endpoint string, authenticate bool) (objstore.Bucket, error) {
	detect := &credentials.DetectOptions{Scopes: []string{storage.DevstorageReadWriteScope}}
	if b.profile != "" {
		file, err := remote.OfProfile("GOOGLE_APPLICATION_CREDENTIALS", b.profile)
		if err != nil {
			return nil, err
		}
		//lint:ignore SA1019 The file is the operator's, as is the one that is otherwise detected, and may be of any type.
		detect.CredentialsFile = file
	}
	client, err := httptransport.NewClient(&httptransport.Options{
		BaseRoundTripper:      remote.NewSender(http.DefaultTransport, b.checkReply),
		DetectOpts:            detect,
		DisableAuthentication: !authenticate,
		DisableTelemetry:      true,
	})
	if err != nil {
		return nil, fmt.Errorf("%w for Google: set GOOGLE_APPLICATION_CREDENTIALS, or give the machine a service account: %w", objstore.ErrNoCredentials, err)
	}
	service, err := storage.NewService(ctx, option.WithHTTPClient(client), option.WithEndpoint(endpoint+"/storage/v1/"))
	if err != nil {
		return nil, err
	}
	b.endpoint, b.objects, b.emulated = endpoint, service.Objects, !authenticate
	return b, nil
}

// Address implements objstore.Addressed.
func (b *bucket) Address() string { return b.endpoint + " gs://" + b.name + "/" + b.prefix }
