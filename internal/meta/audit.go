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
	"google.golang.org/protobuf/proto"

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

// submitAudited submits an administrative mutation, unless refusal is set.
func (s *server) submitAudited(ctx context.Context, identity transport.Identity, mutation *pb.Mutation, refusal error) (result *pb.MutationResult, err error) {
	entry := auditEntry{Certificate: identity.Name, Action: describeOperation(mutation).name}
	if refusal != nil {
		_ = s.auditLog.appendEntry(entry, "refused", refusal)
		return nil, refusal
	}
	err = s.auditLog.runAction(entry, mutation, func() (err error) {
		result, err = s.replicator.Submit(ctx, mutation)
		return err
	})
	return result, err
}

func (l *auditLog) auditRebuild(ctx context.Context, request *pb.RebuildSiteRequest, rebuild func() error) error {
	return l.runAction(auditEntry{Certificate: transport.GetPeerIdentity(ctx).Name, Action: "rebuild_site"}, request, rebuild)
}

// runAction calls execute once request is on disk. Failing to record the outcome does not change it.
func (l *auditLog) runAction(entry auditEntry, request proto.Message, execute func() error) error {
	encoded, err := protojson.Marshal(request)
	if err != nil {
		return err
	}
	if err := l.appendEntry(auditEntry{Certificate: entry.Certificate, Action: entry.Action, Request: encoded}, "requested", nil); err != nil {
		return err
	}
	event, err := "succeeded", execute()
	if err != nil {
		event = "failed"
	}
	_ = l.appendEntry(entry, event, err)
	return err
}
