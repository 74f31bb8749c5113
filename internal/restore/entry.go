// Package restore finds retained versions and deleted files, and brings them back.
package restore

import (
	"bytes"
	"cmp"
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Entry is a name with the inodes that have it and last had it. At least one of them is set.
type Entry struct {
	Link    *pb.Link // Nil for the root.
	Live    *pb.Inode
	Deleted *pb.Inode // Removed, or replaced by a rename.
}

// GetLatest returns the live inode, or else the deleted one.
func (e Entry) GetLatest() *pb.Inode { return cmp.Or(e.Live, e.Deleted) }

// FindEntry resolves an absolute path, through deleted directories where a name is missing.
func FindEntry(ctx context.Context, meta *metaclient.Client, path string) (Entry, error) {
	entries, err := resolveEntries(ctx, meta, path)
	if err != nil {
		return Entry{}, err
	}
	return entries[len(entries)-1], nil
}

// resolveEntries returns an Entry for the root and for each element of path.
func resolveEntries(ctx context.Context, meta *metaclient.Client, path string) ([]Entry, error) {
	root, err := meta.GetInode(ctx, core.RootInode)
	if err != nil {
		return nil, err
	}
	entries := []Entry{{Live: root}}
	for _, name := range core.SplitPath(path) {
		entry, err := lookUpEntry(ctx, meta, &pb.Link{Parent: entries[len(entries)-1].GetLatest().GetId(), Name: []byte(name)})
		if err != nil {
			return nil, err
		}
		if entry.GetLatest() == nil {
			return nil, core.Errorf(core.KindNotFound, "%s: %q does not exist and is not retained", path, name)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func lookUpEntry(ctx context.Context, meta *metaclient.Client, link *pb.Link) (Entry, error) {
	if err := core.ValidateName(link.GetName()); err != nil {
		return Entry{}, err
	}
	lookup := &pb.Query{Query: &pb.Query_Lookup{Lookup: link}, OmitChunks: true}
	answers, _, err := meta.Query(ctx, lookup, newDeletedQuery(link.GetParent(), getPreviousName(link.GetName()), 1))
	if err != nil {
		return Entry{}, err
	}
	if err := core.DecodeError(answers[0].GetError()); err != nil && !core.IsNotFound(err) {
		return Entry{}, err
	}
	// A certificate with a subtree may look up the subtree's ancestors but not list them.
	if err := core.DecodeError(answers[1].GetError()); err != nil && core.GetKind(err) != core.KindPermission {
		return Entry{}, err
	}
	entry := Entry{Link: link, Live: answers[0].GetInode()}
	if deleted := answers[1].GetEntries(); len(deleted) > 0 && bytes.Equal(deleted[0].GetName(), link.GetName()) {
		entry.Deleted = deleted[0].GetInode()
	}
	return entry, nil
}

// getPreviousName returns the greatest valid name that sorts before name.
func getPreviousName(name []byte) []byte {
	previous, last := bytes.Clone(name), len(name)-1
	if previous[last]--; previous[last] == 0 {
		return previous[:last]
	}
	return append(previous, bytes.Repeat([]byte{0xff}, core.MaxNameLength-len(name))...)
}

func newDeletedQuery(directory uint64, afterName []byte, limit uint32) *pb.Query {
	query := &pb.ListQuery{Directory: directory, AfterName: afterName, Limit: limit, WithAttributes: true}
	return &pb.Query{Query: &pb.Query_ListDeleted{ListDeleted: query}, OmitChunks: true}
}

// VisitDeletedEntries calls visit with the most recently deleted, retained inode of each name in directory.
func VisitDeletedEntries(ctx context.Context, meta *metaclient.Client, directory uint64, visit func(*pb.DirectoryEntry) error) error {
	for afterName, hasMore := []byte(nil), true; hasMore; {
		answer, err := meta.QueryOne(ctx, newDeletedQuery(directory, afterName, core.MaxListCount))
		if err != nil {
			return err
		}
		for _, entry := range answer.GetEntries() {
			if err := visit(entry); err != nil {
				return err
			}
			afterName = entry.GetName()
		}
		hasMore = answer.GetMoreEntries()
	}
	return nil
}
