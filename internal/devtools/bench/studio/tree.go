// Package studio generates a studio's directory tree of any size, and loads it
// into the stores of stopped meta nodes. Only the files of an imported tree have content.
package studio

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"path"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The levels of a path such as /studio/show0003/sq012/sh0140/lighting/v002/s0003_012_0140_lighting_v002.1057.exr.
const (
	levelRoot = iota
	levelShow
	levelSequence
	levelShot
	levelDepartment
	levelVersion
	levelFrame
	levelCount
)

const (
	// RootName is the name of the tree in the root directory.
	RootName = "studio"
	// MaxFileCount keeps the products of a permutation within 64 bits.
	MaxFileCount = 4_000_000_000
	// MaxChunkCount bounds Tree.ChunkCount.
	MaxChunkCount = 64
	// FilesPerDirectory is the number of files in each directory that has any. Their indexes are consecutive.
	FilesPerDirectory = 120

	// inodesPerLease is at most the size of a lease's inode range.
	inodesPerLease = 1 << 24
	// framesPerTask frames have consecutive inodes. The render node's next task is in another directory.
	framesPerTask = 5
	frameInterval = 200 * time.Millisecond
	firstFrame    = 1001
	firstUserID   = 1000
	userCount     = 2000
)

var (
	departments = [...]string{"anim", "comp", "fx", "lighting", "plate"}
	// siblingCounts is the number of nodes of each level that share a parent.
	siblingCounts = [levelCount]uint64{1, 10_000, 30, 40, uint64(len(departments)), 8, FilesPerDirectory}
	startTime     = time.Date(2024, time.January, 1, 0, 0, 0, 0, time.UTC).UnixNano()
)

// Tree is a pure function from a node to its name and attributes, so any part
// of any table can be generated in key order, in parallel. Only the totals of its directories take memory.
type Tree struct {
	// FirstInodes has the first inode of each of GetLeaseCount leases, ascending. The first is the root's.
	FirstInodes []uint64
	// Sites own the shots in turn. The first owns the directories above them.
	Sites []core.SiteID
	// Locations hold every chunk of an imported tree. It is empty for any other.
	Locations core.LocationSet

	// ChunkCount is the number of chunks of each file. It is 1 in a new tree, and must stay so in an imported one.
	ChunkCount uint64

	// directoryTotals has, for each level, what is below each directory. WriteTables computes it.
	directoryTotals       [levelFrame][]namespace.BulkTotals
	nodeCounts            [levelCount]uint64
	taskOrder, chunkOrder permutation
	importedFileSize      uint64
}

// node is a directory or file, by its index among all nodes of its level in name order.
type node struct {
	level int
	index uint64
}

// permutation scatters the indexes below size, by multiplication modulo size.
type permutation struct{ size, factor, inverseFactor uint64 }

func newPermutation(size uint64) permutation {
	for factor := uint64(float64(size) / math.Phi); ; factor++ {
		if inverse := new(big.Int).ModInverse(new(big.Int).SetUint64(factor), new(big.Int).SetUint64(size)); inverse != nil {
			return permutation{size, factor, inverse.Uint64()}
		}
	}
}

func (p permutation) getRank(index uint64) uint64 { return index * p.factor % p.size }
func (p permutation) getIndex(rank uint64) uint64 { return rank * p.inverseFactor % p.size }

