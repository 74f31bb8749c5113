// A watch without a key omits the changes in a directory that its user cannot list. `cp -a` and mkdtemp fill such a directory
// and grant access last, so the watch reports a directory that becomes listable like one that is moved in.

package cli

import (
	"cmp"
	"context"
	"math"
	"path"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/tools/changefeed"
	"github.com/tallowmere/shotfs/internal/tools/restore"
	"github.com/tallowmere/shotfs/proto/pb"
)

// accessExpander filters the events of a mounted command, and turns those of type changefeed.AccessChanged into saves.
type accessExpander struct {
	mounted *mount.Command
	match   string
	handle  func(changefeed.Event) error
	// cursor is that of the previous event, so a watch that resumes inside an expansion repeats it.
	cursor string
}

func (e *accessExpander) handleEvent(ctx context.Context, event changefeed.Event) error {
	defer func() { e.cursor = event.Cursor }()
	if event.Type != changefeed.AccessChanged {
		if isVisible, err := filterEvent(ctx, &event); !isVisible {
			return err
		}
		return e.handle(event)
	}
	if err := e.expandAccessChange(ctx, &event); err != nil || event.Cursor == e.cursor {
		return err
	}
	return e.handle(changefeed.Event{Type: changefeed.Checkpoint, Cursor: event.Cursor})
}

func (e *accessExpander) expandAccessChange(ctx context.Context, event *changefeed.Event) error {
	if isGranted, err := e.isAccessGranted(ctx, event); !isGranted {
		return err
	}
	topPath := event.Path
	if core.IsWithin(e.mounted.Path, topPath) {
		topPath = e.mounted.Path
	}
	// The present path decides. If the tree has been moved since, a later event reports it.
	if isHidden, err := classifyAccessError(checkCallerAccess(ctx, topPath, listAccess)); isHidden {
		return err
	}
	resolved, err := e.mounted.Client.Meta().ResolvePath(ctx, topPath, false)
	if isHidden, err := classifyAccessError(err); isHidden {
		return err
	}
	return e.reportTree(ctx, changefeed.Event{Type: changefeed.Saved, Path: topPath, Site: event.Site, Time: event.Time, Cursor: e.cursor}, resolved.Inode)
}

// isAccessGranted reports whether the user could list the directory of event after it, but not before.
// Permissions that are no longer retained count as a denial, which can only repeat events.
func (e *accessExpander) isAccessGranted(ctx context.Context, event *changefeed.Event) (bool, error) {
	reader, directory := restore.Reader{Meta: e.mounted.Client.Meta(), Caller: e.mounted.Caller}, &pb.Inode{Id: changefeed.GetInode(event)}
	commitTime, access := event.Time.UnixNano(), getWatchAccess(e.mounted, event.Path)
	answers, _, err := reader.Meta.Query(ctx, reader.NewAccessQuery(directory, commitTime-1, access), reader.NewAccessQuery(directory, commitTime, access),
		metaclient.NewPastInodeQuery(core.InodeID(directory.GetId()), commitTime-1))
	if err != nil {
		return false, err
	}
	wasDenied, beforeErr := classifyAccessError(core.DecodeError(answers[0].GetError()))
	isDenied, afterErr := classifyAccessError(core.DecodeError(answers[1].GetError()))
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return false, err
	}
	return (wasDenied || answers[2].GetPastStatus().GetPermissionsExpired()) && !isDenied, nil
}

// reportTree reports inode, which is at event.Path. With a pattern it reports the matches among inode and its listable descendants.
func (e *accessExpander) reportTree(ctx context.Context, event changefeed.Event, inode *pb.Inode) error {
	event.IsDirectory, event.Version, event.Size = core.IsDirectory(inode), inode.GetVersion().GetNumber(), inode.GetVersion().GetSize()
	if e.match != "" && event.IsDirectory && e.mounted.Caller.HasAccess(inode, listAccess) {
		for entry, err := range e.mounted.Client.Meta().ListAll(ctx, core.InodeID(inode.GetId()), true) {
			if core.IsNotFound(err) {
				break
			} else if err != nil {
				return err
			}
			child := event
			child.Path = path.Join(event.Path, string(entry.GetName()))
			if err := e.reportTree(ctx, child, entry.GetInode()); err != nil {
				return err
			}
		}
	}
	if e.match != "" && !doublestar.MatchUnvalidated(e.match, strings.TrimPrefix(event.Path[len(e.mounted.Path):], "/")) {
		return nil
	}
	return e.handle(event)
}

// isRemainingAncestorHidden is isAncestorHidden without the directories that have taken their paths after commitTime.
func isRemainingAncestorHidden(ctx context.Context, mounted *mount.Command, directoryPath string, commitTime int64) (bool, error) {
	meta, parent, parentPath := mounted.Client.Meta(), uint64(core.RootInode), "/"
	if meta.GetClusterVersion() < core.ClusterVersion4 {
		return true, nil // Nothing else checks the earlier directories.
	}
	for _, name := range core.SplitPath(directoryPath) {
		query := &pb.NameHistoryQuery{Directory: parent, Name: []byte(name), SinceTime: math.MaxInt64}
		answer, err := meta.QueryOne(ctx, &pb.Query{Query: &pb.Query_NameHistory{NameHistory: query}})
		intervals := answer.GetNameHistory().GetIntervals()
		if err != nil {
			return classifyAccessError(err)
		}
		if len(intervals) == 0 || intervals[0].GetStartTime() > commitTime {
			return classifyAccessError(checkCallerAccess(ctx, parentPath, getWatchAccess(mounted, parentPath)))
		}
		parent, parentPath = intervals[0].GetInodeId(), path.Join(parentPath, name)
	}
	return true, nil
}

// getWatchAccess returns the access that a watch needs to a directory. Above the watched path, searching suffices.
func getWatchAccess(mounted *mount.Command, directoryPath string) uint32 {
	if core.IsWithin(directoryPath, mounted.Path) {
		return listAccess
	}
	return unix.X_OK
}
