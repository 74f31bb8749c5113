package fsclient

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/failpoint"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// OpenOptions are the flags of Open and Create.
type OpenOptions struct {
	// Write starts a draft, which shares nothing with other drafts of the file: the last commit wins.
	Write    bool
	Truncate bool
	// Exclusive makes Create reserve the name at its owner, or fail with core.KindExists.
	Exclusive bool
	// Hidden hides the draft from this client's lookups and renames, as from another client's.
	Hidden bool
	// Uncached reads from the volumes, past the client's caches and without read-ahead.
	Uncached bool
	// UID is the writer, who owns the file's failed saves.
	UID uint32
	// Writer, unless nil, is checked against the file that a commit changes, unless RecordWriter names that commit's users.
	Writer *pb.Writer
	// CheckRebase, unless nil, may forbid file to take the content of inode, which a commit may have put in place of the opened one.
	CheckRebase func(file *File, inode *pb.Inode) error
	// Path, if set, is the file's only path as of a barrier or delegation just before the call.
	// It spares a barrier to a commit that follows at once.
	Path string
	// NeedsContent means that the caller of Create may read the file or overwrite a part, so an empty draft cannot stand for an existing file.
	NeedsContent bool
	// NeedsExistingFile, unless nil, reports whether the caller of Open would not have created a missing file.
	// Only such a draft is lost with a file that this client is removing.
	NeedsExistingFile func() bool
}

// Open opens a regular file at the version in entry, or in entry.Committed if
// entry shows a draft. It needs no round trip for an entry that is younger than
// core.LeaseRenewInterval; for an older one it may open a newer version.
func (c *Client) Open(ctx context.Context, entry *Entry, options OpenOptions) (*File, error) {
	if entry.DraftID != 0 && entry.Committed == nil {
		return c.openUnnamed(ctx, entry, options)
	}
	if entry.DraftID != 0 {
		entry = entry.Committed
	}
	if err := checkRegularFile(entry); err != nil {
		return nil, err
	}
	entry, err := c.pinEntry(ctx, entry)
	if err != nil {
		return nil, err
	}
	file := c.newFile(entry.Link, options)
	file.adoptVersion(entry)
	file.isUnlinked = entry.Inode.GetLinkCount() == 0 // Its name may be another file's by now.
	if removal := c.nameChanges.findRemoval(entry); removal != nil && options.Write && options.NeedsExistingFile != nil && options.NeedsExistingFile() {
		file.concurrentRemoval = removal
	}
	if err := c.recheckResidency(ctx, entry); err != nil {
		file.releaseResources()
		return nil, err
	}
	return file, file.finishOpen(ctx)
}

func checkRegularFile(entry *Entry) error {
	switch entry.Inode.GetType() {
	case pb.FileType_FILE_TYPE_REGULAR:
		return nil
	case pb.FileType_FILE_TYPE_DIRECTORY:
		return core.Errorf(core.KindIsDirectory, "%q is a directory", entry.Link.Name)
	default:
		return core.Errorf(core.KindInvalid, "%q is not a regular file", entry.Link.Name)
	}
}

// openUnnamed opens a file that had only an uncommitted name when entry was looked up.
func (c *Client) openUnnamed(ctx context.Context, entry *Entry, options OpenOptions) (*File, error) {
	committed, err := c.queryEntry(ctx, entry.Link, metaclient.NewInodeQuery(entry.ID()))
	if err == nil {
		return c.Open(ctx, committed, options)
	}
	if !core.IsNotFound(err) || !options.Write {
		return nil, err
	}
	return c.Create(ctx, entry.Link, getCreationAttributes(entry.Inode), options)
}

