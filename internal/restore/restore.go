package restore

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// concurrency is the number of entries restored at one time, which hides the round trip to their owner.
const concurrency = 128

// Request selects what to restore.
type Request struct {
	Path string
	// VersionNumber selects a version of a file. Zero selects its previous content.
	VersionNumber uint64
	// MaxAge, unless zero, leaves out the entries of a tree that were deleted longer ago.
	MaxAge time.Duration
	// OnProgress receives the number of entries restored so far, from any goroutine.
	OnProgress func(restoredCount int64)
}

type restorer struct {
	Request
	meta          *metaclient.Client
	lease         *metaclient.Lease
	startTime     time.Time
	workers       errgroup.Group
	restoredCount atomic.Int64
}

// Run restores request.Path, with any deleted ancestors, and returns the number
// of entries restored. A directory gets back every deleted entry below it whose
// name is free, so an interrupted Run can be repeated. Nothing is lost: content
// that a restored version supersedes is retained in its turn.
func Run(ctx context.Context, meta *metaclient.Client, lease *metaclient.Lease, request Request) (restoredCount int64, err error) {
	entries, err := resolveEntries(ctx, meta, request.Path)
	if err != nil {
		return 0, err
	}
	r := &restorer{Request: request, meta: meta, lease: lease, startTime: time.Now()}
	r.workers.SetLimit(concurrency)
	target := entries[len(entries)-1]
	if err := r.checkVersionNumber(ctx, target.GetLatest()); err != nil {
		return 0, err
	}
	for _, entry := range entries {
		if entry.Live == nil && err == nil {
			err = r.restoreEntry(ctx, entry.Link, entry.Deleted)
		}
	}
	if err == nil {
		err = r.restoreContent(ctx, target)
	}
	if err := cmp.Or(err, r.workers.Wait()); err != nil {
		return r.restoredCount.Load(), err
	}
	if r.restoredCount.Load() == 0 {
		return 0, core.Errorf(core.KindNotFound, "%s has no retained version or deleted entry to restore", request.Path)
	}
	_, err = lease.Mutate(ctx, &pb.Mutation{Durable: true, Operation: &pb.Mutation_Flush{Flush: &pb.Flush{Inode: target.GetLatest().GetId()}}})
	return r.restoredCount.Load(), err
}

// checkVersionNumber fails before anything has changed if the requested version is not retained.
func (r *restorer) checkVersionNumber(ctx context.Context, inode *pb.Inode) error {
	if r.VersionNumber == 0 {
		return nil
	}
	versions, err := r.meta.ListVersions(ctx, core.InodeID(inode.GetId()))
	for _, version := range versions {
		if version.GetNumber() == r.VersionNumber {
			return nil
		}
	}
	return cmp.Or(err, core.Errorf(core.KindNotFound, "version %d of %s is not retained", r.VersionNumber, r.Path))
}

func (r *restorer) restoreContent(ctx context.Context, target Entry) error {
	switch inode := target.GetLatest(); {
	case r.VersionNumber != 0:
		return r.restoreVersion(ctx, inode, r.VersionNumber)
	case core.IsDirectory(inode):
		return r.restoreTree(ctx, r.Path, inode)
	case target.Live != nil:
		return r.restorePreviousContent(ctx, target)
	}
	return nil
}

// restorePreviousContent undoes the later of an overwrite in place and a replacement by rename.
func (r *restorer) restorePreviousContent(ctx context.Context, target Entry) error {
	if replaced := target.Deleted; replaced != nil && !core.IsDirectory(replaced) {
		if current := target.Live.GetVersion(); current.GetNumber() <= 1 || replaced.GetChangeTime() >= current.GetCommitTime() {
			return r.restoreReplacedFile(ctx, target)
		}
	}
	versions, err := r.meta.ListVersions(ctx, core.InodeID(target.Live.GetId()))
	if err != nil || len(versions) < 2 {
		return err
	}
	return r.restoreVersion(ctx, target.Live, versions[1].GetNumber())
}

// restoreReplacedFile goes through a temporary name, so that readers never find the name missing.
func (r *restorer) restoreReplacedFile(ctx context.Context, target Entry) error {
	temporary := &pb.Link{Parent: target.Link.GetParent(), Name: fmt.Appendf(nil, ".shotfs-restore-%d", target.Deleted.GetId())}
	if err := r.restoreEntry(ctx, temporary, target.Deleted); err != nil {
		return err
	}
	_, err := r.lease.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_RenameEntry{RenameEntry: &pb.RenameEntry{Source: temporary, Destination: target.Link}}})
	return err
}

// restoreTree visits the live subdirectories first, so that it enters each restored one only once.
func (r *restorer) restoreTree(ctx context.Context, directoryPath string, directory *pb.Inode) error {
	for entry, err := range r.meta.ListAll(ctx, core.InodeID(directory.GetId()), true) {
		if err == nil && core.IsDirectory(entry.GetInode()) {
			err = r.startWork(func() error {
				return r.restoreTree(ctx, path.Join(directoryPath, string(entry.GetName())), entry.GetInode())
			})
		}
		if err != nil {
			return err
		}
	}
	return VisitDeletedEntries(ctx, r.meta, directory.GetId(), func(entry *pb.DirectoryEntry) error {
		if r.MaxAge != 0 && entry.GetInode().GetChangeTime() < r.startTime.Add(-r.MaxAge).UnixNano() {
			return nil
		}
		return r.startWork(func() error {
			entryPath := path.Join(directoryPath, string(entry.GetName()))
			switch err := r.restoreEntry(ctx, &pb.Link{Parent: directory.GetId(), Name: entry.GetName()}, entry.GetInode()); {
			case core.GetKind(err) == core.KindExists:
				return nil
			case err != nil:
				return fmt.Errorf("restore %s: %w", entryPath, err)
			case core.IsDirectory(entry.GetInode()):
				return r.restoreTree(ctx, entryPath, entry.GetInode())
			}
			return nil
		})
	})
}

// startWork runs work in the caller if no worker is free: a worker that waited for another could deadlock.
func (r *restorer) startWork(work func() error) error {
	if r.workers.TryGo(work) {
		return nil
	}
	return work()
}

func (r *restorer) restoreEntry(ctx context.Context, link *pb.Link, inode *pb.Inode) error {
	return r.submitRestore(ctx, &pb.Mutation{Operation: &pb.Mutation_RestoreEntry{RestoreEntry: &pb.RestoreEntry{Link: link, Inode: inode.GetId()}}})
}

func (r *restorer) restoreVersion(ctx context.Context, inode *pb.Inode, number uint64) error {
	request := &pb.RestoreVersion{Inode: inode.GetId(), VersionNumber: number, NewVersionId: core.NewVersionID()}
	return r.submitRestore(ctx, &pb.Mutation{Operation: &pb.Mutation_RestoreVersion{RestoreVersion: request}})
}

func (r *restorer) submitRestore(ctx context.Context, mutation *pb.Mutation) error {
	_, err := r.lease.Mutate(ctx, mutation)
	if err == nil {
		r.OnProgress(r.restoredCount.Add(1))
	}
	return err
}
