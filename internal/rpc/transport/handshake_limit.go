package transport

import (
	"context"
	"crypto/tls"
	"runtime"
	"slices"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/config"
)

// A server paces the handshakes of mounts, because thousands of runnable ones would delay its heartbeats.
// Other callers skip that queue by offering priorityProtocol, which is never negotiated. It is
// only a hint for scheduling: the caller's certificate is unknown until the handshake's work is done.

const (
	priorityProtocol = "shotfs-priority"
	// A new connection costs a server about 1 ms of CPU.
	handshakeRatePerProcessor  = 400
	handshakeBurstPerProcessor = 16
	// handshakeQueueTimeout refuses at once a handshake whose client would give up before its turn.
	handshakeQueueTimeout = connectTimeout * 3 / 4
)

func newHandshakeLimiter() *rate.Limiter {
	processorCount := runtime.GOMAXPROCS(0)
	return rate.NewLimiter(rate.Limit(handshakeRatePerProcessor*processorCount), handshakeBurstPerProcessor*processorCount)
}

// configurePacing makes a server's handshake wait for its turn, and a client's state its priority.
func (h *handshaker) configurePacing(tlsConfig *tls.Config) {
	if tlsConfig.ServerName == "" {
		tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, waitForHandshakeTurn(hello.Context(), h.limiter, hello.SupportedProtos)
		}
	} else if h.credentials.Identity().Role != config.RoleMount {
		tlsConfig.NextProtos = append(slices.Clone(tlsConfig.NextProtos), priorityProtocol)
	}
}

func waitForHandshakeTurn(ctx context.Context, limiter *rate.Limiter, offeredProtocols []string) error {
	if slices.Contains(offeredProtocols, priorityProtocol) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeQueueTimeout)
	defer cancel()
	return limiter.Wait(ctx)
}
