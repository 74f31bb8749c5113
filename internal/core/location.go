package core

import (
	"iter"
	"math/bits"
)

// Location is where a durable copy of a chunk is stored: a site (with the value
// of its SiteID), the bucket, or the namespace itself.
type Location uint32

// The locations that are not sites.
const (
	LocationBucket Location = 62
	LocationInline Location = 63
)

const (
	// SiteCopyCount is the number of machines on which a site keeps each chunk.
	SiteCopyCount = 2
	// FailureDomainCount is the number of locations that protect a chunk. Residency
	// must allow that many, and that many must confirm a chunk before a drop.
	FailureDomainCount = 2
)

// Location returns the site as a Location.
func (id SiteID) Location() Location { return Location(id) }

// IsSite reports whether l is a valid SiteID.
func (l Location) IsSite() bool { return l >= 1 && l <= Location(MaxSiteID) }

// LocationSet is a bit mask of locations. Use & and | to intersect and unite sets.
type LocationSet uint64

// AllLocations is the set that is allowed where no residency rule applies.
const AllLocations = ^LocationSet(1)

// NewLocationSet returns the set of the given locations.
func NewLocationSet(locations ...Location) LocationSet {
	var set LocationSet
	for _, location := range locations {
		set = set.With(location)
	}
	return set
}

// With returns s with location added.
func (s LocationSet) With(location Location) LocationSet { return s | 1<<location }

// Without returns s with location removed.
func (s LocationSet) Without(location Location) LocationSet { return s &^ (1 << location) }

// Contains reports whether location is in s.
func (s LocationSet) Contains(location Location) bool { return s&(1<<location) != 0 }

// Len returns the number of locations in s.
func (s LocationSet) Len() int { return bits.OnesCount64(uint64(s)) }

// SurvivesSiteLoss reports whether copies at s span two failure domains. Inline
// bytes do: they are at every site that has the version's record.
func (s LocationSet) SurvivesSiteLoss() bool {
	return s.Len() >= FailureDomainCount || s.Contains(LocationInline)
}

// All yields the locations of s in ascending order.
func (s LocationSet) All() iter.Seq[Location] {
	return func(yield func(Location) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(Location(bits.TrailingZeros64(rest))) {
				return
			}
		}
	}
}
