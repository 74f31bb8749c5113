// Package changefeed presents a site's change feed as the events that the Go API
// and the watch command share.
package changefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// EventType is the kind of an Event.
type EventType string

// The types of events.
const (
	Saved      EventType = "saved"
	Renamed    EventType = "renamed"
	Removed    EventType = "removed"
	Checkpoint EventType = "checkpoint"
	// AccessChanged occurs only with Request.WithAccessChanges.
	AccessChanged EventType = "access_changed"
)

var eventTypes = map[pb.WatchEventType]EventType{
	pb.WatchEventType_WATCH_EVENT_TYPE_SAVED:   Saved,
	pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED: Renamed,
	pb.WatchEventType_WATCH_EVENT_TYPE_REMOVED: Removed,

	pb.WatchEventType_WATCH_EVENT_TYPE_ACCESS_CHANGED: AccessChanged,
}

// ErrCursorExpired means that the changes after a cursor are no longer retained, or that a symbolic link has redirected the path.
var ErrCursorExpired = errors.New("the cursor has expired")

var errConsumerStopped = errors.New("the consumer stopped")

// Event is one change of the namespace, or a checkpoint.
type Event struct {
	Type         EventType `json:"type"`
	Path         string    `json:"path,omitzero"` // From the root of the namespace.
	PreviousPath string    `json:"previous_path,omitzero"`
	IsDirectory  bool      `json:"is_directory,omitzero"`
	Version      uint64    `json:"version,omitzero"`
	Size         uint64    `json:"size,omitzero"`
	Site         string    `json:"site,omitzero"` // Where the change was made.
	Time         time.Time `json:"time,omitzero"`
	Cursor       string    `json:"cursor"` // Resumes after this event.
	// UID and Machine are behind the change, as their client reported them. UID is nil for a change by an earlier release.
	UID     *uint32 `json:"uid,omitzero"`
	User    string  `json:"user,omitzero"` // The name of UID on this machine, or else the number.
	Machine string  `json:"machine,omitzero"`

	inode, directory, previousDirectory uint64
}

// GetInode returns the inode that event is about.
func GetInode(event *Event) uint64 { return event.inode }

// GetDirectory returns the inode that contained eventPath, which is a path of event, or zero if the server did not say.
func GetDirectory(event *Event, eventPath string) uint64 {
	if eventPath == event.Path {
		return event.directory
	}
	return event.previousDirectory
}

// Request has the fields of pb.WatchRequest.
type Request struct {
	Path, Match, Cursor string
	WithAccessChanges   bool
	Symlinks            []*pb.FollowedSymlink
}

// Follow yields events until it yields an error. It starts with a checkpoint, and
// yields another whenever the cursor advances without a matching change.
func Follow(ctx context.Context, meta *metaclient.Client, request Request) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		lastCursor := ""
		encoded := &pb.WatchRequest{
			Path: []byte(path.Join("/", request.Path)), Match: request.Match, Cursor: request.Cursor,
			WithAccessChanges: request.WithAccessChanges, Symlinks: request.Symlinks,
		}
		err := meta.Watch(ctx, encoded, func(response *pb.WatchResponse) error {
			events := []Event{{Type: Checkpoint, Cursor: cmp.Or(lastCursor, request.Cursor)}}
			for _, event := range response.GetEvents() {
				events = append(events, decodeEvent(meta, event))
			}
			for _, event := range append(events, Event{Type: Checkpoint, Cursor: response.GetCursor()}) {
				if isNew := event.Type != Checkpoint || event.Cursor != lastCursor; isNew && !yield(event, nil) {
					return errConsumerStopped
				}
				lastCursor = event.Cursor
			}
			return nil
		})
		if core.GetKind(err) == core.KindCursorExpired {
			err = fmt.Errorf("%w: %w", ErrCursorExpired, err)
		}
		if !errors.Is(err, errConsumerStopped) {
			yield(Event{}, err)
		}
	}
}

func decodeEvent(meta *metaclient.Client, event *pb.WatchEvent) Event {
	author := core.DecodeAuthor(event.GetAuthor())
	return Event{
		Type:         eventTypes[event.GetType()],
		Path:         string(event.GetPath()),
		PreviousPath: string(event.GetPreviousPath()),
		IsDirectory:  event.GetFileType() == pb.FileType_FILE_TYPE_DIRECTORY,
		Version:      event.GetVersionNumber(),
		Size:         event.GetSize(),
		Site:         meta.Config().GetLocationName(core.Location(event.GetOrigin())),
		Time:         time.Unix(0, event.GetTime()),
		Cursor:       event.GetCursor(),

		UID: author.UID, User: author.User, Machine: author.Machine,

		inode: event.GetInode(), directory: event.GetDirectory(), previousDirectory: event.GetPreviousDirectory(),
	}
}
