package stage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/treecopy"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// closeTimeout bounds the wait for the kernel's RELEASE of the files that the command has closed, and for its stray processes.
	closeTimeout = 10 * time.Second
	// maxCommitAttemptCount allows for the end of a lease, or a new policy, during the commit.
	maxCommitAttemptCount = 3
	// A record of this size delays the other changes of its stream by about 10 ms.
	maxBatchCount = 256
	maxBatchSize  = 1 << 20
	// batchConcurrency makes the commit a low-rate client of the meta leader, whose admission queue counts mutations.
	batchConcurrency = 4
	linkConcurrency  = 512
)

// Commit makes the tree durable and visible, or fails and leaves it to Close. It counts what it has created in statistics.
// The changes of ctx's caller fail once it has lost a lock.
func (t *Tree) Commit(ctx context.Context, statistics *treecopy.Statistics) (err error) {
	if err := t.freeze(ctx); err != nil {
		return err
	}
	ctx, cancel, recordProgress := t.uploader.WithSaveTimeout(metaclient.WithAuthor(fsclient.WithCredentials(ctx, t.caller), t.creator))
	defer cancel()
	context.AfterFunc(ctx, t.stopUploads) // The commit waits for those in progress.
	for attempt := range maxCommitAttemptCount {
		if attempt > 0 || t.destination.HasLostLease() {
			if err := t.restartDestination(ctx); err != nil {
				return err
			}
		}
		err = (&commit{Tree: t, statistics: statistics, recordProgress: recordProgress, inodes: map[*node]core.InodeID{t.root: t.destination.Root}}).run(ctx)
		t.isPublished = err == nil
		isRepeatable := slices.Contains([]core.ErrorKind{core.KindLeaseEnded, core.KindConflict, core.KindUnprotected}, core.GetKind(err))
		if !isRepeatable || errors.Is(err, fsclient.ErrOutcomeUnknown) {
			break
		}
	}
	if cause := context.Cause(ctx); err != nil && cause != nil {
		return fmt.Errorf("%w: %w", cause, err)
	}
	return err
}

// freeze ends all changes. Afterwards the names and attributes of all but references can be read without the mutex.
func (t *Tree) freeze(ctx context.Context) error {
	waitContext, cancel := context.WithTimeout(ctx, closeTimeout)
	defer cancel()
	var openPath string
	err := t.writerClosed.WaitUntil(waitContext, func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for n := range t.writtenNow {
			if n.nameCount > 0 {
				openPath = n.getPath()
				return false
			}
		}
		t.state = max(t.state, treeFrozen)
		return true
	})
	if err != nil && ctx.Err() == nil {
		return core.Errorf(core.KindConflict, "%q is still open for writing %v after the command has exited", openPath, closeTimeout)
	}
	return err
}

func (t *Tree) restartDestination(ctx context.Context) error {
	t.destination.Abandon()
	restarted, err := t.table.client.StartTree(ctx, t.link, t.root.describeAttributes())
	if err != nil {
		return err
	}
	if t.destination = restarted; restarted.Path != t.path {
		return core.Errorf(core.KindNotFound, "%q was moved to %q", t.path, restarted.Path)
	}
	return nil
}

// describeAttributes returns the change that gives a new inode the attributes of n.
func (n *node) describeAttributes() *pb.AttributeChange {
	a := n.attributes
	return &pb.AttributeChange{Mode: &a.Mode, Uid: &a.Uid, Gid: &a.Gid, AccessTime: &a.AccessTime, ModifyTime: &a.ModifyTime, SetXattrs: a.GetXattrs()}
}

// commit is one attempt to fill and publish Tree.destination.
type commit struct {
	*Tree
	statistics     *treecopy.Statistics
	recordProgress func()
	inodes         map[*node]core.InodeID

	// Each of levels has the directories of one depth. files has the first name of every other new inode.
	levels [][]entry
	files  []entry
	links  map[*node][]entry
}

// entry is one name of a node.
type entry struct {
	*node
	directory *node
	entryName string
}

func (e entry) getEntryPath() string { return e.directory.getPath(e.entryName) }

func (e entry) getParent() *node { return e.directory }

func (e entry) getNode() *node { return e.node }

func (c *commit) getLink(e entry) fsclient.Link {
	return fsclient.Link{Parent: c.inodes[e.directory], Name: e.entryName}
}

