package pebbleio

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// slogAdapter adapts slog to pebble.Logger and to its superset raft.Logger. Their informational
// messages are debug output here. Both require that Fatal and Panic do not return.
type slogAdapter struct{ logger *slog.Logger }

// NewLogger returns a logger for Pebble or Raft that writes to logger.
func NewLogger(logger *slog.Logger) raft.Logger { return slogAdapter{logger} }

func (l slogAdapter) writeRecord(level slog.Level, format string, arguments []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, fmt.Sprintf(format, arguments...))
	}
}

func (l slogAdapter) Debugf(format string, v ...any)   { l.writeRecord(slog.LevelDebug, format, v) }
func (l slogAdapter) Infof(format string, v ...any)    { l.writeRecord(slog.LevelDebug, format, v) }
func (l slogAdapter) Warningf(format string, v ...any) { l.writeRecord(slog.LevelWarn, format, v) }
func (l slogAdapter) Errorf(format string, v ...any)   { l.writeRecord(slog.LevelError, format, v) }
func (l slogAdapter) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l slogAdapter) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (l slogAdapter) Debug(v ...any)                   { l.Debugf("%s", fmt.Sprint(v...)) }
func (l slogAdapter) Info(v ...any)                    { l.Infof("%s", fmt.Sprint(v...)) }
func (l slogAdapter) Warning(v ...any)                 { l.Warningf("%s", fmt.Sprint(v...)) }
func (l slogAdapter) Error(v ...any)                   { l.Errorf("%s", fmt.Sprint(v...)) }
func (l slogAdapter) Fatal(v ...any)                   { l.Panic(v...) }
func (l slogAdapter) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
