// Package delegation lets a mount cache directory entries without breaking the
// read promises. The site's leader recalls what a command may change before it
// proposes that command, and waits for each holder's acknowledgment or for the
// end of its lease. So a cached entry is current, not merely recent.
//
// Mounts do not talk to the leader. Each meta node is a relay: it holds the keys of all its mounts in one
// session with the leader, and grants them on by the same protocol. It confirms a mount's renewal only
// with a renewal of its own that it sent later, so a mount's lease ends before the relay's does.
//
// A command that waits in the Raft queue delays all behind it. So a change is first recalled for
// when it arrives, and enters the queue once that has ended. The key is refused to everyone meanwhile.
// Only the second recall, in the queue, is needed for correctness, and it rarely finds a holder.
package delegation

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// leaseDuration is how long after sending a renewal a holder may use its grants.
	leaseDuration = 250 * time.Millisecond
	// MaxRecallDuration is how long a silent holder delays a command, and how long a
	// new leader waits for the leases of its predecessor. It allows 4% of clock drift.
	MaxRecallDuration = leaseDuration + leaseDuration/25
	// maxSessionKeyCount bounds a session. A holder that reaches it starts another.
	maxSessionKeyCount = 1 << 16
)

// Key identifies what a delegation covers.
type Key struct {
	inode core.InodeID
	name  string
}

// keyHash stands for a Key in messages and tables. A collision there causes only a needless recall.
type keyHash = uint64

func (k Key) appendEncoding(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(k.inode)), k.name...)
}

func (k Key) computeHash() keyHash {
	var buffer [8 + core.MaxNameLength]byte
	return xxhash.Sum64(k.appendEncoding(buffer[:0]))
}

// computeSecureHash is for confined sessions. A client could choose a name whose computeHash equals that of any other Key.
func (k Key) computeSecureHash() keyHash {
	var buffer [8 + core.MaxNameLength]byte
	digest := sha256.Sum256(k.appendEncoding(buffer[:0]))
	return binary.BigEndian.Uint64(digest[:])
}

// MakeNameKey returns the key that covers which inode, if any, name in parent refers
// to. Together with the key of that inode it covers a file's version and attributes.
func MakeNameKey(parent core.InodeID, name string) Key { return Key{inode: parent, name: name} }

// MakeInodeKey returns the key that covers changes which address a file by its inode.
// It does not cover those made through another name of a hard-linked file.
func MakeInodeKey(inode core.InodeID) Key { return MakeNameKey(inode, "") }

// MakeEntriesKey returns the key that covers every name in directory, and so its modification time.
func MakeEntriesKey(directory core.InodeID) Key { return MakeNameKey(directory, "/") }

// changeSet is the set of keys that a command may change. It follows from the command alone, so it
// does not depend on the commands that are still in flight.
type changeSet struct {
	keys      []keyHash
	coversAll bool
}

func (s *changeSet) addKey(key Key) {
	s.keys = append(s.keys, key.computeHash(), key.computeSecureHash())
}

func (s *changeSet) addLink(link *pb.Link) {
	if link != nil {
		parent := core.InodeID(link.GetParent())
		s.addKey(MakeNameKey(parent, string(link.GetName())))
		s.addKey(MakeEntriesKey(parent))
	}
}

func (s *changeSet) addInode(inode uint64) {
	if inode != 0 {
		s.addKey(MakeInodeKey(core.InodeID(inode)))
	}
}

// addCommand assumes that a step or an operation which it does not list changes everything.
func (s *changeSet) addCommand(command *pb.Command) {
	switch step := command.GetStep().(type) {
	case *pb.Command_Mutation:
		s.addMutation(step.Mutation)
	case *pb.Command_Import:
		for _, packed := range step.Import.GetRecords() {
			record, _ := core.UnpackRecord(packed) // A record that cannot be decoded is not applied.
			s.addRecord(record)
		}
	case *pb.Command_Transfer, *pb.Command_Fence, *pb.Command_Stability:
	default:
		s.coversAll = true
	}
}

func (s *changeSet) addRecord(record *pb.Record) {
	for _, effect := range record.GetEffects() {
		s.addEffect(effect)
	}
}

