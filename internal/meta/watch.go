package meta

import (
	"context"
	"path"
	"time"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	watchHeartbeatInterval = 250 * time.Millisecond
	watchBatchSize         = 256 << 10
	maxWatchPatternLength  = 1024
	maxWatchPatternCount   = 1024 // After brace expansion.
)

// watcher turns the records after a vector into the events of one WatchRequest.
// It holds no snapshot while it sends, so a slow client cannot pin storage.
type watcher struct {
	readLocal func(viewFunc) error
	send      func(*pb.WatchResponse) error
	filter    watchFilter
	subtree   string
	// vector covers the records whose events are all sent or in events.
	vector core.Vector
	events []*pb.WatchEvent
}

func (s *server) Watch(request *pb.WatchRequest, stream pb.Meta_WatchServer) error {
	ctx := stream.Context()
	w, err := newWatcher(request, transport.GetPeerIdentity(ctx))
	if err != nil {
		return err
	}
	w.readLocal, w.send = s.readLocal, stream.Send
	var lastSendTime time.Time
	for ctx.Err() == nil {
		recordsApplied := s.state.recordsApplied.Next()
		var batch []recordEvents
		// The barrier also ends the stream on a replica that has lost its group, so that the client moves.
		err := s.readAfterBarrier(ctx, func(view *namespace.View, _ uint64) (err error) {
			batch, err = w.readBatch(view)
			return err
		})
		if err == nil {
			err = w.emitBatch(ctx, batch)
		}
		if err == nil && (len(w.events) > 0 || time.Since(lastSendTime) >= watchHeartbeatInterval) {
			err, lastSendTime = w.flushEvents(), time.Now()
		}
		if err != nil {
			return err
		}
		if len(batch) == 0 {
			select {
			case <-recordsApplied:
			case <-time.After(watchHeartbeatInterval):
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

func newWatcher(request *pb.WatchRequest, identity transport.Identity) (w *watcher, err error) {
	w = &watcher{filter: watchFilter{root: path.Clean(string(request.GetPath()))}, subtree: identity.Subtree}
	switch access := (authorizer{identity: identity}); {
	case !path.IsAbs(w.filter.root):
		err = core.Errorf(core.KindInvalid, "watch path %.80q is not absolute", request.GetPath())
	case !access.isInSubtree(w.filter.root):
		err = access.newSubtreeError()
	case request.GetCursor() != "":
		w.vector, err = parseCursor(request.GetCursor())
	}
	if err == nil && request.GetMatch() != "" {
		w.filter.patterns, err = expandWatchPattern(request.GetMatch())
	}
	return w, err
}

func expandWatchPattern(pattern string) ([]string, error) {
	if len(pattern) > maxWatchPatternLength || !doublestar.ValidatePattern(pattern) {
		return nil, core.Errorf(core.KindInvalid, "match %.80q is not a valid glob of at most %d bytes", pattern, maxWatchPatternLength)
	}
	patterns := policy.ExpandBraces(pattern, maxWatchPatternCount)
	if patterns == nil {
		return nil, core.Errorf(core.KindInvalid, "match %.80q has more than %d brace alternatives", pattern, maxWatchPatternCount)
	}
	return patterns, nil
}

// recordEvents is a record with its events, not yet filtered.
type recordEvents struct {
	record *pb.Record
	events []*pb.WatchEvent
}

func (w *watcher) readBatch(view *namespace.View) (batch []recordEvents, err error) {
	if w.vector == nil {
		vector, err := view.GetVector()
		w.vector = append(core.Vector{}, vector...)
		return nil, err
	}
	records, err := view.GetRecordsAfter(w.vector, watchBatchSize, 0)
	if err != nil {
		return nil, err
	}
	resolver := eventResolver{view: view, subtree: w.subtree, directoryPaths: map[uint64]string{}}
	for _, record := range records {
		batch = append(batch, recordEvents{record: record, events: resolver.resolveEvents(record)})
	}
	return batch, resolver.err
}

// emitBatch gives a record's last event the cursor after the record, and its other
// events the cursor before it. Resuming inside a record repeats events and skips none.
func (w *watcher) emitBatch(ctx context.Context, batch []recordEvents) error {
	for _, item := range batch {
		var lastEvent *pb.WatchEvent
		emit := func(event *pb.WatchEvent) (err error) {
			if ctx.Err() != nil || !w.filter.filterEvent(event) {
				return ctx.Err()
			}
			if len(w.events) >= core.MaxQueryCount {
				err = w.flushEvents()
			}
			event.Cursor, lastEvent = formatCursor(w.vector), event
			w.events = append(w.events, event)
			return err
		}
		for _, event := range item.events {
			if err := w.expandEvent(event, emit); err != nil {
				return err
			}
		}
		w.vector = w.vector.With(core.SiteID(item.record.GetSite()), item.record.GetPosition())
		if lastEvent != nil {
			lastEvent.Cursor = formatCursor(w.vector)
		}
	}
	return nil
}

// expandEvent emits event. If it renames a directory and the watch has a pattern,
// it also emits a rename of everything below: a manifest can be published that way.
func (w *watcher) expandEvent(event *pb.WatchEvent, emit func(*pb.WatchEvent) error) error {
	hasMore := event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED &&
		event.GetFileType() == pb.FileType_FILE_TYPE_DIRECTORY && w.filter.needsDescendants(string(event.GetPath()))
	for afterName := []byte(nil); hasMore; {
		var entries []*pb.DirectoryEntry
		err := w.readLocal(func(view *namespace.View, _ uint64) (err error) {
			entries, hasMore, err = view.ListEntries(core.InodeID(event.GetInode()), afterName, core.MaxQueryCount, namespace.DetailAttributes)
			return err
		})
		if err != nil && !core.IsNotFound(err) {
			return err
		}
		for _, entry := range entries {
			afterName = entry.GetName()
			if err := w.expandEvent(newChildEvent(event, entry), emit); err != nil {
				return err
			}
		}
	}
	return emit(event)
}

func (w *watcher) flushEvents() error {
	events := w.events
	w.events = nil
	return w.send(&pb.WatchResponse{Events: events, Cursor: formatCursor(w.vector)})
}
