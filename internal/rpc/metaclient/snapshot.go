package metaclient

import (
	"context"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

type snapshotKey struct{}

// WithSnapshot returns a context under which the snapshot with the given ID answers all queries. Zero selects the present namespace.
func WithSnapshot(ctx context.Context, id uint64) context.Context {
	return context.WithValue(ctx, snapshotKey{}, id)
}

// GetSnapshotID returns the ID that was passed to WithSnapshot, or zero.
func GetSnapshotID(ctx context.Context) uint64 {
	id, _ := ctx.Value(snapshotKey{}).(uint64)
	return id
}

// addressQueries returns queries, or their copies for the snapshot of ctx.
func addressQueries(ctx context.Context, queries []*pb.Query) []*pb.Query {
	id := GetSnapshotID(ctx)
	if id == 0 {
		return queries
	}
	addressed := make([]*pb.Query, len(queries))
	for index, query := range queries {
		addressed[index] = proto.CloneOf(query)
		addressed[index].Snapshot = id
	}
	return addressed
}

// ListSnapshots returns the snapshots of a directory, oldest first.
func (c *Client) ListSnapshots(ctx context.Context, directory core.InodeID) ([]*pb.Snapshot, error) {
	answer, err := c.QueryOne(ctx, &pb.Query{Query: &pb.Query_ListSnapshots{ListSnapshots: uint64(directory)}})
	if core.GetKind(err) == core.KindUnsupported { // A node of the previous release runs only below cluster version 5.
		return nil, nil
	}
	return answer.GetSnapshots(), err
}

// FindSnapshot returns the snapshot of a directory that is called name, or KindNotFound.
func (c *Client) FindSnapshot(ctx context.Context, directory core.InodeID, name string) (*pb.Snapshot, error) {
	snapshots, err := c.ListSnapshots(ctx, directory)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(snapshots, func(snapshot *pb.Snapshot) bool { return string(snapshot.GetName()) == name }); index >= 0 {
		return snapshots[index], nil
	}
	return nil, core.Errorf(core.KindNotFound, "the directory has no snapshot %q", name)
}

// SnapshotPath is a path of the form DIRECTORY/.snapshots/NAME/REMAINDER.
type SnapshotPath struct {
	Snapshot      *pb.Snapshot
	DirectoryPath string
	Remainder     string // Empty for the top of the snapshot.
}

// SplitSnapshotPath returns nil unless absolutePath leads into a snapshot. The remainder need not exist.
func (c *Client) SplitSnapshotPath(ctx context.Context, absolutePath string) (*SnapshotPath, error) {
	if !slices.ContainsFunc(core.SplitPath(absolutePath), core.IsSnapshotsName) {
		return nil, nil
	}
	walk, err := c.WalkPath(ctx, absolutePath, false)
	if err != nil || walk.Last.Inode != nil || !core.IsSnapshotsName(walk.Last.Name) || walk.Remainder == "" {
		return nil, err
	}
	name, remainder, _ := strings.Cut(walk.Remainder, "/")
	snapshot, err := c.FindSnapshot(ctx, walk.Last.Parent, name)
	if core.IsNotFound(err) {
		return nil, nil // It may be a deleted entry of that name.
	}
	return &SnapshotPath{Snapshot: snapshot, DirectoryPath: path.Dir(walk.Last.Path), Remainder: remainder}, err
}

// ResolveSource is ResolvePath for a path that may lead into a snapshot, in which it follows no symbolic link.
// It also returns the context under which to read the inode and its tree.
func (c *Client) ResolveSource(ctx context.Context, absolutePath string) (context.Context, *pb.Inode, error) {
	split, err := c.SplitSnapshotPath(ctx, absolutePath)
	if err != nil {
		return ctx, nil, err
	}
	if split == nil {
		resolved, err := c.ResolvePath(ctx, absolutePath, true)
		if err != nil {
			return ctx, nil, err
		}
		return ctx, resolved.Inode, nil
	}
	ctx = WithSnapshot(ctx, split.Snapshot.GetId())
	answer, err := c.QueryOne(ctx, NewInodeQuery(core.InodeID(split.Snapshot.GetDirectory())))
	for _, name := range core.SplitPath(split.Remainder) {
		if err == nil {
			answer, err = c.QueryOne(ctx, NewLookupQuery(core.InodeID(answer.GetInode().GetId()), name))
		}
	}
	return ctx, answer.GetInode(), err
}

// SnapshotCost is what a snapshot keeps from being deleted.
type SnapshotCost struct {
	Snapshot      *pb.Snapshot
	DirectoryPath string
	// HeldBytes and ExclusiveBytes are described in pb.SnapshotUsage.
	HeldBytes, ExclusiveBytes uint64
}

// ListSnapshotCosts returns the cost of each snapshot of directory and of the directories below it.
func (c *Client) ListSnapshotCosts(ctx context.Context, directory core.InodeID) (costs []SnapshotCost, err error) {
	for query := (&pb.SnapshotsWithinQuery{Directory: uint64(directory)}); ; {
		answer, err := c.QueryOne(ctx, &pb.Query{Query: &pb.Query_SnapshotsWithin{SnapshotsWithin: query}})
		if core.GetKind(err) == core.KindUnsupported {
			return nil, nil
		} else if err != nil || len(answer.GetSnapshots()) == 0 {
			return costs, err
		}
		for index, snapshot := range answer.GetSnapshots() {
			cost := SnapshotCost{Snapshot: snapshot, DirectoryPath: string(answer.GetPaths()[index])}
			if err := c.sumSnapshotUsage(ctx, &cost); err == nil {
				costs = append(costs, cost)
			} else if !core.IsNotFound(err) {
				return nil, err
			}
			query = &pb.SnapshotsWithinQuery{Directory: uint64(directory), AfterId: snapshot.GetId()}
		}
	}
}

func (c *Client) sumSnapshotUsage(ctx context.Context, cost *SnapshotCost) error {
	for cursor, hasMore := []byte(nil), true; hasMore; hasMore = len(cursor) > 0 {
		answer, err := c.QueryOne(ctx, &pb.Query{Query: &pb.Query_SnapshotUsage{SnapshotUsage: &pb.SnapshotUsageQuery{Id: cost.Snapshot.GetId(), Cursor: cursor}}})
		if err != nil {
			return err
		}
		usage := answer.GetSnapshotUsage()
		cost.HeldBytes, cost.ExclusiveBytes, cursor = cost.HeldBytes+usage.GetHeldBytes(), cost.ExclusiveBytes+usage.GetExclusiveBytes(), usage.GetCursor()
	}
	return nil
}