func (s *changeSet) addEffect(effect *pb.Effect) {
	switch effect.GetChange().(type) {
	case *pb.Effect_SetPolicy, *pb.Effect_AddSite, *pb.Effect_RetireSite, *pb.Effect_RaiseClusterVersion:
		s.coversAll = true
	case *pb.Effect_SetLocks, *pb.Effect_Expire, *pb.Effect_Reschedule:
	default:
		s.addInode(effect.GetInode())
		s.addLink(effect.GetAddLink())
		s.addLink(effect.GetRemoveLink())
	}
}

func (s *changeSet) addMutation(mutation *pb.Mutation) {
	switch operation := mutation.GetOperation().(type) {
	case *pb.Mutation_CommitFile:
		s.addLink(operation.CommitFile.GetLink())
		s.addInode(operation.CommitFile.GetInode())
	case *pb.Mutation_CreateInode:
		s.addLink(operation.CreateInode.GetLink())
	case *pb.Mutation_StartTree, *pb.Mutation_AbandonTree: // No lookup reaches a staged directory.
	case *pb.Mutation_PublishTree:
		s.addLink(operation.PublishTree.GetTree().GetLink())
	case *pb.Mutation_CreateEntries:
		for _, created := range operation.CreateEntries.GetInodes() {
			s.addLink(created.GetLink())
		}
		for _, file := range operation.CreateEntries.GetFiles() {
			s.addLink(file.GetLink())
		}
		for _, change := range operation.CreateEntries.GetAttributes() {
			s.addInode(change.GetInode())
		}
	case *pb.Mutation_RemoveEntry:
		s.addLink(operation.RemoveEntry.GetLink())
	case *pb.Mutation_RenameEntry:
		s.addLink(operation.RenameEntry.GetSource())
		s.addLink(operation.RenameEntry.GetDestination())
	case *pb.Mutation_LinkEntry:
		s.addLink(operation.LinkEntry.GetLink())
		s.addInode(operation.LinkEntry.GetInode())
	case *pb.Mutation_SetAttributes:
		s.addInode(operation.SetAttributes.GetInode())
	case *pb.Mutation_ChangeSeal:
		s.addInode(operation.ChangeSeal.GetDirectory())
	case *pb.Mutation_RestoreVersion:
		s.addInode(operation.RestoreVersion.GetInode())
	case *pb.Mutation_RestoreEntry:
		s.addLink(operation.RestoreEntry.GetLink())
	case *pb.Mutation_RevertEntry:
		s.addLink(operation.RevertEntry.GetLink())
		s.addLink(operation.RevertEntry.GetSource())
		s.addInode(operation.RevertEntry.GetInode())
	case *pb.Mutation_AddLocations:
		s.addLocationChanges(operation.AddLocations.GetChanges())
	case *pb.Mutation_DropLocations:
		s.addLocationChanges(operation.DropLocations.GetChanges())
	case *pb.Mutation_ReserveName, *pb.Mutation_SetLock, *pb.Mutation_GrantLease, *pb.Mutation_EndLease, *pb.Mutation_ExpireSaveOutcomes,
		*pb.Mutation_CreateSnapshot, *pb.Mutation_FinishSnapshot, *pb.Mutation_DeleteSnapshot, *pb.Mutation_ReviewPreserved,
		*pb.Mutation_Flush, *pb.Mutation_SetPrefetchPins, *pb.Mutation_RevokeLeases, *pb.Mutation_SetQuota, *pb.Mutation_PurgeVersions, *pb.Mutation_BackfillUsage,
		*pb.Mutation_SetOwner, *pb.Mutation_SetNodeState, *pb.Mutation_ExpireVersions, *pb.Mutation_AcknowledgeDeletions, *pb.Mutation_SetLocalValue:
	case *pb.Mutation_AddDeferredCopies:
		for _, deferred := range mutation.GetAddDeferredCopies().GetCopies() {
			s.addInode(deferred.GetInode())
		}
	default:
		s.coversAll = true
	}
}

func (s *changeSet) addLocationChanges(changes []*pb.LocationChange) {
	for _, change := range changes {
		s.addInode(change.GetInode())
	}
}
