package namespace

import (
	"encoding/binary"
	"math"
	"path"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	inlineLocations = core.NewLocationSet(core.LocationInline)
	lonLocations    = core.NewLocationSet(1)
	lonVanLocations = core.NewLocationSet(1, 2)
)

func (c *testCluster) newChunk(data string, locations core.LocationSet) *pb.Chunk {
	chunk := core.NewChunk(0, []byte(data))
	chunk.Id = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, c.random.Uint64()), c.random.Uint64())
	chunk.Locations = uint64(locations)
	if isInline(chunk) {
		chunk.InlineData = []byte(data)
	}
	return chunk
}

// newVersion places chunks one after another.
func (c *testCluster) newVersion(chunks ...*pb.Chunk) *pb.Version {
	version := &pb.Version{Id: c.random.Uint64(), Chunks: chunks}
	for _, chunk := range chunks {
		chunk.Offset = version.Size
		version.Size += uint64(chunk.Length)
	}
	return version
}

func (s *testSite) makeLink(filePath string) *pb.Link {
	return &pb.Link{Parent: s.statPath(path.Dir(filePath)).GetId(), Name: []byte(path.Base(filePath))}
}

func (s *testSite) allocateInode() uint64 {
	s.usedInodeCount++
	return s.lease.FirstInode + s.usedInodeCount
}

// newCommit replaces the version that the site sees now.
func (s *testSite) newCommit(path string, chunks ...*pb.Chunk) *pb.CommitFile {
	return &pb.CommitFile{
		Inode: s.allocateInode(), Link: s.makeLink(path), Version: s.newVersion(chunks...), BaseVersionId: s.statPath(path).GetVersion().GetId(),
	}
}

func (s *testSite) newInlineCommit(path, content string, mode pb.CommitMode) *pb.CommitFile {
	commit := s.newCommit(path, s.newChunk(content, inlineLocations))
	commit.Mode = mode
	return commit
}

func (s *testSite) newSave(path, content string) *pb.CommitFile {
	return s.newInlineCommit(path, content, pb.CommitMode_COMMIT_MODE_REPLACE)
}

func (s *testSite) newAppend(path, content string) *pb.CommitFile {
	return s.newInlineCommit(path, content, pb.CommitMode_COMMIT_MODE_APPEND)
}

func (s *testSite) newMkdir(path string) *pb.CreateInode {
	return &pb.CreateInode{Link: s.makeLink(path), Inode: s.allocateInode(), Type: pb.FileType_FILE_TYPE_DIRECTORY}
}

func (s *testSite) newRename(source, destination string) *pb.RenameEntry {
	return &pb.RenameEntry{Source: s.makeLink(source), Destination: s.makeLink(destination)}
}

// newRemove is rmdir or unlink, as the site sees the path now.
func (s *testSite) newRemove(path string) *pb.RemoveEntry {
	return &pb.RemoveEntry{Link: s.makeLink(path), Directory: s.statPath(path).GetType() == pb.FileType_FILE_TYPE_DIRECTORY}
}

func (s *testSite) newHardLink(source, destination string) *pb.LinkEntry {
	return &pb.LinkEntry{Inode: s.statPath(source).GetId(), Link: s.makeLink(destination)}
}

func (s *testSite) newLock(path string, lockType pb.LockType, start, end uint64) *pb.SetLock {
	return &pb.SetLock{Inode: s.statPath(path).GetId(), Lock: &pb.Lock{Type: lockType, Start: start, End: end}}
}

// newLocationChanges names the current chunks of path, with every location confirmed.
func (s *testSite) newLocationChanges(path string, location core.Location) []*pb.LocationChange {
	node := s.statPath(path)
	change := &pb.LocationChange{Inode: node.GetId(), Location: uint32(location), ConfirmedLocations: uint64(core.AllLocations)}
	for _, chunk := range node.GetVersion().GetChunks() {
		change.Chunks = append(change.Chunks, &pb.ChunkStamp{Id: chunk.Id, Generation: chunk.Generation})
	}
	return []*pb.LocationChange{change}
}

func (s *testSite) newAddLocation(path string, location core.Location) *pb.AddLocations {
	return &pb.AddLocations{Changes: s.newLocationChanges(path, location)}
}

func (s *testSite) newDropLocation(path string, location core.Location) *pb.DropLocations {
	return &pb.DropLocations{Changes: s.newLocationChanges(path, location)}
}

// newExpiry names every entry of the expiry queue, due or not.
func (s *testSite) newExpiry() *pb.ExpireVersions {
	request := &pb.ExpireVersions{}
	for _, expiry := range s.listExpiries(math.MaxInt64) {
		request.Versions = append(request.Versions, &pb.Pin{Inode: uint64(expiry.Inode), VersionNumber: expiry.VersionNumber})
	}
	return request
}

func (s *testSite) makeDirectories(paths ...string) {
	s.t.Helper()
	for _, path := range paths {
		s.requireSuccess(s.newMkdir(path))
	}
}

// saveFrame commits one chunk stored at lon and van, and returns it as the namespace has it.
func (s *testSite) saveFrame(path string) *pb.Chunk {
	s.t.Helper()
	s.requireSuccess(s.newCommit(path, s.newChunk("frame", lonVanLocations)))
	return s.getFirstChunk(path)
}

func (s *testSite) applyPolicy(rules string) {
	s.t.Helper()
	s.requireSuccess(&pb.ApplyPolicy{Source: []byte("rules: [" + rules + "]")})
}

func (s *testSite) getFirstChunk(path string) *pb.Chunk { return s.statPath(path).Version.Chunks[0] }

func (s *testSite) readInline(path string) string {
	var content []byte
	for _, chunk := range s.statPath(path).Version.Chunks {
		content = append(content, chunk.InlineData...)
	}
	return string(content)
}

func (s *testSite) listExpiries(dueTime int64) []Expiry {
	return mustGet(s.newView().ListExpiries(Expiry{}, dueTime, math.MaxInt))
}

func (s *testSite) listDeletions() []Deletion {
	return mustGet(s.newView().ListDeletions(0, math.MaxInt))
}

func (s *testSite) getChunkStatus(location core.Location, stamp *pb.ChunkStamp) pb.ChunkStatus {
	return mustGet(s.newView().CheckChunks(location, []*pb.ChunkStamp{stamp}))[0]
}
