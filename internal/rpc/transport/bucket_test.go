package transport_test

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
)

func TestBurstOfRequestsStartsFewHandshakesAtASlowBucket(t *testing.T) {
	const requestCount, handshakeLimit = 64, 8
	var activeCount, totalCount atomic.Int64
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		assert.LessOrEqual(t, activeCount.Add(1), int64(handshakeLimit))
		defer activeCount.Add(-1)
		totalCount.Add(1)
		time.Sleep(20 * time.Millisecond) // The injected slowness.
		return nil, errors.New("end of the handshake")
	}}
	server.StartTLS()
	defer server.Close()

	client := http.Client{Transport: transporttest.NewCluster(t, transporttest.Options{MetaCount: 1, VolumeCount: 1}).NewEndpoint("lon-volume-1").NewBucketTransport()}
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			if response, err := client.Get(server.URL); err == nil {
				_ = response.Body.Close()
			}
		})
	}
	requests.Wait()
	assert.Greater(t, totalCount.Load(), int64(handshakeLimit))
}