func divideRoundingUp(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

// NewTree returns a tree of fileCount files, rounded up to whole directories, and to at least one.
func NewTree(fileCount uint64) *Tree {
	t := &Tree{ChunkCount: 1}
	fileCount = divideRoundingUp(max(fileCount, 1), siblingCounts[levelFrame]) * siblingCounts[levelFrame]
	t.nodeCounts[levelFrame] = fileCount
	for level := levelFrame; level > levelRoot; level-- {
		t.nodeCounts[level-1] = divideRoundingUp(t.nodeCounts[level], siblingCounts[level])
	}
	t.taskOrder, t.chunkOrder = newPermutation(fileCount/framesPerTask), newPermutation(fileCount)
	return t
}

// NewImportedTree is NewTree for files of fileSize random bytes, which one client at origin saved in
// the order of their paths, with a second copy at offSite.
func NewImportedTree(fileCount, fileSize uint64, origin, offSite core.SiteID) *Tree {
	t := NewTree(fileCount)
	t.Sites, t.Locations, t.importedFileSize = []core.SiteID{origin}, core.NewLocationSet(origin.Location(), offSite.Location()), fileSize
	t.taskOrder, t.chunkOrder = permutation{t.taskOrder.size, 1, 1}, permutation{t.chunkOrder.size, 1, 1}
	return t
}

// GenerateContent returns the only chunk of a file of an imported tree.
func (t *Tree) GenerateContent(fileIndex uint64) core.Blocks {
	data, random := make([]byte, 0, t.importedFileSize), rand.NewPCG(fileIndex, levelCount+2)
	for uint64(len(data)) < t.importedFileSize {
		data = binary.BigEndian.AppendUint64(data, random.Uint64())
	}
	data = data[:t.importedFileSize]
	return core.Blocks{Table: core.ComputeChecksumTable(data), Data: data}
}

// GetFileCount returns the number of regular files.
func (t *Tree) GetFileCount() uint64 { return t.nodeCounts[levelFrame] }

// GetLeaseCount returns the number of leases whose inode ranges the tree needs.
func (t *Tree) GetLeaseCount() uint64 {
	return divideRoundingUp(t.countNodesAbove(levelCount), inodesPerLease)
}

// DescribeFile returns the absolute path and the size of the file with the given index.
func (t *Tree) DescribeFile(index uint64) (filePath string, size uint64) {
	file := node{levelFrame, index}
	for n := file; n.level >= levelRoot; n = n.getParent() {
		filePath = path.Join("/", string(n.formatName()), filePath)
	}
	return filePath, t.buildInode(file).GetSize()
}

func (t *Tree) countNodesAbove(level int) (count uint64) {
	for _, levelSize := range t.nodeCounts[:level] {
		count += levelSize
	}
	return count
}

// getNodeByEntry returns the node with the given rank among the directory entries.
func (t *Tree) getNodeByEntry(rank uint64) node {
	level := levelRoot
	for ; rank >= t.nodeCounts[level]; level++ {
		rank -= t.nodeCounts[level]
	}
	return node{level, rank}
}

// getNodeByInode returns the node with the given rank among the inode IDs.
func (t *Tree) getNodeByInode(rank uint64) node {
	n := t.getNodeByEntry(rank)
	if n.level == levelFrame {
		n.index = t.taskOrder.getIndex(n.index/framesPerTask)*framesPerTask + n.index%framesPerTask
	}
	return n
}

func (t *Tree) getInodeID(n node) uint64 {
	if n.level == levelFrame {
		n.index = t.taskOrder.getRank(n.index/framesPerTask)*framesPerTask + n.index%framesPerTask
	}
	rank := t.countNodesAbove(n.level) + n.index
	return t.FirstInodes[rank/inodesPerLease] + rank%inodesPerLease
}

// GetChunkID returns a random ID in the chunk's own slice of the ID space. The slices of one file are adjacent, as the IDs of one save are.
func (t *Tree) GetChunkID(fileIndex, chunkIndex uint64) []byte {
	random, sliceSize := rand.NewPCG(fileIndex, levelCount+chunkIndex<<8), math.MaxUint64/t.GetFileCount()/t.ChunkCount
	rank := t.chunkOrder.getRank(fileIndex)*t.ChunkCount + chunkIndex
	id := binary.BigEndian.AppendUint64(make([]byte, 0, len(core.ChunkID{})), rank*sliceSize+random.Uint64()%sliceSize)
	return binary.BigEndian.AppendUint64(id, random.Uint64())
}

// buildChunk returns a full chunk, except for a file's last.
func (t *Tree) buildChunk(file node, chunkIndex uint64) *pb.Chunk {
	random := rand.NewPCG(file.index, levelCount+3+chunkIndex<<8)
	chunk := &pb.Chunk{
		Id: t.GetChunkID(file.index, chunkIndex), Offset: chunkIndex * core.MaxChunkSize, Length: core.MaxChunkSize, Checksum: random.Uint64(),
		Locations: uint64(core.NewLocationSet(t.getSite(file, 0).Location(), t.getSite(file, 1).Location())),
	}
	if t.Locations != 0 {
		chunk.Length, chunk.Checksum, chunk.Locations = uint32(t.importedFileSize), t.GenerateContent(file.index).Table.Digest(), uint64(t.Locations)
	} else if chunkIndex == t.ChunkCount-1 {
		chunk.Length = uint32(1 + random.Uint64()%core.MaxChunkSize)
	}
	return chunk
}

func (t *Tree) buildChunks(file node) []*pb.Chunk {
	chunks := make([]*pb.Chunk, t.ChunkCount)
	for index := range chunks {
		chunks[index] = t.buildChunk(file, uint64(index))
	}
	return chunks
}

// GetOwner returns the site that owns the directory of the file with the given index.
func (t *Tree) GetOwner(fileIndex uint64) core.SiteID {
	return t.getSite(node{levelFrame, fileIndex}, 0)
}

// GetLink returns the name of the file with the given index.
func (t *Tree) GetLink(fileIndex uint64) *pb.Link { return t.getLink(node{levelFrame, fileIndex}) }

func (n node) getParent() node { return node{n.level - 1, n.index / siblingCounts[n.level]} }

// getAncestorIndex returns the index of the ancestor at level, or zero for a level below n.
func (n node) getAncestorIndex(level int) uint64 {
	for n.level > level {
		n = n.getParent()
	}
	if n.level < level {
		return 0
	}
	return n.index
}

func (n node) formatName() []byte {
	getNumber := func(level int) uint64 { return n.getAncestorIndex(level) % siblingCounts[level] }
	show, sequence, shot := getNumber(levelShow), getNumber(levelSequence), 10*getNumber(levelShot)
	department, version := departments[getNumber(levelDepartment)], 1+getNumber(levelVersion)
	switch n.level {
	case levelRoot:
		return []byte(RootName)
	case levelShow:
		return fmt.Appendf(nil, "show%04d", show)
	case levelSequence:
		return fmt.Appendf(nil, "sq%03d", sequence)
	case levelShot:
		return fmt.Appendf(nil, "sh%04d", shot)
	case levelDepartment:
		return []byte(department)
	case levelVersion:
		return fmt.Appendf(nil, "v%03d", version)
	}
	return fmt.Appendf(nil, "s%04d_%03d_%04d_%s_v%03d.%d.exr", show, sequence, shot, department, version, firstFrame+getNumber(levelFrame))
}

// getCreationTime increases in depth-first order.
func (n node) getCreationTime() int64 {
	firstFileIndex, offset := n.index, uint64(n.level)
	for _, count := range siblingCounts[n.level+1:] {
		firstFileIndex *= count
	}
	if n.level == levelFrame {
		offset += rand.NewPCG(n.index, levelCount+1).Uint64() % uint64(frameInterval-levelCount)
	}
	return startTime + int64(firstFileIndex*uint64(frameInterval)+offset)
}

func (n node) getType() pb.FileType {
	if n.level == levelFrame {
		return pb.FileType_FILE_TYPE_REGULAR
	}
	return pb.FileType_FILE_TYPE_DIRECTORY
}

func (t *Tree) getLink(n node) *pb.Link {
	if n.level == levelRoot {
		return &pb.Link{Parent: uint64(core.RootInode), Name: n.formatName()}
	}
	return &pb.Link{Parent: t.getInodeID(n.getParent()), Name: n.formatName()}
}

// getSite returns the site that created n for a distance of 0, and the following sites for more.
func (t *Tree) getSite(n node, distance uint64) core.SiteID {
	return t.Sites[(n.getAncestorIndex(levelShot)+distance)%uint64(len(t.Sites))]
}

func (t *Tree) buildInode(n node) *pb.StoredInode {
	link, now, site := t.getLink(n), n.getCreationTime(), t.getSite(n, 0)
	stored := &pb.StoredInode{
		Type: n.getType(), Mode: 0o664, Parent: link.Parent, Name: link.Name,
		Uid: uint32(firstUserID + n.getAncestorIndex(levelDepartment)%userCount), Gid: uint32(firstUserID + n.getAncestorIndex(levelShow)),
		AccessTime: now, ModifyTime: now, ChangeTime: now, CommitTime: now,
	}
	if childLevel := n.level + 1; childLevel < levelCount {
		firstChild := n.index * siblingCounts[childLevel]
		childCount := min(siblingCounts[childLevel], t.nodeCounts[childLevel]-firstChild)
		stored.ModifyTime = node{childLevel, firstChild + childCount - 1}.getCreationTime()
		stored.Mode, stored.Owner, stored.ChangeTime = 0o775, uint32(site), stored.ModifyTime
		if childLevel != levelFrame {
			stored.SubdirectoryCount = uint32(childCount)
		}
		return stored
	}
	random := rand.NewPCG(n.index, levelFrame)
	stored.VersionId, stored.Origin = random.Uint64()|1, uint32(site)
	stored.ModifyTime -= int64(random.Uint64() % uint64(time.Second))
	namespace.SetBulkContent(stored, t.buildChunks(n))
	return stored
}
