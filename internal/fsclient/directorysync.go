package fsclient

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// unsyncedExpiryDelay is how long after a change the client confirms by itself that it is durable.
	unsyncedExpiryDelay = 30 * time.Second
	// Beyond maxUnsyncedCount, changes are attributed to anyDirectory.
	maxUnsyncedCount = 1 << 16
	anyDirectory     = core.InodeID(0)
)

// unsyncedChanges describes the changes to one directory that may exist only at this site.
type unsyncedChanges struct {
	firstLease   core.LeaseID
	lastSequence uint64
}

// unsyncedTable lets SyncDirectory report a change that was lost before it was called,
// when the site was restored from a backup.
type unsyncedTable struct {
	mutex       sync.Mutex
	directories map[core.InodeID]unsyncedChanges
	sequence    uint64 // Counts the changes.
	hasTimer    bool
}

// listChangedDirectories returns the directories whose fsync must cover a successful mutation.
func listChangedDirectories(mutation *pb.Mutation, result *pb.MutationResult) []uint64 {
	if link := cmp.Or(mutation.GetCreateInode().GetLink(), mutation.GetRemoveEntry().GetLink(), mutation.GetLinkEntry().GetLink()); link != nil {
		return []uint64{link.GetParent()}
	}
	if change := mutation.GetSetAttributes(); change != nil && core.IsDirectory(result.GetInode()) {
		return []uint64{change.GetInode(), cmp.Or(result.GetInode().GetParent(), change.GetInode())}
	} else if change != nil {
		return []uint64{result.GetInode().GetParent()}
	}
	return nil
}

func (c *Client) recordUnsyncedChange(directory core.InodeID, lease core.LeaseID) {
	table := &c.unsynced
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.directories == nil {
		table.directories = map[core.InodeID]unsyncedChanges{}
	}
	if len(table.directories) >= maxUnsyncedCount {
		directory = anyDirectory
	}
	table.sequence++
	table.directories[directory] = unsyncedChanges{firstLease: getEarlierLease(table.directories[directory].firstLease, lease), lastSequence: table.sequence}
	if !table.hasTimer {
		table.hasTimer = true
		time.AfterFunc(unsyncedExpiryDelay, func() { c.expireUnsyncedChanges(lease) })
	}
}

// getEarlierLease ignores an argument that is zero.
func getEarlierLease(a, b core.LeaseID) core.LeaseID { return cmp.Or(min(a, b), max(a, b)) }

// expireUnsyncedChanges forgets the changes since the grant of lease, once they are durable.
func (c *Client) expireUnsyncedChanges(lease core.LeaseID) {
	table := &c.unsynced
	table.mutex.Lock()
	sequence := table.sequence
	table.hasTimer = false
	table.mutex.Unlock()
	if c.submitFlush(c.lifetime, &pb.Flush{SinceLease: uint64(lease)}) != nil {
		return // The timer of the next change tries again.
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.directories, func(_ core.InodeID, changes unsyncedChanges) bool {
		return changes.firstLease >= lease && changes.lastSequence <= sequence
	})
}

// SyncDirectory returns once every change that this site has applied survives the loss of the site.
// It fails once, with core.KindConflict, if a restore may have undone a change of this client to the directory.
func (c *Client) SyncDirectory(ctx context.Context, id core.InodeID) error {
	table := &c.unsynced
	table.mutex.Lock()
	sequence, lease := table.sequence, getEarlierLease(table.directories[id].firstLease, table.directories[anyDirectory].firstLease)
	table.mutex.Unlock()
	err := c.submitFlush(ctx, &pb.Flush{Inode: uint64(id), SinceLease: uint64(lease)})
	if err != nil && core.GetKind(err) != core.KindConflict {
		return err
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, directory := range []core.InodeID{id, anyDirectory} {
		if table.directories[directory].lastSequence <= sequence {
			delete(table.directories, directory)
		}
	}
	return err
}

func (c *Client) submitFlush(ctx context.Context, flush *pb.Flush) error {
	_, err := c.submitMutation(ctx, &pb.Mutation{Durable: true, Operation: &pb.Mutation_Flush{Flush: flush}})
	return err
}
