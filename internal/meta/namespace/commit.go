package namespace

import (
	"cmp"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (p *planner) planCommitFile(request *pb.CommitFile) error {
	if _, isKnown := pb.CommitMode_name[int32(request.GetMode())]; !isKnown {
		return core.Errorf(core.KindInvalid, "unknown commit mode %d", request.GetMode())
	}
	if err := validateVersion(request.GetVersion()); err != nil {
		return err
	}
	target, err := p.requireCommitTarget(request)
	if err != nil {
		return err
	}
	if request.Link != nil {
		p.planReservation(request.Link, false)
	}
	node := target.child
	if node.isRegular() && node.VersionId == request.Version.Id {
		// A retry under another lease, which the deduplication table cannot recognize.
		p.outcome.Inode, p.outcome.VersionNumber = node.id, node.VersionNumber
		return nil
	}
	if err := p.checkCommitCondition(request, target); err != nil {
		return err
	}
	attributes, err := p.authorizeCommit(request, target)
	if err != nil {
		return err
	}
	if node == nil {
		return p.planFirstCommit(request)
	}
	isRewrite := request.KeepsModifyTime && p.hasClusterVersion(core.ClusterVersion4)
	if isRewrite {
		attributes = &pb.AttributeChange{ModifyTime: new(node.ModifyTime)}
	}
	p.outcome.Inode, p.outcome.VersionNumber = node.id, node.VersionNumber
	if request.Mode == pb.CommitMode_COMMIT_MODE_APPEND {
		err = p.planAppend(node, target.link, request.ChunkMerge, request.Version)
	} else if request.Mode != pb.CommitMode_COMMIT_MODE_CREATE_OR_JOIN {
		err = p.planReplace(node, target.link, request.Version, isRewrite)
	}
	return cmp.Or(err, p.planAttributes(node, attributes))
}

// requireCommitTarget requires one object: the file's if the file exists, even by a name
// in another site's directory, since no name of a file changes without the file's owner.
func (p *planner) requireCommitTarget(request *pb.CommitFile) (entry, error) {
	if request.Link == nil {
		node, err := p.requireInode(request.Inode)
		if err != nil {
			return entry{}, err
		}
		return entry{link: node.getLink(), child: node}, checkLinked(node)
	}
	target, err := p.findEntry(request.Link)
	if err != nil {
		return entry{}, err
	}
	return target, cmp.Or(p.requireOwnership(cmp.Or(target.child, target.parent)), checkLinked(target.parent))
}

func (p *planner) checkCommitCondition(request *pb.CommitFile, target entry) error {
	var condition *pb.RetryCondition
	if p.hasClusterVersion(core.ClusterVersion3) {
		condition = request.RetryCondition
	}
	if err := cmp.Or(p.checkRetryCondition(condition, target), p.checkInodeIsUnused(condition.GetUnusedInode(), request)); err != nil {
		return err
	}
	var currentID uint64
	switch {
	case request.Mode == pb.CommitMode_COMMIT_MODE_EXCLUSIVE:
		return p.checkNameIsFree(target)
	case target.child.isRegular():
		currentID = target.child.VersionId
	case target.child.isDirectory():
		return newEntryError(core.KindIsDirectory, target.link, "is a directory")
	case target.child != nil:
		return newEntryError(core.KindExists, target.link, "exists and is not a regular file")
	}
	if (request.Mode == pb.CommitMode_COMMIT_MODE_REPLACE || condition.GetRequiresBaseVersion()) && request.BaseVersionId != currentID {
		return core.Errorf(core.KindConflict, "%q has version ID %016x, expected base_version_id %016x", target.link.Name, currentID, request.BaseVersionId)
	}
	return nil
}

func (p *planner) planFirstCommit(request *pb.CommitFile) error {
	node, err := p.planCreation(request.Inode, request.Link, &pb.CreateEffect{Type: pb.FileType_FILE_TYPE_REGULAR})
	if err != nil {
		return err
	}
	p.outcome.Inode = node.id
	p.planAddLink(node, request.Link)
	if err := p.planReplace(node, request.Link, request.Version, false); err != nil {
		return err
	}
	return p.planAttributes(node, request.InitialAttributes, request.Attributes)
}

// validateVersion runs the checks of version that do not depend on the state.
func validateVersion(version *pb.Version) error {
	if version.GetId() == 0 {
		return core.Errorf(core.KindInvalid, "commit requires a version with a nonzero id")
	}
	if err := checkVersionLimits(version.Size, len(version.Chunks)); err != nil {
		return err
	}
	seenIDs := make(map[core.ChunkID]bool, len(version.Chunks))
	var previousEnd uint64
	for _, chunk := range version.Chunks {
		id, err := core.ParseChunkID(chunk.GetId())
		if err != nil {
			return err
		}
		end := chunk.Offset + uint64(chunk.Length)
		switch {
		case seenIDs[id]:
			return core.Errorf(core.KindInvalid, "version names chunk %v twice", id)
		case chunk.Length == 0 || chunk.Length > core.MaxChunkSize:
			return core.Errorf(core.KindInvalid, "chunk %v has length %d, expected 1 to %d", id, chunk.Length, core.MaxChunkSize)
		case chunk.Offset < previousEnd || max(chunk.Offset, end) > version.Size:
			return core.Errorf(core.KindInvalid, "chunk %v at offset %d overlaps the previous chunk or exceeds size %d", id, chunk.Offset, version.Size)
		case chunk.New && isInline(chunk) && (chunk.Length > core.MaxInlineSize || !isChunkData(chunk, chunk.InlineData)):
			return core.Errorf(core.KindInvalid, "inline_data of chunk %v exceeds %d bytes or does not match its length and checksum", id, core.MaxInlineSize)
		}
		seenIDs[id], previousEnd = true, end
	}
	return nil
}

func checkVersionLimits(size uint64, chunkCount int) error {
	if size > core.MaxFileSize || chunkCount > core.MaxChunkCount {
		return core.Errorf(core.KindTooLarge, "version has %d bytes in %d chunks, the limits are %d and %d", size, chunkCount, core.MaxFileSize, core.MaxChunkCount)
	}
	return nil
}

func isChunkData(chunk *pb.Chunk, data []byte) bool {
	return len(data) == int(chunk.GetLength()) && core.ComputeChecksumTable(data).Digest() == chunk.GetChecksum()
}

// GetLatestLink returns a name of an inode or, if it was deleted, the last one that it had.
func (v *View) GetLatestLink(id core.InodeID) (*pb.Link, error) {
	return readFromInode(v, id, (*inode).getLink)
}
