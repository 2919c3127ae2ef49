// Package azure is a Bucket on Azure Blob Storage.
package azure

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

const connectionVariable = "AZURE_STORAGE_CONNECTION_STRING"

// Open returns the Bucket at azblob://CONTAINER/PREFIX. It sends nothing. The URL's query may add:
//
//	account=NAME             the storage account, reached with a Microsoft Entra identity
//	encryption-scope=NAME    the scope with whose key the store encrypts new objects
//	profile=NAME             use AZURE_STORAGE_CONNECTION_STRING_NAME, which also names the account
//
// With no account, it uses AZURE_STORAGE_CONNECTION_STRING, or else the account in AZURE_STORAGE_ACCOUNT.
// A URL cannot name an endpoint. Whoever may start a backup could otherwise have the node's token sent to it.
func Open(rawURL string) (objstore.Bucket, error) {
	b := new(bucket)
	name, prefix, err := remote.ParseURL(rawURL, "azblob://CONTAINER/PREFIX, with credentials in AZURE_* variables or from the machine", b.set)
	if err != nil {
		return nil, err
	}
	if b.container, err = connect(b.account, b.profile, name); err != nil {
		return nil, err
	}
	b.prefix = prefix
	return b, nil
}

func (b *bucket) set(key, value string) error {
	switch key {
	case "account":
		b.account = value
	case "profile":
		b.profile = value
	// Gain: the store encrypts each object with the scope's key. Not measured.
	// Off because without it the container's own default applies.
	// Turn it on when that default is not the key that is wanted.
	// Journal: journal/gcs-and-azure.md.
	case "encryption-scope":
		b.scope = &blob.CPKScopeInfo{EncryptionScope: &value}
	default:
		return errors.New("unknown setting; there are account, encryption-scope and profile")
	}
	return nil
}

var accountName = regexp.MustCompile(`^[a-z0-9]{3,24}$`)

func connect(account, profile, name string) (_ *container.Client, err error) {
	options := new(container.ClientOptions)
	options.Transport = remote.NewSender(http.DefaultTransport, checkReply)
	// Retrying is the Client's job, and TryCreate promises a single PUT.
	options.Retry.MaxRetries = -1
	// Expect: 100-continue would add a round trip to every PUT that follows a throttled one.
	options.ExpectContinueBehavior.Mode = azblob.ExpectContinueModeOff

	connection := os.Getenv(connectionVariable)
	if profile != "" && account != "" {
		return nil, errors.New("store URL: a profile names its own account, so give only one of them")
	} else if profile != "" {
		if connection, err = remote.OfProfile(connectionVariable, profile); err != nil {
			return nil, err
		}
	}
	if connection != "" && account == "" {
		client, err := container.NewClientFromConnectionString(connection, name, options)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", connectionVariable, err)
		}
		return client, nil
	}
	if account = cmp.Or(account, os.Getenv("AZURE_STORAGE_ACCOUNT")); !accountName.MatchString(account) {
		return nil, errors.New("store URL: want account=NAME, of 3 to 24 small letters and digits, or else " + connectionVariable)
	}
	identity, err := azidentity.NewDefaultAzureCredential(nil)
	if err != nil {
		return nil, err
	}
	return container.NewClient("https://"+account+".blob.core.windows.net/"+name, identity, options)
}

// Address implements objstore.Addressed.
func (b *bucket) Address() string {
	unsigned, _, _ := strings.Cut(b.container.URL(), "?")
	return unsigned + "/" + b.prefix
}
