// Package s3 is the client of the cluster's bucket.
package s3

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/transport"
)

// MaxConcurrentRequests bounds the S3 requests of one batch operation.
const MaxConcurrentRequests = 64

// Bucket is a client of one S3 bucket. It does not retry. It is safe for concurrent use.
type Bucket struct {
	name          string
	client        *minio.Core
	httpTransport *http.Transport
	probeLogLimit rate.Sometimes
}

// OpenBucket returns a client of the bucket in endpoint's configuration. It does no network I/O.
func OpenBucket(endpoint *transport.Endpoint) (*Bucket, error) {
	configured := endpoint.Config().Bucket
	keys, err := configured.LoadCredentials()
	if err != nil {
		return nil, err
	}
	address, err := url.Parse(configured.Endpoint)
	if err != nil {
		return nil, err
	}
	httpTransport := endpoint.NewBucketTransport()
	client, err := minio.NewCore(address.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(keys.AccessKey, keys.SecretKey, ""),
		Secure:     address.Scheme == "https",
		Region:     configured.Region,
		Transport:  httpTransport,
		MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	return &Bucket{name: configured.Name, client: client, httpTransport: httpTransport, probeLogLimit: rate.Sometimes{Interval: time.Minute}}, nil
}

// Close closes the idle connections.
func (b *Bucket) Close() { b.httpTransport.CloseIdleConnections() }

// Probe checks that the bucket answers. It logs the cause of a failure, such as a
// wrong key or an untrusted certificate, at most once a minute.
func (b *Bucket) Probe(ctx context.Context) error {
	exists, err := b.client.BucketExists(ctx, b.name)
	if err = b.convertError(err); err == nil && !exists {
		err = core.Errorf(core.KindUnreachable, "bucket %q does not exist", b.name)
	}
	if err != nil {
		b.probeLogLimit.Do(func() { slog.Warn("the bucket is unreachable", "error", err) })
	}
	return err
}

func (b *Bucket) convertError(err error) error {
	if err == nil {
		return nil
	}
	kind := core.KindUnavailable
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		kind = core.KindChunkMissing
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		kind = core.KindCorrupt
	case response.StatusCode == http.StatusInsufficientStorage || response.Code == "QuotaExceeded":
		kind = core.KindNoSpace
	case response.StatusCode == http.StatusForbidden || response.StatusCode == http.StatusNotFound:
		kind = core.KindUnreachable
	}
	return core.Errorf(kind, "bucket %q: %w", b.name, err)
}
