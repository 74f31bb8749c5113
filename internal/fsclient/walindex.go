package fsclient

import (
	"context"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The users of a SQLite database in WAL mode share NAME-shm as memory, and read NAME-wal without locking it.
// On two clients they would overwrite each other's transactions, so only one client at a time is admitted.

// walIndexLock is the byte of NAME-shm that each user tests, and then holds.
var walIndexLock = content.Range{Start: 128, End: 129}

// getWALLink returns the name of the write-ahead log, if f is named like its index.
func (f *File) getWALLink() (link Link, isIndex bool) {
	link = f.GetEntry().Link
	database, isIndex := strings.CutSuffix(link.Name, "-shm")
	return Link{Parent: link.Parent, Name: database + "-wal"}, isIndex
}

func (t *draftTable) listByLink(link Link) []*File {
	return slices.DeleteFunc(t.listAll(), func(file *File) bool { return file.GetEntry().Link != link })
}

// checkWALUser follows the test of a lock that no other holder of this client has. SQLite stops only if that test fails.
func (f *File) checkWALUser(ctx context.Context, tested *pb.Lock, hasConflict bool) error {
	link, isIndex := f.getWALLink()
	if !isIndex || locks.GetRange(tested) != walIndexLock {
		return nil
	}
	if !hasConflict { // A connection that was refused earlier still has the log open as it was then.
		current, err := f.client.queryEntry(ctx, link, link.newLookupQuery())
		if core.IsNotFound(err) {
			return nil
		}
		isOutdated := func(log *File) bool { return log.state.Load().contentVersionID != current.Inode.GetVersion().GetId() }
		if err != nil || !slices.ContainsFunc(f.client.drafts.listByLink(link), isOutdated) {
			return err
		}
	}
	return core.Errorf(core.KindConflict, "another mount uses or has changed SQLite's log %q; share the database with journal_mode=delete", link.Name)
}

// commitWAL precedes unlock. SQLite closes its log only after the unlock that admits the next client.
func (f *File) commitWAL(ctx context.Context, unlock *pb.Lock) error {
	released := f.client.locks.GetHoldings(f.GetEntry().ID(), unlock.GetHolder(), unlock.GetFlock()).Granted.Intersect(locks.GetRange(unlock))
	if link, isIndex := f.getWALLink(); isIndex && slices.Contains(released, walIndexLock) {
		return syncFiles(ctx, f.client.drafts.listByLink(link))
	}
	return nil
}

// findWALIndexLease returns the lease under which this client was admitted, if f is a write-ahead log, or else nil.
// That lock is shared, but once it is lost another client can write the log, which f must then not replace. It needs File.mutex.
func (f *File) findWALIndexLease() *metaclient.Lease {
	database, isLog := strings.CutSuffix(f.link.Name, "-wal")
	if !isLog {
		return nil
	}
	if lease, _ := f.guard.GetState(); lease != nil && f.content.IsChanged() {
		return nil
	}
	for _, index := range f.client.drafts.listByLink(Link{Parent: f.link.Parent, Name: database + "-shm"}) {
		if lease := f.client.locks.FindLease(index.GetEntry().ID(), walIndexLock); lease != nil {
			return lease
		}
	}
	return nil
}
