package client

import (
	"context"
	"iter"
	"path"

	"github.com/tallowmere/shotfs/internal/tools/changefeed"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Event is one change of the namespace, or a checkpoint.
type Event = changefeed.Event

// EventType is the kind of an Event.
type EventType = changefeed.EventType

// The types of events.
const (
	EventSaved      = changefeed.Saved   // Path was created, or got a new version.
	EventRenamed    = changefeed.Renamed // PreviousPath became Path.
	EventRemoved    = changefeed.Removed
	EventCheckpoint = changefeed.Checkpoint // Only Cursor is set.
)

// ErrCursorExpired means that the changes after a cursor are no longer retained, or that a symbolic link has redirected the path.
// Start a watch without a cursor, and then rescan the tree.
var ErrCursorExpired = changefeed.ErrCursorExpired

// WatchOptions select the events of a watch.
type WatchOptions struct {
	// Match is an optional glob, such as "**/*.json", for paths relative to the watched directory.
	Match string
	// Cursor resumes after the event that had it, at the same site. Empty starts at the present.
	Cursor string
}

// Watch yields the changes at or below name in causal order, each once it is
// readable at this site, with no gap when a node fails. The first event is a
// checkpoint, and so is any later progress that has no matching change: store
// every cursor. The sequence ends with an error, at the latest when ctx ends.
// Symbolic links in name are resolved at the start, and the paths of events have none.
// When one of them changes, or an element of name becomes one, the error is ErrCursorExpired.
func (c *Client) Watch(ctx context.Context, name string, options WatchOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		walk, err := c.inodes.Meta().WalkPath(ctx, name, true)
		if err != nil {
			yield(Event{}, err)
			return
		}
		request := changefeed.Request{Path: path.Join(walk.Last.Path, walk.Remainder), Match: options.Match, Cursor: options.Cursor}
		for _, symlink := range walk.Symlinks {
			request.Symlinks = append(request.Symlinks, &pb.FollowedSymlink{Path: []byte(symlink.Path), Inode: symlink.Inode.GetId()})
		}
		changefeed.Follow(ctx, c.inodes.Meta(), request)(yield)
	}
}
