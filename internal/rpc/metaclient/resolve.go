package metaclient

import (
	"context"
	"path"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxSymlinkCount is the number of symbolic links that one path may traverse, as on Linux.
const maxSymlinkCount = 40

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
	current := path.Join("/", absolutePath)
	for range maxSymlinkCount + 1 {
		resolved, remainder, err := c.resolvePrefix(ctx, current)
		if err != nil {
			return nil, err
		}
		isSymlink := resolved.Inode.GetType() == pb.FileType_FILE_TYPE_SYMLINK
		switch {
		case isSymlink && (followLast || remainder != ""):
			target := string(resolved.Inode.GetSymlinkTarget())
			if !path.IsAbs(target) {
				target = path.Join(path.Dir(resolved.Path), target)
			}
			current = path.Join(target, remainder)
		case remainder == "":
			return resolved, nil
		case resolved.Inode == nil:
			return nil, newNotFoundError(resolved.Path)
		default:
			return nil, core.Errorf(core.KindNotDirectory, "%q is not a directory", resolved.Path)
		}
	}
	return nil, core.Errorf(core.KindLoop, "%q traverses more than %d symbolic links", absolutePath, maxSymlinkCount)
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
	return core.Errorf(core.KindNotFound, "%q does not exist", absolutePath)
}

// SyncPath is Sync for a path that this site may not have imported yet.
func (c *Client) SyncPath(ctx context.Context, absolutePath string) error {
	resolved, err := c.ResolvePath(ctx, absolutePath, true)
	if parent := path.Dir(path.Join("/", absolutePath)); core.IsNotFound(err) && parent != absolutePath {
		if err := c.SyncPath(ctx, parent); err != nil {
			return err
		}
		resolved, err = c.ResolvePath(ctx, absolutePath, true)
	}
	if err != nil {
		return err
	}
	return c.Sync(ctx, core.InodeID(resolved.Inode.GetId()))
}
