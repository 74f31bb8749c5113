package meta

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// auditLog appends JSON lines to a file. It reopens the file for each line, so
// that logrotate needs no signal.
type auditLog struct {
	mutex sync.Mutex
	path  string
}

type auditEntry struct {
	Time        time.Time       `json:"time"`
	Certificate string          `json:"certificate"`
	Action      string          `json:"action"`
	Event       string          `json:"event"` // refused, requested, succeeded or failed
	Request     json.RawMessage `json:"request,omitempty"`
	Error       string          `json:"error,omitempty"`
}

func (l *auditLog) appendEntry(entry auditEntry, event string, cause error) error {
	entry.Time, entry.Event = time.Now().UTC(), event
	if cause != nil {
		entry.Error = cause.Error()
	}
	slog.Info("audit", "certificate", entry.Certificate, "action", entry.Action, "event", event, "error", entry.Error)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(json.NewEncoder(file).Encode(entry), file.Sync(), file.Close())
	}
	if err != nil {
		slog.Error("cannot write the audit log", "path", l.path, "error", err)
		return fmt.Errorf("write the audit log: %w", err)
	}
	return nil
}

// submitAudited submits an administrative mutation, unless refusal is set. The
// request is on disk before it can take effect. Failing to record what happened
// to it does not change its result.
func (s *server) submitAudited(ctx context.Context, identity transport.Identity, mutation *pb.Mutation, refusal error) (*pb.MutationResult, error) {
	entry := auditEntry{Certificate: identity.Name, Action: describeOperation(mutation).name}
	if refusal != nil {
		_ = s.auditLog.appendEntry(entry, "refused", refusal)
		return nil, refusal
	}
	request, err := protojson.Marshal(mutation)
	if err != nil {
		return nil, err
	}
	if err := s.auditLog.appendEntry(auditEntry{Certificate: entry.Certificate, Action: entry.Action, Request: request}, "requested", nil); err != nil {
		return nil, err
	}
	result, err := s.replicator.Submit(ctx, mutation)
	event := "succeeded"
	if err != nil {
		event = "failed"
	}
	_ = s.auditLog.appendEntry(entry, event, err)
	return result, err
}
