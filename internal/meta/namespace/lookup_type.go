package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// LookupType is Lookup with DetailType, which reads no inode. parent must be a directory.
func (v *View) LookupType(parent core.InodeID, name []byte) (*pb.Inode, error) {
	if err := core.ValidateName(name); err != nil {
		return nil, err
	}
	link, found := &pb.Link{Parent: uint64(parent), Name: name}, &pb.Inode{}
	if !v.readValue(makeEntryKey(link), func(value []byte) { found.Id, found.Type = decodeEntry(value) }) {
		return finishRead[*pb.Inode](v, nil, newEntryNotFoundError(link))
	}
	return finishRead(v, found, nil)
}
