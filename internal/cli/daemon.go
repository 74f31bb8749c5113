package cli

import (
	"context"
	"log/slog"
	"os"

	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

const logLevelEnvironmentVariable = "SHOTFS_LOG_LEVEL"

// getLogOptions returns the level in $SHOTFS_LOG_LEVEL, or defaultLevel.
func getLogOptions(defaultLevel slog.Level) *slog.HandlerOptions {
	var level slog.Level
	if level.UnmarshalText([]byte(os.Getenv(logLevelEnvironmentVariable))) != nil {
		level = defaultLevel
	}
	return &slog.HandlerOptions{Level: level}
}

// configureCommandLogging keeps the logs of libraries out of an interactive command's output.
func configureCommandLogging() {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, getLogOptions(slog.LevelError))))
}

func configureDaemonLogging() {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, getLogOptions(slog.LevelInfo))))
}

// startDaemon prepares a long-running process: it enables informational logs and,
// unless metricsAddress is empty, serves metrics and profiles until ctx ends.
func startDaemon(ctx context.Context, metricsAddress string) error {
	configureDaemonLogging()
	tuneRuntime()
	if metricsAddress == "" {
		return nil
	}
	return monitor.StartHTTPServer(ctx, metricsAddress, monitor.NewMetricsHandler())
}
