package core

// The prefixes, in a site's archive, of the keys that other sites use too.
const (
	// FencePrefix begins the keys that tell the site of its retirement.
	FencePrefix = "retired/"
	// TailPrefix begins the keys, from cluster version 4, of the records that its only peer may lack.
	TailPrefix = "tail/"
)
