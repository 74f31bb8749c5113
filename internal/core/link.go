package core

import "github.com/tallowmere/shotfs/proto/pb"

// Link is a name in a directory.
type Link struct {
	Parent InodeID
	Name   string
}

// Encode returns the wire form of l.
func (l Link) Encode() *pb.Link { return &pb.Link{Parent: uint64(l.Parent), Name: []byte(l.Name)} }

// DecodeLink is the inverse of Link.Encode.
func DecodeLink(link *pb.Link) Link {
	return Link{Parent: InodeID(link.GetParent()), Name: string(link.GetName())}
}
