package s3

import (
	"context"
	"net/http"
	"net/url"

	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const maxRedirects = 3

// followRedirects comes before the signing, since a signature covers the host. An HTTP client would send the old one, or none.
// A request that was redirected has had no effect, so this is not a retry.
func followRedirects(stack *middleware.Stack) error {
	return stack.Finalize.Insert(redirector{}, "Signing", middleware.Before)
}

type redirector struct{}

func (redirector) ID() string { return "FollowRedirects" }

func (redirector) HandleFinalize(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
	for hops := 0; ; hops++ {
		out, metadata, err := next.HandleFinalize(ctx, in)
		req := in.Request.(*smithyhttp.Request)
		to := redirection(req.URL, err)
		if to == nil || hops == maxRedirects || req.RewindStream() != nil {
			return out, metadata, err
		}
		req = req.Clone()
		req.URL, req.Host = to, ""
		in.Request = req
	}
}

// redirection returns where a reply sends its request, or nil. It never leads from TLS to plain text.
func redirection(from *url.URL, err error) *url.URL {
	if status := statusOf(err); status != http.StatusTemporaryRedirect && status != http.StatusPermanentRedirect {
		return nil
	}
	to, err := from.Parse(fromStore(err).Response.Header.Get("Location"))
	if err != nil || to.Scheme != from.Scheme && to.Scheme != "https" {
		return nil
	}
	return to
}
