package azure

import (
	"errors"
	"testing"

	"github.com/varvedb/varve/internal/objstore"
)

func TestAProfileHasItsOwnConnectionString(t *testing.T) {
	const account = "AccountName=dummy;AccountKey=ZHVtbXk=;BlobEndpoint=http://127.0.0.1:1/"
	t.Setenv(connectionVariable, account+"usual")
	if _, err := Open("azblob://data/varve?profile=west"); !errors.Is(err, objstore.ErrNoCredentials) {
		t.Errorf("with a profile that is not set: %v", err)
	}
	t.Setenv(connectionVariable+"_WEST", account+"west")
	b, err := Open("azblob://data/varve?profile=west")
	if err != nil {
		t.Fatal(err)
	}
	if got, want := b.(*bucket).Address(), "http://127.0.0.1:1/west/data/varve/"; got != want {
		t.Errorf("it is at %s, not %s", got, want)
	}
}
