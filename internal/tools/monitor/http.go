// Package monitor collects a cluster's status from its nodes, and serves each
// process's metrics.
package monitor

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallowmere/shotfs/internal/rpc/tracing"
)

const (
	requestReadTimeout = 10 * time.Second
	maxHeaderSize      = 64 << 10
)

// StartHTTPServer listens on address and serves handler in the background until ctx ends.
func StartHTTPServer(ctx context.Context, address string, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: requestReadTimeout, IdleTimeout: time.Minute, MaxHeaderBytes: maxHeaderSize}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("HTTP server failed", "address", address, "error", err)
		}
	}()
	return nil
}

// NewMetricsHandler serves /metrics and recent spans to anyone, and /debug/pprof/ to this machine only.
func NewMetricsHandler() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("POST "+tracing.RecentSpansPath, tracing.ServeRecentSpans)
	mux.Handle("GET /debug/pprof/", requireLoopbackClient(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", requireLoopbackClient(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", requireLoopbackClient(pprof.Trace))
	return mux
}

func requireLoopbackClient(handle http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if client, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !client.Addr().IsLoopback() {
			http.Error(writer, "profiles are served to loopback clients only", http.StatusForbidden)
			return
		}
		handle(writer, request)
	}
}
