package s3

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"github.com/varvedb/varve/internal/objstore"
)

// A directory bucket (S3 Express One Zone) differs from an ordinary one in three ways that matter here. It has a
// host name in its zone, which the SDK derives from the bucket's name. Its requests are signed with the credentials
// of a session. And it lists only whole folders, in no order. This follows Amazon's documents: no real one was tried.

// directoryName matches the name of a directory bucket, or of an access point to one, and captures its zone.
var directoryName = regexp.MustCompile(`--([a-z0-9]+(?:-[a-z0-9]+)*)--xa?-s3$`)

// Zone is for objstore.ZoneOf. It is empty unless this is a directory bucket.
func (l location) Zone() string {
	if match := directoryName.FindStringSubmatch(l.name); match != nil {
		return match[1]
	}
	return ""
}

// ListFolder implements objstore.FolderLister.
func (b *bucket) ListFolder(ctx context.Context, folder string) ([]objstore.Entry, error) {
	return b.List(ctx, folder, "", math.MaxInt)
}

const (
	// A session lasts five minutes. Its age is taken by this machine's clock, which need not agree with the store's.
	sessionRenewalAge = 2 * time.Minute
	sessionMaxAge     = 4*time.Minute + 30*time.Second
	// sessionLimit bounds a renewal in the background.
	sessionLimit = 10 * time.Second
)

// session keeps the credentials of a directory bucket's session. The SDK's own provider renews them under the context of
// whichever request notices their age. Ours end within milliseconds, which would cancel each renewal until the session had
// lapsed, and then commits would wait for it. The SDK also keeps using a session that the store has begun to refuse.
type session struct {
	create func(context.Context) (*sdk.CreateSessionOutput, error)

	mu       sync.Mutex
	current  aws.Credentials
	askedAt  time.Time // for current; zero if there is none
	renewing bool
}

// Retrieve implements the SDK's ExpressCredentialsProvider.
func (s *session) Retrieve(ctx context.Context, _ string) (aws.Credentials, error) {
	s.mu.Lock()
	current, age := s.current, time.Since(s.askedAt)
	if age > sessionRenewalAge && age <= sessionMaxAge && !s.renewing {
		s.renewing = true
		go s.renewAhead()
	}
	s.mu.Unlock()
	if age > sessionMaxAge {
		return s.renew(ctx)
	}
	return current, nil
}

func (s *session) renewAhead() {
	ctx, cancel := context.WithTimeout(context.Background(), sessionLimit)
	defer cancel()
	if _, err := s.renew(ctx); err != nil {
		time.Sleep(leastRenewalGap) // and then a later request tries again
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.renewing = false
}

func (s *session) renew(ctx context.Context) (aws.Credentials, error) {
	askedAt := time.Now()
	out, err := s.create(ctx)
	if err != nil {
		return aws.Credentials{}, fmt.Errorf("starting a session (s3express:CreateSession): %w", classify(err))
	} else if out.Credentials == nil {
		return aws.Credentials{}, errors.New("starting a session: the reply has no credentials")
	}
	fresh := aws.Credentials{
		AccessKeyID:     aws.ToString(out.Credentials.AccessKeyId),
		SecretAccessKey: aws.ToString(out.Credentials.SecretAccessKey),
		SessionToken:    aws.ToString(out.Credentials.SessionToken),
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current, s.askedAt = fresh, askedAt
	return fresh, nil
}

// refused drops the session if a request that the store has refused was made in it.
func (s *session) refused(req *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if req.Header.Get("X-Amz-S3session-Token") == s.current.SessionToken {
		s.askedAt = time.Time{}
	}
}

// useSessions is an option of the SDK's client. It does nothing unless this is a directory bucket.
func (b *bucket) useSessions(o *sdk.Options) {
	if b.Zone() == "" {
		return
	}
	s := &session{create: func(ctx context.Context) (*sdk.CreateSessionOutput, error) {
		return b.client.CreateSession(ctx, &sdk.CreateSessionInput{Bucket: &b.name})
	}}
	o.ExpressCredentials, o.HTTPClient = s, refusalWatcher{o.HTTPClient, s.refused}
	// The SDK reports a failure to get credentials only as text, which would hide that the bucket is missing or forbidden.
	first := middleware.InitializeMiddlewareFunc("StartSession", func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
		if _, isForSession := in.Parameters.(*sdk.CreateSessionInput); !isForSession {
			if _, err := s.Retrieve(ctx, b.name); err != nil {
				return middleware.InitializeOutput{}, middleware.Metadata{}, err
			}
		}
		return next.HandleInitialize(ctx, in)
	})
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error { return stack.Initialize.Add(first, middleware.After) })
}
