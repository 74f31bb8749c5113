package core

// Vector holds a position in each site's stream, indexed by SiteID. Missing
// elements are zero. Its methods never modify the receiver, so a Vector can be shared.
type Vector []uint64

// Get returns the position in the stream of site.
func (v Vector) Get(site SiteID) uint64 {
	if int(site) >= len(v) {
		return 0
	}
	return v[site]
}

// With returns a copy of v in which site has the given position.
func (v Vector) With(site SiteID, position uint64) Vector {
	result := make(Vector, max(len(v), int(site)+1))
	copy(result, v)
	result[site] = position
	return result
}

// Covers reports whether v has reached other in every stream.
func (v Vector) Covers(other Vector) bool {
	for site, position := range other {
		if v.Get(SiteID(site)) < position {
			return false
		}
	}
	return true
}

// Max returns the element-wise maximum of v and other.
func (v Vector) Max(other Vector) Vector {
	result := make(Vector, max(len(v), len(other)))
	for site := range result {
		result[site] = max(v.Get(SiteID(site)), other.Get(SiteID(site)))
	}
	return result
}

// Min returns the element-wise minimum of v and other.
func (v Vector) Min(other Vector) Vector {
	result := make(Vector, min(len(v), len(other)))
	for site := range result {
		result[site] = min(v[site], other[site])
	}
	return result
}
