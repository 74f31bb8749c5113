package permission

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// ReadCredentials returns the user and the groups of caller. Those of root need no read of /proc.
func ReadCredentials(caller fuse.Caller) core.Credentials {
	credentials := core.Credentials{UID: caller.Uid, GIDs: []uint32{caller.Gid}}
	if caller.Uid != 0 {
		credentials.GIDs = append(credentials.GIDs, proc.ReadGroups(caller.Pid)...)
	}
	return credentials
}

// NewDenialError describes a check that caller has failed.
func NewDenialError(caller fuse.Caller) error {
	return core.Errorf(core.KindPermission, "permission denied for uid %d", caller.Uid)
}
