package rpc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// ErrWrongSecret means that the other end does not have this node's secret.
var ErrWrongSecret = errors.New("it has a different cluster secret")

// stretchRounds slows down the guessing of a weak secret from the public key,
// which anybody who can connect will see.
const stretchRounds = 200_000

// Key admits a node to a cluster. Every node derives the same one from the secret,
// and accepts only a peer that signs the handshake with it. So there are no
// certificates to issue, renew or check.
//
// While the secret is being changed, a node also accepts the key of a second one, and names that key in its
// certificate. So both ends of a handshake know whether each accepts the other, and they fail alike if not.
type Key struct{ tls *tls.Config }

// CheckSecret refuses a secret that could plainly be guessed. Anybody who can connect to a node
// can test guesses offline. No check can prove that a secret is random.
func CheckSecret(secret string) error {
	const minBytes, minDistinctBytes = 16, 8
	distinct := slices.Compact(slices.Sorted(slices.Values([]byte(secret))))
	if len(secret) < minBytes || len(distinct) < minDistinctBytes {
		return fmt.Errorf("it needs at least %d characters, of which %d differ", minBytes, minDistinctBytes)
	}
	return nil
}

// derive is slow on purpose. An empty secret has no keys.
func derive(secret string) (ed25519.PrivateKey, ed25519.PublicKey, error) {
	if secret == "" {
		return nil, nil, nil
	}
	seed, err := pbkdf2.Key(sha256.New, secret, []byte("varve peer key 1"), stretchRounds, ed25519.SeedSize)
	if err != nil {
		return nil, nil, err
	}
	private := ed25519.NewKeyFromSeed(seed)
	return private, private.Public().(ed25519.PublicKey), nil
}

// NewKey returns the Key of a node that signs with one secret, and also accepts another unless that is empty.
func NewKey(secret, alsoSecret string) (*Key, error) {
	if secret == "" {
		return nil, errors.New("the cluster secret is empty")
	}
	private, public, err := derive(secret)
	if err != nil {
		return nil, err
	}
	_, also, err := derive(alsoSecret)
	if err != nil {
		return nil, err
	}
	agrees := func(peer *x509.Certificate) bool {
		return public.Equal(peer.PublicKey) || also.Equal(peer.PublicKey) && bytes.Equal(public, peer.SubjectKeyId)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), SubjectKeyId: also}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, err
	}
	return &Key{&tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		MinVersion:         tls.VersionTLS13,
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // of names and authorities; the key is checked below
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !agrees(state.PeerCertificates[0]) {
				return ErrWrongSecret
			}
			return nil
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, nil
}
