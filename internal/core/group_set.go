package core

import "github.com/cespare/xxhash/v2"

// GroupSet is a bitmap of placement groups.
type GroupSet [1 << 16 / 8]byte

func (g PlacementGroup) getBit() (byteIndex int, mask byte) {
	return int(g[0])<<5 | int(g[1]>>3), 1 << (g[1] & 7)
}

// Add adds group to the set.
func (s *GroupSet) Add(group PlacementGroup) {
	byteIndex, mask := group.getBit()
	s[byteIndex] |= mask
}

// Contains reports whether group is in the set. A nil set contains every group.
func (s *GroupSet) Contains(group PlacementGroup) bool {
	byteIndex, mask := group.getBit()
	return s == nil || s[byteIndex]&mask != 0
}

// GetDigest returns a hash of the set, or zero for nil.
func (s *GroupSet) GetDigest() uint64 {
	if s == nil {
		return 0
	}
	return xxhash.Sum64(s[:]) | 1
}

// GroupCounts has the number of chunks of each placement group that has any.
type GroupCounts map[PlacementGroup]int64

// AddCount adds delta, which may be negative, to the count of group.
func (c GroupCounts) AddCount(group PlacementGroup, delta int64) {
	if c[group] += delta; c[group] == 0 {
		delete(c, group)
	}
}

// AddGroupsTo adds the groups that have chunks to set.
func (c GroupCounts) AddGroupsTo(set *GroupSet) {
	for group := range c {
		set.Add(group)
	}
}
