package s3

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

const (
	// rereadEvery is for credentials that name no expiry, such as those of a file that an agent rewrites.
	rereadEvery = time.Minute
	// leastRenewalGap spares the issuer while the store refuses everything.
	leastRenewalGap = time.Second
	renewalLimit    = time.Minute
)

// renewer keeps credentials fresh with no request waiting. The SDK reads its files once, and makes a request
// wait for each refresh. So this has the SDK load them afresh in the background: at half of their remaining life,
// and when the store refuses a request. The old ones stay in use until the new ones are there.
type renewer struct {
	life context.Context // after it has ended, only requests set off renewals
	load func(context.Context) (aws.Config, error)

	mu        sync.Mutex
	provider  aws.CredentialsProvider
	current   aws.Credentials
	renewing  bool
	renewedAt time.Time
	warnedAt  time.Time
	timer     *time.Timer
}

func newRenewer(ctx context.Context, provider aws.CredentialsProvider, load func(context.Context) (aws.Config, error)) (*renewer, error) {
	first, err := provider.Retrieve(ctx)
	if err != nil {
		return nil, errors.Join(errNoCredentials, err)
	}
	r := &renewer{life: ctx, load: load, provider: provider, current: first}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.scheduleLocked()
	return r, nil
}

// Retrieve implements aws.CredentialsProvider. If the renewals have all failed, the SDK's provider decides what to do.
func (r *renewer) Retrieve(ctx context.Context) (aws.Credentials, error) {
	r.mu.Lock()
	provider, current := r.provider, r.current
	if !current.CanExpire || current.Expired() {
		r.renewLocked(rereadEvery)
	}
	r.mu.Unlock()
	if current.Expired() {
		return provider.Retrieve(ctx)
	}
	return current, nil
}

func (r *renewer) refused(*http.Request) { r.renewUnlessWithin(leastRenewalGap) }

func (r *renewer) renewUnlessWithin(gap time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renewLocked(gap)
}

func (r *renewer) renewLocked(gap time.Duration) {
	if r.renewing || time.Since(r.renewedAt) < gap {
		return
	}
	r.renewing = true
	old := r.provider
	go func() {
		provider, fresh, err := r.reload(old)
		r.mu.Lock()
		defer r.mu.Unlock()
		if err == nil {
			r.provider, r.current = provider, fresh
		} else if time.Since(r.warnedAt) >= rereadEvery {
			r.warnedAt = time.Now()
			slog.Warn("cannot renew the store's credentials; the old ones stay in use", "err", err)
		}
		r.scheduleLocked()
	}()
}

var errOtherSource = errors.New("the credentials would come from another source")

func (r *renewer) reload(old aws.CredentialsProvider) (aws.CredentialsProvider, aws.Credentials, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.life), renewalLimit)
	defer cancel()
	cfg, err := r.load(ctx)
	if err != nil {
		return nil, aws.Credentials{}, err
	}
	// While a file is being rewritten, the SDK's search would go on to the machine's role.
	if !slices.Equal(sourcesOf(cfg.Credentials), sourcesOf(old)) {
		return nil, aws.Credentials{}, errOtherSource
	}
	fresh, err := cfg.Credentials.Retrieve(ctx)
	return cfg.Credentials, fresh, err
}

func sourcesOf(provider aws.CredentialsProvider) []aws.CredentialSource {
	if p, ok := provider.(aws.CredentialProviderSource); ok {
		return p.ProviderSources()
	}
	return nil
}

// scheduleLocked uses a timer, so that the first commit after an idle hour does not wait either.
func (r *renewer) scheduleLocked() {
	r.renewing, r.renewedAt = false, time.Now()
	if r.timer != nil {
		r.timer.Stop()
	}
	if r.current.CanExpire && !r.current.Expired() {
		r.timer = time.AfterFunc(max(time.Until(r.current.Expires)/2, leastRenewalGap), func() {
			if r.life.Err() == nil {
				r.renewUnlessWithin(0)
			}
		})
	}
}

// refusalWatcher is an HTTP client that has credentials renewed when a reply may be about them. S3 gives an expired token 400.
type refusalWatcher struct {
	next    aws.HTTPClient
	refused func(*http.Request)
}

func (w refusalWatcher) Do(req *http.Request) (*http.Response, error) {
	resp, err := w.next.Do(req)
	if err == nil && slices.Contains([]int{http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden}, resp.StatusCode) {
		w.refused(req)
	}
	return resp, err
}
