package consensus

import (
	"context"
	"fmt"
	"log/slog"
)

// libraryLogger adapts slog to raft.Logger and pebble.Logger. Their informational
// messages are debug output here. Both require that Fatal and Panic do not return.
type libraryLogger struct{ logger *slog.Logger }

func (l libraryLogger) writeRecord(level slog.Level, format string, arguments []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, fmt.Sprintf(format, arguments...))
	}
}

func (l libraryLogger) Debugf(format string, v ...any)   { l.writeRecord(slog.LevelDebug, format, v) }
func (l libraryLogger) Infof(format string, v ...any)    { l.writeRecord(slog.LevelDebug, format, v) }
func (l libraryLogger) Warningf(format string, v ...any) { l.writeRecord(slog.LevelWarn, format, v) }
func (l libraryLogger) Errorf(format string, v ...any)   { l.writeRecord(slog.LevelError, format, v) }
func (l libraryLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l libraryLogger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (l libraryLogger) Debug(v ...any)                   { l.Debugf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Info(v ...any)                    { l.Infof("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Warning(v ...any)                 { l.Warningf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Error(v ...any)                   { l.Errorf("%s", fmt.Sprint(v...)) }
func (l libraryLogger) Fatal(v ...any)                   { l.Panic(v...) }
func (l libraryLogger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