func (c *commit) encodeLink(e entry) *pb.Link {
	return &pb.Link{Parent: uint64(c.inodes[e.directory]), Name: []byte(e.entryName)}
}

func (c *commit) run(ctx context.Context) error {
	c.statistics.ChangedFiles.Store(0)
	c.statistics.Directories.Store(1)
	if err := c.listEntries(); err != nil {
		return err
	}
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return c.destination.RepeatDuringOutage(taskContext, func() error { return c.finishUploads(taskContext) })
	})
	tasks.Go(func() error {
		for _, level := range c.levels {
			if err := c.submitBatches(taskContext, c.groupByOwner(level, entry.getParent), c.addCreation); err != nil {
				return err
			}
		}
		return c.createLinks(taskContext, true)
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	if err := c.submitBatches(ctx, c.groupByOwner(c.files, entry.getParent), c.addCreation); err != nil {
		return err
	}
	if err := c.createLinks(ctx, false); err != nil {
		return err
	}
	// Creating the entries has changed the times of their directories.
	directories := append(slices.Concat(c.levels...), entry{node: c.root})
	if err := c.submitBatches(ctx, c.groupByOwner(directories, entry.getNode), c.addDirectoryAttributes); err != nil {
		return err
	}
	return c.destination.Publish(ctx)
}

// listEntries keeps the inode numbers that the command has seen, unless the commit has started again.
func (c *commit) listEntries() (err error) {
	c.links = map[*node][]entry{}
	for parents := []entry{{node: c.root}}; len(parents) > 0; {
		var level []entry
		for _, parent := range parents {
			for _, name := range slices.Sorted(maps.Keys(parent.children)) {
				e := entry{parent.children[name], parent.node, name}
				_, isListed := c.inodes[e.node]
				if !isListed {
					c.inodes[e.node] = e.inode
				}
				switch {
				case isListed || e.isReference:
					c.links[e.node] = append(c.links[e.node], e)
					continue
				case e.isDirectory():
					level = append(level, e)
				default:
					c.files = append(c.files, e)
				}
				if c.destination != c.initial {
					if c.inodes[e.node], err = c.destination.AllocateInode(); err != nil {
						return err
					}
				}
			}
		}
		parents, c.levels = level, append(c.levels, level)
	}
	return nil
}

// finishUploads gives every file an upload that the commit can name.
func (c *commit) finishUploads(ctx context.Context) error {
	if err := c.table.client.Barrier(ctx); err != nil { // The rules may have changed.
		return err
	}
	c.statistics.CopiedBytes.Store(0)
	if err := c.uploadFiles(ctx, nil); err != nil {
		return err
	}
	var uploads []*fsclient.Upload
	for _, file := range c.files {
		uploads = append(uploads, &file.upload)
	}
	isIncomplete, err := c.uploader.DropUnprotectedChunks(ctx, uploads)
	for _, file := range c.files {
		if isIncomplete[&file.upload] {
			file.contentMutex.Lock()
			file.uploadedChangeCount = 0
			file.contentMutex.Unlock()
		}
	}
	if err != nil || len(isIncomplete) == 0 {
		return err
	}
	return c.uploadFiles(ctx, isIncomplete)
}

// uploadFiles visits all files if selected is nil.
func (c *commit) uploadFiles(ctx context.Context, selected map[*fsclient.Upload]bool) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(uploadConcurrency)
	for _, file := range c.files {
		if !file.hasBackingFile() || selected != nil && !selected[&file.upload] {
			continue
		}
		tasks.Go(func() error {
			if err := c.uploadFile(ctx, file, selected != nil); err != nil {
				return fmt.Errorf("upload %q: %w", file.getEntryPath(), err)
			}
			return ctx.Err()
		})
	}
	return tasks.Wait()
}

func (c *commit) uploadFile(ctx context.Context, file entry, isIncomplete bool) error {
	file.contentMutex.Lock()
	defer file.contentMutex.Unlock()
	local := fsclient.LocalFile{Path: file.getEntryPath(), Size: file.size}
	if !isIncomplete {
		defer c.statistics.CopiedBytes.Add(file.size)
	}
	if file.mayBeMapped || file.uploadedChangeCount != file.changeCount || !c.uploader.IsUsable(ctx, &file.upload, local.Path, local.Size) {
		return file.storeContent(ctx, local, file.changeCount)
	}
	return nil
}

