package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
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
// It uses the proxy that HTTPS_PROXY, HTTP_PROXY and NO_PROXY select.
func (e *Endpoint) NewBucketTransport() *http.Transport {
	bucket := cmp.Or(e.Config().Bucket, &config.Bucket{})
	tlsConfig := &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if bucket.MutualTLS {
		tlsConfig = e.credentials.NewTLSConfig(config.BucketName)
	}
	httpTransport := &http.Transport{
		MaxConnsPerHost:     maxBucketConnections,
		MaxIdleConnsPerHost: maxBucketConnections,
		IdleConnTimeout:     bucketIdleTimeout,
		DisableCompression:  true,
	}
	if hasHTTPProxy(bucket.Endpoint) {
		httpTransport.Proxy, httpTransport.TLSClientConfig, httpTransport.TLSHandshakeTimeout = http.ProxyFromEnvironment, tlsConfig, connectTimeout
		httpTransport.DialContext = (&net.Dialer{Timeout: connectTimeout}).DialContext
		return httpTransport
	}
	httpTransport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return e.dialBucket(ctx, address, nil)
	}
	handshakeSlots := make(chan struct{}, maxBucketHandshakes)
	httpTransport.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		// net/http does not cancel a dial with its request, so an outage would otherwise leave a long queue.
		select {
		case handshakeSlots <- struct{}{}:
			defer func() { <-handshakeSlots }()
			return e.dialBucket(ctx, address, tlsConfig.Clone())
		case <-time.After(core.RemoteTimeout):
			return nil, core.Errorf(core.KindTimeout, "%d connections to the bucket are still being opened", maxBucketHandshakes)
		}
	}
	return httpTransport
}

// hasHTTPProxy is also true for an invalid proxy setting, so that each request reports it.
func hasHTTPProxy(endpoint string) bool {
	address, err := url.Parse(endpoint)
	if err != nil {
		return false
	}
	proxyAddress, err := http.ProxyFromEnvironment(&http.Request{URL: address})
	return proxyAddress != nil || err != nil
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
