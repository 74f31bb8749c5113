package metaclient

import (
	"cmp"
	"context"
	"path"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Resolved is the inode that a path leads to.
type Resolved struct {
	Parent  core.InodeID // Zero for the root.
	Name    string
	Path    string // Absolute, without symbolic links.
	Inode   *pb.Inode
	Allowed core.LocationSet // For a regular file: the locations that residency rules allow.
	Index   uint64           // Inode was current at this Raft index or a later one.
}

// ResolvePath resolves a path from the root of the namespace. It follows symbolic
// links, the last element only with followLast. An absolute target is relative
// to the root of the namespace.
func (c *Client) ResolvePath(ctx context.Context, absolutePath string, followLast bool) (*Resolved, error) {
	resolved, err := c.ResolveName(ctx, absolutePath, followLast)
	if err == nil && resolved.Inode == nil {
		return nil, newNotFoundError(resolved.Path)
	}
	return resolved, err
}

// ResolveName is ResolvePath for a path whose last element need not exist. If it
// does not, the result has a nil Inode.
func (c *Client) ResolveName(ctx context.Context, absolutePath string, followLast bool) (*Resolved, error) {
	walk, err := c.WalkPath(ctx, absolutePath, followLast)
	switch {
	case err != nil:
		return nil, err
	case walk.Remainder == "":
		return walk.Last, nil
	case walk.Last.Inode == nil:
		return nil, newNotFoundError(walk.Last.Path)
	default:
		return nil, core.Errorf(core.KindNotDirectory, "%q is not a directory", walk.Last.Path)
	}
}

// GetDeepestInode returns the resolved inode or, if the name does not exist, its directory.
func (r *Resolved) GetDeepestInode() core.InodeID {
	return cmp.Or(core.InodeID(r.Inode.GetId()), r.Parent)
}

// PathWalk is a path that is resolved up to its first element that is missing or not a directory.
type PathWalk struct {
	Symlinks  []*Resolved // Those that were followed.
	Last      *Resolved
	Remainder string // The elements after Last.
}

// WalkPath is ResolvePath for a path of which no element need exist.
func (c *Client) WalkPath(ctx context.Context, absolutePath string, followLast bool) (walk PathWalk, err error) {
	current := path.Join("/", absolutePath)
	for range core.MaxSymlinkCount + 1 {
		walk.Last, walk.Remainder, err = c.resolvePrefix(ctx, current)
		if err != nil || walk.Last.Inode.GetType() != pb.FileType_FILE_TYPE_SYMLINK || (!followLast && walk.Remainder == "") {
			return walk, err
		}
		target := string(walk.Last.Inode.GetSymlinkTarget())
		if !path.IsAbs(target) {
			target = path.Join(path.Dir(walk.Last.Path), target)
		}
		current, walk.Symlinks = path.Join(target, walk.Remainder), append(walk.Symlinks, walk.Last)
	}
	return walk, core.Errorf(core.KindLoop, "%q traverses more than %d symbolic links", absolutePath, core.MaxSymlinkCount)
}

// resolvePrefix follows a clean absolute path up to its first element that is
// missing or not a directory, and returns the rest of the path.
func (c *Client) resolvePrefix(ctx context.Context, cleanPath string) (resolved *Resolved, remainder string, err error) {
	names := core.SplitPath(cleanPath)
	query, err := NewResolveQuery(core.RootInode, names)
	if err != nil {
		return nil, "", err
	}
	answers, index, err := c.Query(ctx, query)
	if err != nil {
		return nil, "", err
	}
	answer := answers[0]
	if err := core.DecodeError(answer.GetError()); err != nil {
		return nil, "", err
	}
	resolved = &Resolved{Path: "/", Inode: answer.GetInode(), Allowed: core.LocationSet(answer.GetAllowedLocations()), Index: index}
	parent, entries := core.RootInode, answer.GetEntries()
	for position, name := range names {
		resolved.Parent, resolved.Name, resolved.Path, resolved.Inode = parent, name, path.Join(resolved.Path, name), nil
		if position < len(entries) {
			resolved.Inode = entries[position].GetInode()
		}
		if !core.IsDirectory(resolved.Inode) {
			return resolved, path.Join(names[position+1:]...), nil
		}
		parent = core.InodeID(resolved.Inode.GetId())
	}
	return resolved, "", nil
}

// NewResolveQuery returns the query that follows names from the directory start.
func NewResolveQuery(start core.InodeID, names []string) (*pb.Query, error) {
	if len(names) == 0 {
		return NewInodeQuery(start), nil
	}
	resolve := &pb.ResolveQuery{Start: uint64(start)}
	for _, name := range names {
		if err := core.ValidateName([]byte(name)); err != nil {
			return nil, err
		}
		resolve.Names = append(resolve.Names, []byte(name))
	}
	return &pb.Query{Query: &pb.Query_Resolve{Resolve: resolve}}, nil
}

func newNotFoundError(absolutePath string) error {
	if core.IsSnapshotsName(path.Base(absolutePath)) {
		return core.Errorf(core.KindNotFound, "%q does not exist in the present tree; only cp, export, verify and restore can read a snapshot below it", absolutePath)
	}
	return core.Errorf(core.KindNotFound, "%q does not exist", absolutePath)
}

// SyncPath is Sync for a path, and for each symbolic link on the way. Catching up can reveal more of the path, or redirect it.
func (c *Client) SyncPath(ctx context.Context, absolutePath string) error {
	// A file has the owner of its directory, so one that is replaced again and again needs only one Sync.
	getDirectory := func(step *Resolved) core.InodeID {
		if core.IsDirectory(step.Inode) {
			return step.GetDeepestInode()
		}
		return step.Parent
	}
	syncedDirectoryByPath := map[string]core.InodeID{}
	for range core.MaxDirectoryDepth {
		walk, err := c.WalkPath(ctx, absolutePath, true)
		if err != nil {
			return err
		}
		unsynced := slices.DeleteFunc(append(walk.Symlinks, walk.Last), func(step *Resolved) bool { return syncedDirectoryByPath[step.Path] == getDirectory(step) })
		if len(unsynced) == 0 {
			_, err := c.ResolvePath(ctx, absolutePath, true)
			return err
		}
		if err := c.Sync(ctx, unsynced[0].GetDeepestInode()); err != nil && !core.IsNotFound(err) {
			return err
		}
		syncedDirectoryByPath[unsynced[0].Path] = getDirectory(unsynced[0])
	}
	return core.Errorf(core.KindLoop, "%q was redirected %d times", absolutePath, core.MaxDirectoryDepth)
}
