package s3

import (
	"cmp"
	"context"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// ExpiryRules implements objstore.Configured. It needs s3:GetLifecycleConfiguration, or s3express:GetLifecycleConfiguration.
func (b *bucket) ExpiryRules(ctx context.Context) (names []string, _ error) {
	out, err := b.client.GetBucketLifecycleConfiguration(ctx, &sdk.GetBucketLifecycleConfigurationInput{Bucket: &b.name})
	if codeOf(err) == "NoSuchLifecycleConfiguration" {
		return nil, nil
	} else if err != nil {
		return nil, classify(err)
	}
	for _, rule := range out.Rules {
		if b.expiresUnder(rule) {
			names = append(names, cmp.Or(aws.ToString(rule.ID), "(unnamed)"))
		}
	}
	return names, nil
}

// expiresUnder reports whether a rule deletes any current object under the prefix. Varve's objects have no tags.
func (l location) expiresUnder(rule types.LifecycleRule) bool {
	if e := rule.Expiration; rule.Status != types.ExpirationStatusEnabled || e == nil || e.Date == nil && aws.ToInt32(e.Days) == 0 {
		return false
	}
	//lint:ignore SA1019 Stores still return rules that were written in the old form.
	prefix, tagged := rule.Prefix, false
	if f := rule.Filter; f != nil && f.And != nil {
		prefix, tagged = f.And.Prefix, len(f.And.Tags) > 0
	} else if f != nil {
		prefix, tagged = f.Prefix, f.Tag != nil
	}
	if tagged {
		return false
	}
	return strings.HasPrefix(l.prefix, aws.ToString(prefix)) || strings.HasPrefix(aws.ToString(prefix), l.prefix)
}

// Versioned implements objstore.Configured. It needs s3:GetBucketVersioning.
func (b *bucket) Versioned(ctx context.Context) (bool, error) {
	out, err := b.client.GetBucketVersioning(ctx, &sdk.GetBucketVersioningInput{Bucket: &b.name})
	if err != nil {
		return false, classify(err)
	}
	return out.Status == types.BucketVersioningStatusEnabled, nil
}
