package core

import (
	"bytes"
	"time"
)

// Limits of the file system. A request past one fails at once.
const (
	MaxChunkSize      = 4 << 20
	MaxInlineSize     = 64 << 10
	MaxFileSize       = 1 << 40
	MaxChunkCount     = 2 * MaxFileSize / MaxChunkSize // per version
	MaxNameLength     = 255
	MaxSymlinkLength  = 4095
	MaxDirectoryDepth = 1024
	MaxLinkCount      = 65000
	MaxXattrValueSize = 64 << 10
	MaxXattrTotalSize = 256 << 10 // names and values of one inode
	MaxPolicySize     = 1 << 20
)

// Limits of one request or response.
const (
	MaxMessageSize = 64 << 20
	MaxQueryCount  = 1024
	MaxListCount   = 4096
)

// A client renews its lease every LeaseRenewInterval. The site's leader ends a
// lease that has not been renewed for LeaseTimeout.
const (
	LeaseRenewInterval = 2 * time.Second
	LeaseTimeout       = 30 * time.Second
)

// SaveOutcomeRetention is how long the namespace keeps the outcome of a save that its client does not acknowledge.
const SaveOutcomeRetention = 30 * 24 * time.Hour

// RemoteTimeout bounds a fetch or change that needs another site, so that the
// application gets its error within 10 s.
const RemoteTimeout = 9 * time.Second

// OutageTimeout is the silence after which a site or volume is unreachable, so that
// calls fail. It is as long as RemoteTimeout permits, because an overloaded peer is silent too.
const OutageTimeout = 7 * time.Second

// ValidateName checks that name can be a directory entry. Names are bytes, with no encoding.
func ValidateName(name []byte) error {
	if len(name) > MaxNameLength {
		return Errorf(KindNameTooLong, "name has %d bytes, the limit is %d", len(name), MaxNameLength)
	}
	if len(name) == 0 || string(name) == "." || string(name) == ".." || bytes.ContainsAny(name, "/\x00") {
		return Errorf(KindInvalid, "invalid name %q", name)
	}
	return nil
}

// MaxSnapshotCount is the limit of snapshots of one directory.
const MaxSnapshotCount = 1024
