// Package s3 is the client of the cluster's bucket.
package s3

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// MaxConcurrentRequests bounds the S3 requests of one batch operation.
const MaxConcurrentRequests = 64

// Bucket is a client of one S3 bucket, with its own connections. It is safe for concurrent use.
type Bucket struct {
	name          string
	storageClass  string // Of chunks.
	client        *minio.Core
	httpTransport *versionDetector
	breakers      [operationCount]breaker
	throttles     [operationCount]throttle
	// refusesDeletion is set once the service has refused to delete a temporary copy, as under Object Lock.
	refusesDeletion atomic.Bool
	temporaryCopies sync.Map // A set of TemporaryCopy.
	slowDownloads   core.Progress
}

// OpenBucket returns a client of the bucket in endpoint's configuration. It does no network I/O.
func OpenBucket(endpoint *transport.Endpoint) (*Bucket, error) {
	configured := endpoint.Config().Bucket
	provider := &fileCredentials{bucket: configured}
	if err := provider.loadKeys(); err != nil {
		return nil, err
	}
	address, err := url.Parse(configured.Endpoint)
	if err != nil {
		return nil, err
	}
	b := &Bucket{name: configured.Name, storageClass: configured.StorageClass, httpTransport: &versionDetector{Transport: endpoint.NewBucketTransport()}}
	b.client, err = minio.NewCore(address.Host, &minio.Options{
		Creds:      credentials.New(provider),
		Secure:     address.Scheme == "https",
		Region:     configured.Region,
		Transport:  gatewayErrorDetector{stallDetector{next: b.httpTransport}},
		MaxRetries: 1, // The library cannot repeat a paced upload. See sendRequest.
	})
	return b, err
}

// Close closes the idle connections.
func (b *Bucket) Close() { b.httpTransport.CloseIdleConnections() }

// probeKey stands for the bucket itself.
const probeKey = ""

// Probe checks that the bucket answers.
func (b *Bucket) Probe(ctx context.Context) error {
	return b.sendRequest(ctx, operationHead, probeKey, func() error {
		exists, err := b.client.BucketExists(ctx, b.name)
		if err == nil && !exists {
			return minio.ErrorResponse{StatusCode: http.StatusNotFound, Code: minio.NoSuchBucket}
		}
		return err
	})
}

// versionDetector learns from the responses that the bucket keeps versions. Unlike
// GetBucketVersioning, that needs no permission and no request, and is never outdated.
type versionDetector struct {
	*http.Transport
	isVersioned atomic.Bool
}

// RoundTrip implements http.RoundTripper.
func (d *versionDetector) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	versionID := response.Header.Get("X-Amz-Version-Id")
	if versionID != "" && versionID != "null" || response.Header.Get("X-Amz-Delete-Marker") == "true" {
		d.isVersioned.Store(true)
	}
	return response, nil
}