// pinEntry pins the version of entry or, if that is no longer possible, the current version.
func (c *Client) pinEntry(ctx context.Context, entry *Entry) (*Entry, error) {
	for entry.index == 0 || entry.Inode.GetVersion().GetOmittedSectorCount() != 0 || !c.pins.TryAdd(getPin(entry.Inode), entry.index) {
		reportedIndex := c.pins.GetReportedIndex()
		current, err := c.queryEntry(ctx, entry.Link, metaclient.NewInodeQuery(entry.ID()))
		if err != nil {
			return nil, err
		}
		if current.index < reportedIndex {
			c.pins.ResetReportedIndex()
		} else {
			entry = current
		}
	}
	return entry, nil
}

func getPin(inode *pb.Inode) metaclient.Pin {
	return metaclient.Pin{Inode: core.InodeID(inode.GetId()), VersionNumber: inode.GetVersion().GetNumber()}
}

// Create starts a draft of a new file. Other clients see the name once it is
// committed. If a file has that name by then, a draft with neither Truncate nor
// writes leaves it as it is, and any other draft becomes its next version.
func (c *Client) Create(ctx context.Context, link Link, attributes *pb.AttributeChange, options OpenOptions) (*File, error) {
	if err := core.ValidateName([]byte(link.Name)); err != nil {
		return nil, err
	}
	if err := c.checkNewPathResidency(ctx, options.Path); err != nil {
		return nil, err
	}
	if err := c.checkCreationQuotas(ctx, link); err != nil {
		return nil, err
	}
	id, err := c.allocateInode(ctx)
	if err != nil {
		return nil, err
	}
	options.Write = true
	file, now := c.newFile(link, options), time.Now().UnixNano()
	file.inode = &pb.Inode{
		Id: uint64(id), Type: pb.FileType_FILE_TYPE_REGULAR, Parent: uint64(link.Parent), LinkCount: 1,
		AccessTime: now, ModifyTime: now, ChangeTime: now,
	}
	if err := core.ApplyAttributes(file.inode, attributes); err != nil {
		return nil, err
	}
	failpoint.Reach("before-create")
	unlockNames, err := c.nameLocks.lockNames(ctx, link)
	if err != nil {
		return nil, err
	}
	defer unlockNames()
	if options.Exclusive {
		if overlayDrafts(c.drafts.findUnnamed(link), nil) != nil {
			return nil, newExistsError(link)
		}
		lease := c.lease.Load()
		if err := c.reserveName(ctx, link); err != nil {
			return nil, err
		}
		c.reservations.files.Store(file, lease)
	} else if err := c.checkConcurrentCreation(ctx, link, options.NeedsContent); err != nil {
		return nil, err
	}
	file.initialAttributes, file.hasReservation = attributes, options.Exclusive
	file.content = c.buffers.NewBuffer(file.store, nil)
	return file, file.finishOpen(ctx)
}

// ErrConcurrentCreation means that the caller of Create must look the name up again.
var ErrConcurrentCreation = core.Errorf(core.KindInvalid, "a concurrent call has just created the name")

// checkConcurrentCreation fails if this client has created link since the caller's lookup. A regular file counts only if needsContent is set.
func (c *Client) checkConcurrentCreation(ctx context.Context, link Link, needsContent bool) error {
	if !c.nameChanges.wasJustCreated(link) {
		return nil
	}
	entry, err := c.queryEntry(ctx, link, link.newLookupQuery())
	if core.IsNotFound(err) {
		return nil
	} else if err != nil {
		return err
	}
	if err = checkRegularFile(entry); core.GetKind(err) == core.KindInvalid || err == nil && needsContent {
		return ErrConcurrentCreation
	}
	return err
}

func newExistsError(link Link) error { return core.Errorf(core.KindExists, "%q exists", link.Name) }

func (f *File) finishOpen(ctx context.Context) error {
	f.openedInode = f.inode.GetId()
	if f.options.Write && f.options.Truncate {
		f.recordOlderDrafts()
		return f.Truncate(ctx, 0)
	}
	f.lock()
	defer f.publishAndUnlock()
	return nil
}
