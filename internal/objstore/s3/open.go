// Package s3 is a Bucket on Amazon S3, or on any store with its API.
package s3

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"

	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/remote"
)

const defaultRegion = "us-east-1"

// Open returns the Bucket at s3://BUCKET/PREFIX. It sends the store nothing.
// Until ctx ends, credentials are renewed ahead of their expiry.
// The endpoint, region and credentials come from the usual AWS variables and
// files, and the URL's query may add:
//
//	endpoint=URL       instead of AWS_ENDPOINT_URL
//	region=NAME        instead of AWS_REGION
//	profile=NAME       of the AWS files, whose credentials then take the place of any others
//	path-style=BOOL    the default is true for a custom endpoint
//	sse=ALGORITHM      server-side encryption: AES256, aws:kms or aws:kms:dsse
//	sse-kms-key=ID     the key for aws:kms, which it implies
//	checksum=false     for a store that refuses x-amz-checksum-crc32c
func Open(ctx context.Context, rawURL string) (objstore.Bucket, error) {
	loc, err := parseLocation(rawURL)
	if err != nil {
		return nil, err
	}
	cfg, err := loc.loadConfig(ctx)
	if err != nil {
		return nil, fmt.Errorf("loading the AWS configuration: %w", err)
	}
	b := &bucket{location: loc}
	b.client = sdk.NewFromConfig(cfg, b.configure)
	if provider := b.client.Options().Credentials; provider != nil {
		renewer, err := newRenewer(ctx, provider, loc.loadConfig)
		if err != nil {
			return nil, err
		}
		b.client = sdk.NewFromConfig(cfg, b.configure, b.useSessions, func(o *sdk.Options) {
			o.Credentials, o.HTTPClient = renewer, refusalWatcher{o.HTTPClient, renewer.refused}
		})
	}
	return b, nil
}

func (l location) loadConfig(ctx context.Context) (aws.Config, error) {
	return config.LoadDefaultConfig(ctx,
		config.WithRegion(l.region),
		config.WithDefaultRegion(defaultRegion),
		config.WithSharedConfigProfile(l.profile),
		// Only the SDK's own kind of client can be given AWS_CA_BUNDLE.
		config.WithHTTPClient(awshttp.NewBuildableClient()))
}

// Address implements objstore.Addressed.
func (b *bucket) Address() string {
	return aws.ToString(b.client.Options().BaseEndpoint) + " s3://" + b.name + "/" + b.prefix
}

// Via is for objstore.Via. Only the endpoint may differ, both must have been given, and TLS is never given up.
func (b *bucket) Via(address string) objstore.Bucket {
	own, place, _ := strings.Cut(b.Address(), " ")
	endpoint, samePlace := strings.CutSuffix(address, " "+place)
	if !samePlace || own == "" || endpoint == "" || strings.HasPrefix(own, "https:") && !strings.HasPrefix(endpoint, "https:") {
		return nil
	}
	return &bucket{b.location, sdk.New(b.client.Options(), func(o *sdk.Options) { o.BaseEndpoint = &endpoint })}
}

var errNoCredentials = fmt.Errorf("%w for AWS: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or give the machine a role", objstore.ErrNoCredentials)

func (b *bucket) configure(o *sdk.Options) {
	if b.endpoint != "" {
		o.BaseEndpoint = &b.endpoint
	}
	o.UsePathStyle = o.BaseEndpoint != nil && b.Zone() == ""
	if b.pathStyle != nil {
		o.UsePathStyle = *b.pathStyle
	}
	// The machine's role is where the SDK's search ends when it finds nothing.
	// It means nothing to another's store, and off EC2 asking takes seconds.
	if !isAmazon(o.BaseEndpoint) && aws.IsCredentialsProvider(o.Credentials, (*ec2rolecreds.Provider)(nil)) {
		o.Credentials = nil
	}
	o.HTTPClient = hangUpAfterLosses(remote.NewSender(o.HTTPClient.(*awshttp.BuildableClient).GetTransport(), checkReply))
	o.APIOptions = append(o.APIOptions, followRedirects)
	o.Logger = logging.Nop{}
	// Retrying is the Client's job, and TryCreate promises a single PUT.
	o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0
	// Expect: 100-continue would add a round trip to every large PUT.
	o.ContinueHeaderThresholdBytes = -1
	// Create sends its own checksum, and readers check theirs.
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
}

// hangUpAfterLosses leaves the body of a 412 unread, which keeps its connection out of the pool.
// MinIO closes that connection unannounced, which would fail the next request on it, perhaps the log's.
func hangUpAfterLosses(send remote.Sender) remote.Sender {
	return func(req *http.Request) (*http.Response, error) {
		resp, err := send(req)
		if err == nil && resp.StatusCode == http.StatusPreconditionFailed {
			resp.Body.Close()
			resp.Body = http.NoBody
		}
		return resp, err
	}
}

func isAmazon(endpoint *string) bool {
	if endpoint == nil {
		return true
	}
	u, err := url.Parse(*endpoint)
	return err == nil && (strings.Contains(u.Hostname(), ".amazonaws.com") || strings.HasSuffix(u.Hostname(), ".api.aws"))
}
