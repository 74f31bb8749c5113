package meta

import (
	"cmp"
	"context"
	"path"
	"slices"
	"time"

	"github.com/bmatcuk/doublestar/v4"
	"google.golang.org/protobuf/proto"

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
	symlinks  []*pb.FollowedSymlink

	reportsAccessChanges bool
	// position covers the records whose events are all sent or in events.
	position watchPosition
	// records follow position. They were read but are not yet resolved.
	records      []*pb.Record
	names        *pendingNames
	lastSendTime time.Time
	events       []*pb.WatchEvent
}

func (s *server) Watch(request *pb.WatchRequest, stream pb.Meta_WatchServer) error {
	ctx := stream.Context()
	w, err := newWatcher(request, transport.GetPeerIdentity(ctx))
	if err != nil {
		return err
	}
	w.readLocal, w.send = s.readLocal, stream.Send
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
		if err == nil && (len(w.events) > 0 || w.isHeartbeatDue()) {
			err = w.flushEvents()
		}
		if err != nil {
			return err
		}
		if len(batch) == 0 && len(w.records) == 0 {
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
	w = &watcher{filter: watchFilter{root: path.Clean(string(request.GetPath()))}, subtree: identity.Subtree, symlinks: request.GetSymlinks()}
	switch access := (authorizer{identity: identity}); {
	case !path.IsAbs(w.filter.root):
		err = core.Errorf(core.KindInvalid, "watch path %.80q is not absolute", request.GetPath())
	case len(w.symlinks) > core.MaxSymlinkCount:
		err = core.Errorf(core.KindLoop, "the watch path has %d symbolic links, the limit is %d", len(w.symlinks), core.MaxSymlinkCount)
	case !access.isInSubtree(w.filter.root),
		slices.ContainsFunc(w.symlinks, func(symlink *pb.FollowedSymlink) bool { return !access.isInSubtree(string(symlink.GetPath())) }):
		err = access.newSubtreeError()
	case request.GetCursor() != "":
		w.position, err = parseWatchPosition(request.GetCursor())
	}
	if err == nil && request.GetMatch() != "" {
		w.filter.patterns, err = expandWatchPattern(request.GetMatch())
	}
	w.names = newPendingNames(w.filter.matchesName)
	w.names.vector, w.reportsAccessChanges = w.position.vector, request.GetWithAccessChanges()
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

// readBatch ends a batch with the rename of a directory, which expandEvent must list at that position.
func (w *watcher) readBatch(view *namespace.View) (batch []recordEvents, err error) {
	if w.position.vector == nil {
		if w.names.vector, err = view.GetVector(); err != nil {
			return nil, err
		}
		w.position.vector = append(core.Vector{}, w.names.vector...)
		if err := w.verifySymlinks(view); err != nil {
			return nil, err
		}
	}
	if err = w.position.verifyRecords(view); err == nil && len(w.records) == 0 {
		w.records, err = view.GetRecordsAfter(w.position.vector, watchBatchSize, 0)
		w.names.addRecords(w.records)
	}
	if err != nil {
		return nil, err
	}
	if isComplete, err := w.names.scanRecords(view); !isComplete {
		return nil, err
	}
	resolver := eventResolver{view: view, names: w.names, subtree: w.subtree, directoryPaths: map[uint64]string{uint64(core.RootInode): "/"}}
	for _, record := range w.records {
		w.names.removeRecord(record)
		resolver.invalidatePaths(record)
		events := resolver.resolveEvents(record)
		if w.reportsAccessChanges {
			events = append(events, resolver.resolveAccessChanges(record)...)
		}
		batch = append(batch, recordEvents{record: record, events: events})
		if slices.ContainsFunc(events, isDirectoryRename) {
			break
		}
	}
	w.records = w.records[len(batch):]
	return batch, resolver.err
}

// emitBatch gives a record's last event the cursor after the record, and its other
// events the cursor before it. Resuming inside a record repeats events and skips none.
func (w *watcher) emitBatch(ctx context.Context, batch []recordEvents) error {
	for _, item := range batch {
		if err := w.checkRedirection(item.events); err != nil {
			return cmp.Or(w.flushEvents(), err)
		}
		var lastEvent *pb.WatchEvent
		emit := func(event *pb.WatchEvent) (err error) {
			if len(w.events) >= core.MaxQueryCount {
				err = w.flushEvents()
			}
			event.Cursor, lastEvent = w.position.String(), event
			w.events = append(w.events, event)
			return err
		}
		if err := w.selectEvents(ctx, item.events, emit); err != nil {
			return err
		}
		w.position.addRecord(item.record)
		if lastEvent != nil {
			lastEvent.Cursor = w.position.String()
		}
	}
	return nil
}

// selectEvents emits what the watcher gets of the events of one record.
// An exchange vacates the paths that it fills, so its removals precede its other events.
func (w *watcher) selectEvents(ctx context.Context, events []*pb.WatchEvent, emit func(*pb.WatchEvent) error) error {
	emitSelected := func(isSelected func(*pb.WatchEvent) bool) (err error) {
		for index := 0; index < len(events) && err == nil; index++ {
			err = w.expandEvent(proto.CloneOf(events[index]), func(event *pb.WatchEvent) error {
				if ctx.Err() != nil || !w.filter.filterEvent(event) || !isSelected(event) {
					return cmp.Or(ctx.Err(), w.sendHeartbeat())
				}
				return emit(event)
			})
		}
		return err
	}
	if !isExchange(events) {
		return emitSelected(func(*pb.WatchEvent) bool { return true })
	}
	emitPhase := func(isRemoval bool, convertRename func(*pb.WatchEvent)) error {
		return emitSelected(func(event *pb.WatchEvent) bool {
			if w.reportsAccessChanges && event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED { // This client may hide either path.
				convertRename(event)
			}
			return isRemoval == (event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_REMOVED)
		})
	}
	if err := emitPhase(true, convertToRemoval); err != nil {
		return err
	}
	return emitPhase(false, convertToSave)
}

// expandEvent emits event. If it renames a directory and the watch has a pattern, it also
// emits a rename of everything below: a manifest can be published or withdrawn that way.
func (w *watcher) expandEvent(event *pb.WatchEvent, emit func(*pb.WatchEvent) error) error {
	isArrival := w.filter.needsDescendants(string(event.GetPath()))
	hasMore := isDirectoryRename(event) && (isArrival || w.filter.needsDescendants(string(event.GetPreviousPath())))
	for afterName := []byte(nil); hasMore; {
		var entries []*pb.DirectoryEntry
		err := w.readLocal(func(view *namespace.View, _ uint64) error {
			isComplete, err := w.names.scanRecords(view)
			if isComplete {
				entries, afterName, err = w.names.listEntries(view, event.GetInode(), afterName)
				hasMore = afterName != nil
			}
			return err
		})
		if err := cmp.Or(err, w.sendHeartbeat()); err != nil {
			return err
		}
		for _, entry := range entries {
			child := newChildEvent(event, entry)
			if !isArrival { // Its present version may be from outside the subtree.
				child.VersionNumber, child.Size = 0, 0
			}
			if err := w.expandEvent(child, emit); err != nil {
				return err
			}
		}
	}
	return emit(event)
}

func (w *watcher) isHeartbeatDue() bool { return time.Since(w.lastSendTime) >= watchHeartbeatInterval }

// sendHeartbeat keeps the client from taking a long expansion for a failed node.
func (w *watcher) sendHeartbeat() error {
	if !w.isHeartbeatDue() {
		return nil
	}
	return w.flushEvents()
}

func (w *watcher) flushEvents() error {
	events := w.events
	w.events, w.lastSendTime = nil, time.Now()
	return w.send(&pb.WatchResponse{Events: events, Cursor: w.position.String()})
}
