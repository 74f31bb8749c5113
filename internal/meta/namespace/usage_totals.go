package namespace

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// totals is a vector of counters. A missing trailing counter is zero. The indexes are part of the stored format.
type totals []int64

const (
	counterFiles            = iota // Regular files that have a name.
	counterFileSizes               // Their sizes, holes included.
	counterOtherInodes             // Directories, symbolic links and special files that have a name.
	counterRetainedVersions        // Superseded versions and deleted inodes.
	counterCurrentBytes            // Chunks of the current versions of counterFiles.
	counterRetainedBytes           // All other chunks.
	counterUnprotectedFiles        // Files with a chunk in one failure domain.
	counterUnprotectedBytes
	counterArchivedFiles // Files with a chunk that only the bucket holds, which is not unprotected.
	counterArchivedBytes
	// counterLinkBalance is zero if no hard-linked file has names both inside and outside the tree. Each name adds
	// getLinkWeight, and the file subtracts the weights of all its names where it is charged. It wraps around.
	counterLinkBalance
	firstLocationCounter
)

// The counters of one location, as offsets from getLocationCounter.
const (
	locationCurrentFiles = iota
	locationCurrentBytes
	locationRetainedFiles
	locationRetainedBytes
	countersPerLocation
)

const locationCount = 64

// getLocationCounter puts the bucket and inline bytes before the sites, so that the vector of a few sites is short.
func getLocationCounter(location core.Location) int {
	return firstLocationCounter + countersPerLocation*int((location+locationCount-core.LocationBucket)%locationCount)
}

func (s totals) getCounter(index int) int64 {
	if index < len(s) {
		return s[index]
	}
	return 0
}

func (s *totals) extendTo(length int) {
	if missing := length - len(*s); missing > 0 {
		*s = append(*s, make(totals, missing)...)
	}
}

// addTotals adds sign, 1 or -1, times other.
func (s *totals) addTotals(other totals, sign int64) {
	s.extendTo(len(other))
	sums := (*s)[:len(other)]
	for index, value := range other {
		sums[index] += sign * value
	}
}

// trimZeros returns the canonical form of s, which is empty if every counter is zero.
func (s totals) trimZeros() totals {
	for len(s) > 0 && s[len(s)-1] == 0 {
		s = s[:len(s)-1]
	}
	return s
}

func (s totals) isEqual(other totals) bool { return slices.Equal(s.trimZeros(), other.trimZeros()) }

func (s totals) appendEncoding(buffer []byte) []byte {
	for _, value := range s.trimZeros() {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

func (v *View) decodeTotals(value []byte) totals {
	decoded := make(totals, 0, len(value))
	for len(value) > 0 {
		counter, length := binary.Varint(value)
		if length <= 0 {
			v.recordError(errors.New("the totals of a directory have an invalid varint"))
			return nil
		}
		decoded, value = append(decoded, counter), value[length:]
	}
	return decoded
}

// getLinkWeight returns a pseudorandom, odd number, so that the weights of different files do not cancel.
func getLinkWeight(id uint64) int64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, id))
	return int64(binary.BigEndian.Uint64(digest[:]) | 1)
}

// addHardLink adds nameCount, which may be negative, names of a hard-linked inode.
func (s *totals) addHardLink(id uint64, nameCount int64) {
	s.extendTo(firstLocationCounter)
	(*s)[counterLinkBalance] += nameCount * getLinkWeight(id)
}

// addInode adds the inode itself, without what is below it. content is nil unless it is a regular file.
func (s *totals) addInode(node *inode, content *contentUsage) {
	s.extendTo(firstLocationCounter)
	switch {
	case !node.isLinked():
		(*s)[counterRetainedVersions]++
	case node.isRegular():
		(*s)[counterFiles]++
		(*s)[counterFileSizes] += int64(node.Size)
	default:
		(*s)[counterOtherInodes]++
	}
	if node.HardLinked {
		s.addHardLink(node.id, -int64(node.HardLinkCount))
	}
	if content == nil {
		return
	}
	(*s)[counterRetainedVersions] += content.versionCount
	var currentLocations, retainedLocations core.LocationSet
	var unprotectedBytes int64
	for _, group := range content.groups {
		if !node.isLinked() {
			group.currentBytes, group.retainedBytes = 0, group.currentBytes+group.retainedBytes
		}
		(*s)[counterCurrentBytes] += group.currentBytes
		(*s)[counterRetainedBytes] += group.retainedBytes
		if isArchived(group.locations) {
			(*s)[counterArchivedFiles]++ // No two groups have the same locations.
			(*s)[counterArchivedBytes] += group.currentBytes + group.retainedBytes
		} else if !group.locations.SurvivesSiteLoss() {
			unprotectedBytes += group.currentBytes + group.retainedBytes
		}
		s.addAtLocations(group.locations, &currentLocations, locationCurrentFiles, locationCurrentBytes, group.currentBytes)
		s.addAtLocations(group.locations, &retainedLocations, locationRetainedFiles, locationRetainedBytes, group.retainedBytes)
	}
	if unprotectedBytes > 0 {
		(*s)[counterUnprotectedFiles]++
		(*s)[counterUnprotectedBytes] += unprotectedBytes
	}
}

// addAtLocations adds byteCount at each of locations, and one file at those that are not yet in counted.
func (s *totals) addAtLocations(locations core.LocationSet, counted *core.LocationSet, fileOffset, byteOffset int, byteCount int64) {
	if byteCount == 0 {
		return
	}
	for location := range locations.All() {
		first := getLocationCounter(location)
		s.extendTo(first + countersPerLocation)
		(*s)[first+byteOffset] += byteCount
		if !counted.Contains(location) {
			(*s)[first+fileOffset]++
		}
	}
	*counted |= locations
}

func (s totals) getCurrentCharge() *pb.Charge {
	return &pb.Charge{ByteCount: uint64(s.getCounter(counterCurrentBytes)), FileCount: uint64(s.getCounter(counterFiles) + s.getCounter(counterOtherInodes))}
}

func (s totals) getRetainedCharge() *pb.Charge {
	return &pb.Charge{ByteCount: uint64(s.getCounter(counterRetainedBytes)), FileCount: uint64(s.getCounter(counterRetainedVersions))}
}

func (s totals) getFileUsage(fileCounter, byteCounter int) *pb.FileUsage {
	return &pb.FileUsage{FileCount: uint64(s.getCounter(fileCounter)), ByteCount: uint64(s.getCounter(byteCounter))}
}

// exportSurvey returns the fields Total, Unprotected and Archived, and Current and Retained of each location.
func (s totals) exportSurvey() *pb.Survey {
	survey := &pb.Survey{
		Total: s.getFileUsage(counterFiles, counterFileSizes), Unprotected: s.getFileUsage(counterUnprotectedFiles, counterUnprotectedBytes),
		Archived: s.getFileUsage(counterArchivedFiles, counterArchivedBytes), Locations: map[uint32]*pb.LocationUsage{},
	}
	for location := range core.AllLocations.All() {
		if first := getLocationCounter(location); s.getCounter(first+locationCurrentFiles)+s.getCounter(first+locationRetainedFiles) > 0 {
			survey.Locations[uint32(location)] = &pb.LocationUsage{
				Current:  s.getFileUsage(first+locationCurrentFiles, first+locationCurrentBytes),
				Retained: s.getFileUsage(first+locationRetainedFiles, first+locationRetainedBytes),
			}
		}
	}
	return survey
}
