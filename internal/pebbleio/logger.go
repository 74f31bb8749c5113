package pebbleio

import (
	"context"
	"fmt"
	"log/slog"
)

// Logger adapts slog to pebble.Logger and to its superset raft.Logger. Their informational
// messages are debug output here. Both require that Fatal and Panic do not return.
type Logger struct{ logger *slog.Logger }

// NewLogger returns a Logger that writes to logger.
func NewLogger(logger *slog.Logger) Logger { return Logger{logger} }

func (l Logger) writeRecord(level slog.Level, format string, arguments []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, fmt.Sprintf(format, arguments...))
	}
}

func (l Logger) Debugf(format string, v ...any)   { l.writeRecord(slog.LevelDebug, format, v) }
func (l Logger) Infof(format string, v ...any)    { l.writeRecord(slog.LevelDebug, format, v) }
func (l Logger) Warningf(format string, v ...any) { l.writeRecord(slog.LevelWarn, format, v) }
func (l Logger) Errorf(format string, v ...any)   { l.writeRecord(slog.LevelError, format, v) }
func (l Logger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l Logger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (l Logger) Debug(v ...any)                   { l.Debugf("%s", fmt.Sprint(v...)) }
func (l Logger) Info(v ...any)                    { l.Infof("%s", fmt.Sprint(v...)) }
func (l Logger) Warning(v ...any)                 { l.Warningf("%s", fmt.Sprint(v...)) }
func (l Logger) Error(v ...any)                   { l.Errorf("%s", fmt.Sprint(v...)) }
func (l Logger) Fatal(v ...any)                   { l.Panic(v...) }
func (l Logger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
