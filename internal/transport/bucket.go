package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	maxBucketConnections = 256
	// Without this bound, a burst of requests starts more handshakes than a slow server
	// finishes within connectTimeout. They all fail and start again, and none ever completes.
	maxBucketHandshakes = 8
	bucketIdleTimeout   = 5 * time.Minute
)

// NewBucketTransport returns the HTTP transport for an S3 client of the configured bucket.
func (e *Endpoint) NewBucketTransport() *http.Transport {
	tlsConfig := &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if bucket := e.Config().Bucket; bucket != nil && bucket.MutualTLS {
		tlsConfig = e.credentials.NewTLSConfig(config.BucketName)
	}
	handshakeSlots := make(chan struct{}, maxBucketHandshakes)
	return &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return e.dialBucket(ctx, address, nil)
		},
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			// net/http does not cancel a dial with its request, so an outage would otherwise leave a long queue.
			select {
			case handshakeSlots <- struct{}{}:
				defer func() { <-handshakeSlots }()
				return e.dialBucket(ctx, address, tlsConfig.Clone())
			case <-time.After(core.RemoteTimeout):
				return nil, core.Errorf(core.KindTimeout, "%d connections to the bucket are still being opened", maxBucketHandshakes)
			}
		},
		MaxConnsPerHost:     maxBucketConnections,
		MaxIdleConnsPerHost: maxBucketConnections,
		IdleConnTimeout:     bucketIdleTimeout,
		DisableCompression:  true,
	}
}

// dialBucket completes a TLS handshake unless tlsConfig, which it modifies, is nil.
func (e *Endpoint) dialBucket(ctx context.Context, address string, tlsConfig *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := e.dialLocation(ctx, core.LocationBucket, address, bulkCongestionControl)
	if err != nil || tlsConfig == nil {
		return connection, err
	}
	if tlsConfig.ServerName == "" {
		tlsConfig.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
	}
	tlsConnection := tls.Client(connection, tlsConfig)
	if err := tlsConnection.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return tlsConnection, nil
}
