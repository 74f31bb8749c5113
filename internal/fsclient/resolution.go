package fsclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Resolution is a directory and some paths below it, as of one barrier.
type Resolution struct {
	Directory *Entry
	// Steps has each path in turn, up to its first name that is missing or not a directory.
	Steps []Step

	mutationCount, nameChangeNumber uint64
}

// Step is one name of a Resolution.
type Step struct {
	Link      Link
	Committed *Entry // Nil if the name is missing.
	IsLast    bool   // Of its path.
}

// ResolvePaths looks up directory and paths, which are lists of names that start in it, as of a new barrier.
func (c *Client) ResolvePaths(ctx context.Context, directory core.InodeID, paths [][]string) (*Resolution, error) {
	queries := []*pb.Query{metaclient.NewInodeQuery(directory)}
	for _, names := range paths {
		query, err := metaclient.NewResolveQuery(directory, names)
		if err != nil {
			return nil, err
		}
		queries = append(queries, abridgeChunks(query))
	}
	resolution := &Resolution{mutationCount: c.meta.GetMutationCount(), nameChangeNumber: c.nameChanges.getLastNumber()}
	answers, index, err := c.meta.Query(ctx, queries...)
	if err != nil {
		return nil, err
	}
	resolution.Directory, err = decodeEntry(Link{}, answers[0], index)
	if err != nil {
		return nil, err
	}
	for position, names := range paths {
		if answer := answers[1+position]; answer.GetError() == nil { // Otherwise the lookup of one name will report it.
			resolution.Steps = append(resolution.Steps, decodeSteps(directory, names, answer, index)...)
		}
	}
	return resolution, nil
}

func decodeSteps(parent core.InodeID, names []string, answer *pb.Answer, index uint64) (steps []Step) {
	for position, name := range names {
		link := Link{parent, name}
		if position == len(answer.GetEntries()) {
			return append(steps, Step{Link: link, IsLast: true})
		}
		entry := &Entry{Link: link, Inode: answer.GetEntries()[position].GetInode(), allowed: core.AllLocations, index: index}
		if !core.IsDirectory(entry.Inode) {
			entry.allowed = core.LocationSet(answer.GetAllowedLocations())
			return append(steps, Step{Link: link, Committed: entry, IsLast: true})
		}
		steps, parent = append(steps, Step{Link: link, Committed: entry, IsLast: position == len(names)-1}), entry.ID()
	}
	return steps
}

// HasMutatedSince reports whether resolution may lack a change that this client has completed.
func (c *Client) HasMutatedSince(resolution *Resolution) bool {
	return c.meta.GetMutationCount() != resolution.mutationCount
}

// LookUpStep returns what Lookup would, for an operation that began before the barrier of resolution.
func (c *Client) LookUpStep(ctx context.Context, resolution *Resolution, step Step) (*Entry, error) {
	return c.lookUpWithDrafts(step.Link, func() (*Entry, error) {
		switch {
		case c.nameChanges.hasChangedSince(step.Link, resolution.nameChangeNumber),
			step.Committed != nil && len(c.drafts.findByInode(step.Committed.ID())) > 0 && c.HasMutatedSince(resolution):
			return c.queryEntry(ctx, step.Link, abridgeChunks(step.Link.newLookupQuery()))
		case step.Committed == nil:
			return nil, core.Errorf(core.KindNotFound, "%q does not exist", step.Link.Name)
		}
		return step.Committed, nil
	})
}
