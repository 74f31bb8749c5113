package meta

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// pendingNames holds the changes of names that a view has applied and a watcher has yet to emit. Undoing them
// gives the names at the watcher's position, whatever the sites' clocks say and whatever history has expired.
//
// It holds only those that an event can need: of directories, of files with a pending overwrite, and of selected names.
type pendingNames struct {
	isSelected func(name []byte) bool
	vector     core.Vector // Covers the records that were scanned.

	changesByInode, changesByDirectory map[uint64][]*linkChange // Oldest first.
	overwriteCounts                    map[uint64]int           // By inode.
}

type linkChange struct {
	site       uint32
	position   uint64
	inode      uint64
	fileType   pb.FileType
	link       *pb.Link
	isAddition bool
}

func newPendingNames(isSelected func(name []byte) bool) *pendingNames {
	return &pendingNames{
		isSelected: isSelected, overwriteCounts: map[uint64]int{},
		changesByInode: map[uint64][]*linkChange{}, changesByDirectory: map[uint64][]*linkChange{},
	}
}

func listLinkChanges(record *pb.Record) (changes []*linkChange) {
	for _, effect := range record.GetEffects() {
		link := cmp.Or(effect.GetAddLink(), effect.GetRemoveLink())
		if link == nil {
			continue
		}
		change := &linkChange{site: record.GetSite(), position: record.GetPosition(), inode: effect.GetInode(), link: link, isAddition: effect.GetAddLink() != nil}
		for index, event := range record.GetEvents() {
			if index == 0 || event.GetInode() == change.inode { // A replaced entry has no event. Only a directory replaces a directory.
				change.fileType = event.GetFileType()
			}
		}
		changes = append(changes, change)
	}
	return changes
}

// listOverwrittenInodes returns the files to which record gives a version other than their first.
func listOverwrittenInodes(record *pb.Record) (inodes []uint64) {
	for _, effect := range record.GetEffects() {
		if effect.GetAddVersion().GetVersion().GetNumber() > 1 {
			inodes = append(inodes, effect.GetInode())
		}
	}
	return inodes
}

// scanRecords adds the records of view that it has not seen. It gives up once a heartbeat is due.
func (p *pendingNames) scanRecords(view *namespace.View) (isComplete bool, err error) {
	for startTime := time.Now(); time.Since(startTime) < watchHeartbeatInterval; {
		records, err := view.GetRecordsAfter(p.vector, watchBatchSize, 0)
		if len(records) == 0 {
			return err == nil, err
		}
		p.addRecords(records)
	}
	return false, nil
}

func (p *pendingNames) addRecords(records []*pb.Record) {
	for _, record := range records {
		site := core.SiteID(record.GetSite())
		if record.GetPosition() <= p.vector.Get(site) {
			continue
		}
		p.vector = p.vector.With(site, record.GetPosition())
		for _, change := range listLinkChanges(record) {
			if change.fileType == pb.FileType_FILE_TYPE_DIRECTORY || p.overwriteCounts[change.inode] > 0 {
				p.changesByInode[change.inode] = append(p.changesByInode[change.inode], change)
			}
			if parent := change.link.GetParent(); p.isListed(change) {
				p.changesByDirectory[parent] = append(p.changesByDirectory[parent], change)
			}
		}
		for _, inode := range listOverwrittenInodes(record) {
			p.overwriteCounts[inode]++
		}
	}
}

// isListed reports whether change belongs in changesByDirectory.
func (p *pendingNames) isListed(change *linkChange) bool {
	return change.fileType == pb.FileType_FILE_TYPE_DIRECTORY || p.isSelected(change.link.GetName())
}

// removeRecord moves the watcher's position past record.
func (p *pendingNames) removeRecord(record *pb.Record) {
	removeChange := func(changesByID map[uint64][]*linkChange, id uint64) {
		changes := changesByID[id]
		index := slices.IndexFunc(changes, func(change *linkChange) bool {
			return change.site == record.GetSite() && change.position == record.GetPosition()
		})
		if index >= 0 { // The index is small, so the earlier changes move instead of the later ones.
			copy(changes[1:], changes[:index])
			changes[0], changesByID[id] = nil, changes[1:]
		}
		if len(changesByID[id]) == 0 {
			delete(changesByID, id)
		}
	}
	for _, change := range listLinkChanges(record) {
		removeChange(p.changesByInode, change.inode)
		if p.isListed(change) {
			removeChange(p.changesByDirectory, change.link.GetParent())
		}
	}
	for _, inode := range listOverwrittenInodes(record) {
		if p.overwriteCounts[inode]--; p.overwriteCounts[inode] == 0 {
			delete(p.overwriteCounts, inode)
		}
	}
}

// listLinks returns the names of a directory or an overwritten file at the watcher's position.
func (p *pendingNames) listLinks(view *namespace.View, inode uint64) ([]*pb.Link, error) {
	links, err := view.ListLinks(core.InodeID(inode))
	if err != nil && !core.IsNotFound(err) {
		return nil, err
	}
	for _, change := range slices.Backward(p.changesByInode[inode]) {
		if change.isAddition {
			links = slices.DeleteFunc(links, func(link *pb.Link) bool { return proto.Equal(link, change.link) })
		} else {
			links = append(links, change.link)
		}
	}
	return links, nil
}

// listEntries returns a page of directory at the watcher's position, and the afterName of the next page or nil.
// Only its directories and selected names are exact. An entry that has been removed since has only an ID and a type.
func (p *pendingNames) listEntries(view *namespace.View, directory uint64, afterName []byte) (entries []*pb.DirectoryEntry, lastName []byte, err error) {
	entries, hasMore, err := view.ListEntries(core.InodeID(directory), afterName, core.MaxQueryCount, namespace.DetailAttributes)
	if err != nil && !core.IsNotFound(err) {
		return nil, nil, err
	}
	if hasMore {
		lastName = entries[len(entries)-1].GetName()
	}
	var removed []*pb.DirectoryEntry
	isChanged := map[string]bool{}
	for _, change := range p.changesByDirectory[directory] {
		name := change.link.GetName()
		isInPage := bytes.Compare(name, afterName) > 0 && (!hasMore || bytes.Compare(name, lastName) <= 0)
		if isInPage && !change.isAddition && !isChanged[string(name)] {
			removed = append(removed, &pb.DirectoryEntry{Name: name, Inode: &pb.Inode{Id: change.inode, Type: change.fileType}})
		}
		isChanged[string(name)] = true
	}
	entries = slices.DeleteFunc(entries, func(entry *pb.DirectoryEntry) bool { return isChanged[string(entry.GetName())] })
	return append(entries, removed...), lastName, nil
}