// groupByOwner divides entries by the site that an owner rule gives the result of getDirectory.
// A batch for directories of several sites would have to borrow them, one per round trip.
func (c *commit) groupByOwner(entries []entry, getDirectory func(entry) *node) map[core.SiteID][]entry {
	entriesByOwner := map[core.SiteID][]entry{}
	var directory *node
	var owner core.SiteID
	for _, e := range entries {
		if next := getDirectory(e); next != directory {
			directory, owner = next, c.table.client.GetRuleOwner(next.getPath())
		}
		entriesByOwner[owner] = append(entriesByOwner[owner], e)
	}
	return entriesByOwner
}

// submitBatches calls add for each entry. add returns the part of the batch that it has appended.
func (c *commit) submitBatches(ctx context.Context, entriesByOwner map[core.SiteID][]entry, add func(*pb.CreateEntries, entry) proto.Message) error {
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(batchConcurrency)
	for _, entries := range entriesByOwner {
		for len(entries) > 0 && taskContext.Err() == nil {
			batch, count := &pb.CreateEntries{}, 0
			for size := 0; count < min(len(entries), maxBatchCount) && size < maxBatchSize; count++ {
				size += proto.Size(add(batch, entries[count]))
			}
			entries = entries[count:]
			tasks.Go(func() error {
				err := c.destination.CreateEntries(taskContext, batch)
				if err == nil {
					c.recordProgress()
				}
				return err
			})
		}
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (c *commit) addCreation(batch *pb.CreateEntries, e entry) proto.Message {
	if e.isDirectory() {
		c.statistics.Directories.Add(1)
	} else {
		c.statistics.ChangedFiles.Add(1)
	}
	if !e.hasBackingFile() {
		created := &pb.CreateInode{
			Link: c.encodeLink(e), Inode: uint64(c.inodes[e.node]), Type: e.attributes.GetType(), Attributes: e.describeAttributes(), SymlinkTarget: e.attributes.GetSymlinkTarget(),
		}
		batch.Inodes = append(batch.Inodes, created)
		return created
	}
	e.contentMutex.Lock()
	defer e.contentMutex.Unlock()
	file := &pb.CommitFile{
		Link: c.encodeLink(e), Inode: uint64(c.inodes[e.node]), Mode: pb.CommitMode_COMMIT_MODE_EXCLUSIVE, InitialAttributes: e.describeAttributes(),
		Version: &pb.Version{Id: core.NewVersionID(), Size: uint64(e.size), Chunks: e.upload.TakeChunks()},
	}
	e.uploadedChangeCount, batch.Files = 0, append(batch.Files, file)
	return file
}

func (c *commit) addDirectoryAttributes(batch *pb.CreateEntries, e entry) proto.Message {
	change := &pb.SetAttributes{Inode: uint64(c.inodes[e.node]), Attributes: &pb.AttributeChange{ModifyTime: &e.attributes.ModifyTime}}
	if e.node == c.root { // It was created before the command ran, with at most the inherited ACLs.
		change.Attributes = e.describeAttributes()
		change.Attributes.RemoveXattrs = [][]byte{[]byte(core.AccessACLName), []byte(core.DefaultACLName)}
	}
	batch.Attributes = append(batch.Attributes, change)
	return change
}

// createLinks creates the names of the references, or else the further names of the new files.
func (c *commit) createLinks(ctx context.Context, ofReferences bool) error {
	for _, isFirst := range []bool{true, false} { // The first name of a reference may have to restore its file.
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(linkConcurrency)
		for n, entries := range c.links {
			for index, e := range entries {
				if n.isReference == ofReferences && (index == 0 && ofReferences) == isFirst {
					tasks.Go(func() error { return c.createLink(ctx, e) })
				}
			}
		}
		if err := tasks.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (c *commit) createLink(ctx context.Context, e entry) error {
	if err := c.destination.CreateLink(ctx, c.inodes[e.node], c.getLink(e)); err != nil {
		return fmt.Errorf("link %q: %w", e.getEntryPath(), err)
	}
	c.statistics.ChangedFiles.Add(1)
	c.recordProgress()
	return nil
}
