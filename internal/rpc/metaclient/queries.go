package metaclient

import (
	"context"
	"iter"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const listPageSize = 1024

// NewLookupQuery returns the query for the inode called name in parent.
func NewLookupQuery(parent core.InodeID, name string) *pb.Query {
	return &pb.Query{Query: &pb.Query_Lookup{Lookup: &pb.Link{Parent: uint64(parent), Name: []byte(name)}}}
}

// NewInodeQuery returns the query for an inode by its ID.
func NewInodeQuery(id core.InodeID) *pb.Query {
	return &pb.Query{Query: &pb.Query_GetInode{GetInode: uint64(id)}}
}

// NewPastInodeQuery returns the query for an inode as it was at a commit time.
func NewPastInodeQuery(id core.InodeID, pastTime int64) *pb.Query {
	return &pb.Query{Query: &pb.Query_PastInode{PastInode: &pb.PastInodeQuery{Inode: uint64(id), Time: pastTime}}}
}

// NewPathsQuery returns the query for the absolute paths of an inode.
func NewPathsQuery(id core.InodeID) *pb.Query {
	return &pb.Query{Query: &pb.Query_GetPaths{GetPaths: uint64(id)}}
}

// DecodePaths returns the paths in the answer to NewPathsQuery.
func DecodePaths(answer *pb.Answer) []string {
	paths := make([]string, len(answer.GetPaths()))
	for index, path := range answer.GetPaths() {
		paths[index] = string(path)
	}
	return paths
}

// QueryOne is Query for a single query, whose error it returns.
func (c *Client) QueryOne(ctx context.Context, query *pb.Query) (*pb.Answer, error) {
	answers, _, err := c.Query(ctx, query)
	if err != nil {
		return nil, err
	}
	return answers[0], core.DecodeError(answers[0].GetError())
}

// GetSiteState returns the site state as of a new barrier.
func (c *Client) GetSiteState(ctx context.Context) (*pb.SiteState, error) {
	if _, _, err := c.Query(ctx); err != nil {
		return nil, err
	}
	return c.siteState.Load(), nil
}

// GetInode returns an inode with its chunks.
func (c *Client) GetInode(ctx context.Context, id core.InodeID) (*pb.Inode, error) {
	answer, err := c.QueryOne(ctx, NewInodeQuery(id))
	return answer.GetInode(), err
}

// GetPaths returns the absolute path of each name of an inode.
func (c *Client) GetPaths(ctx context.Context, id core.InodeID) ([]string, error) {
	answer, err := c.QueryOne(ctx, NewPathsQuery(id))
	return DecodePaths(answer), err
}

// ListVersions returns the current and the retained versions of a file, newest first.
func (c *Client) ListVersions(ctx context.Context, id core.InodeID) ([]*pb.Version, error) {
	answer, err := c.QueryOne(ctx, &pb.Query{Query: &pb.Query_ListVersions{ListVersions: uint64(id)}})
	return answer.GetVersions(), err
}

// ListAll yields the entries of directory with their attributes, in bytewise
// order, holding one page in memory. An error ends the sequence.
func (c *Client) ListAll(ctx context.Context, directory core.InodeID, omitChunks bool) iter.Seq2[*pb.DirectoryEntry, error] {
	return func(yield func(*pb.DirectoryEntry, error) bool) {
		var afterName []byte
		for hasMore := true; hasMore; {
			list := &pb.ListQuery{Directory: uint64(directory), AfterName: afterName, Limit: listPageSize, WithAttributes: true}
			answer, err := c.QueryOne(ctx, &pb.Query{Query: &pb.Query_List{List: list}, OmitChunks: omitChunks})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, entry := range answer.GetEntries() {
				if !yield(entry, nil) {
					return
				}
				afterName = entry.GetName()
			}
			hasMore = answer.GetMoreEntries()
		}
	}
}
