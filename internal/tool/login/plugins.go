package login

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509"
	"encoding/pem"

	"github.com/go-sql-driver/mysql"
)

const saltBytes = 20

// sender sends the password itself: as it is over TLS, and otherwise under the server's RSA key. By itself it is sha256_password.
type sender struct {
	keyRequest byte // the message that asks for the key
	askedKey   bool
}

// InitAuth implements mysql.AuthPlugin.
func (s *sender) InitAuth(_ context.Context, _ []byte, auth *mysql.AuthContext) ([]byte, error) {
	switch {
	case auth.Password() == "":
		return []byte{0}, nil
	case auth.ServerPublicKey() != nil: // see withholding
		return nil, ErrWithheld
	case auth.TLS():
		return append([]byte(auth.Password()), 0), nil
	}
	s.askedKey = true
	return []byte{s.keyRequest}, nil
}

// ContinuationAuth implements mysql.AuthPlugin.
func (s *sender) ContinuationAuth(_ context.Context, packet, salt []byte, auth *mysql.AuthContext) ([]byte, error) {
	block, _ := pem.Decode(packet)
	if !s.askedKey || block == nil || len(salt) < saltBytes {
		return nil, mysql.ErrMalformPkt
	}
	parsed, _ := x509.ParsePKIXPublicKey(block.Bytes)
	key, ok := parsed.(*rsa.PublicKey)
	if !ok {
		return nil, mysql.ErrMalformPkt
	}
	masked := append([]byte(auth.Password()), 0)
	for i := range masked {
		masked[i] ^= salt[i%saltBytes]
	}
	return rsa.EncryptOAEP(sha1.New(), rand.Reader, key, masked, nil)
}

// cachingSHA2 sends a scramble, and then the password if the server cannot check that.
type cachingSHA2 struct{ full sender }

// InitAuth implements mysql.AuthPlugin.
func (*cachingSHA2) InitAuth(_ context.Context, salt []byte, auth *mysql.AuthContext) ([]byte, error) {
	if len(salt) < saltBytes {
		return nil, mysql.ErrMalformPkt
	} else if auth.Password() == "" {
		return nil, nil
	}
	once := sha256.Sum256([]byte(auth.Password()))
	twice := sha256.Sum256(once[:])
	scramble := sha256.Sum256(append(twice[:], salt[:saltBytes]...))
	subtle.XORBytes(scramble[:], scramble[:], once[:])
	return scramble[:], nil
}

// ContinuationAuth implements mysql.AuthPlugin.
func (p *cachingSHA2) ContinuationAuth(ctx context.Context, packet, salt []byte, auth *mysql.AuthContext) ([]byte, error) {
	const scrambleIsGood, passwordIsNeeded = "\x03", "\x04"
	switch string(packet) {
	case scrambleIsGood:
		return nil, nil
	case passwordIsNeeded:
		return p.full.InitAuth(ctx, salt, auth)
	}
	return p.full.ContinuationAuth(ctx, packet, salt, auth)
}
